package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Union;
import dev.waybill.sql.frontend.algebra.Correlation;
import dev.waybill.sql.frontend.algebra.Decorrelator;
import dev.waybill.sql.frontend.algebra.LogicalPlans;
import dev.waybill.sql.frontend.binder.DeferredValue.MarkSubquery;
import dev.waybill.sql.frontend.binder.DeferredValue.ScalarSubquery;
import dev.waybill.sql.frontend.parser.SqlParser;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinClauseContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinKindContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Translates one join of a FROM clause. */
final class JoinBinder {
  private final QueryBinder queries;
  private final BindingState state;
  private final Scope outerScope;
  private final Relation left;
  private final Relation right;
  private boolean isAsof;

  /** {@code rightBinder} binds the right input in a scope that includes the left columns. */
  JoinBinder(
      QueryBinder queries, Scope outerScope, Relation left, Function<Scope, Relation> rightBinder) {
    this.queries = queries;
    this.state = queries.getState();
    this.outerScope = outerScope;
    this.left = left;
    var lateralScope = new Scope(outerScope, left);
    this.right = rightBinder.apply(lateralScope);
    if (!lateralScope.getDeferredValues(DeferredValue.class).isEmpty()) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "A LATERAL subquery cannot aggregate the columns of the preceding tables");
    }
  }

  Relation bindCrossJoin() {
    return createResult(
        JoinType.INNER, createJoin(JoinType.INNER, left.plan(), right.plan(), List.of()));
  }

  Relation bindJoin(JoinClauseContext syntax) {
    isAsof = syntax.ASOF() != null;
    JoinType type = syntax.CROSS() != null ? JoinType.INNER : getJoinType(syntax.joinKind());
    if ((type == JoinType.RIGHT || type == JoinType.FULL)
        && Correlation.findFreeColumns(right.plan()).stream()
            .anyMatch(left.plan().outputs()::contains)) {
      throw createInvalid(
          syntax, "The right table of a %s JOIN cannot reference the left table".formatted(type));
    }
    if (syntax.ON() != null) {
      return createResult(type, bindOn(type, syntax.expression()));
    }
    if (syntax.NATURAL() == null) {
      return bindUsing(type, Syntax.getColumnNames(syntax.columnNames()));
    }
    List<NamedColumn> commonColumns = findCommonColumns();
    state.getQueryRules().checkNaturalJoin(commonColumns, syntax);
    return joinColumns(
        type,
        Lists.map(commonColumns, NamedColumn::name),
        Lists.map(commonColumns, column -> findRightName(column).orElseThrow()));
  }

  PlanNode bindOn(JoinType type, ExpressionContext syntax) {
    var scope =
        new Scope(
            outerScope,
            createResult(
                JoinType.INNER,
                LogicalPlans.createJoin(JoinType.INNER, left.plan(), right.plan(), List.of())));
    Expression condition = new ExpressionBinder(queries, scope).bindCondition(syntax);
    if (scope.getDeferredValues(DeferredValue.class).isEmpty()) {
      return createJoin(
          type,
          left.plan(),
          right.plan(),
          condition.equals(Literal.TRUE) ? List.of() : List.of(condition));
    }
    if (isAsof) {
      throw createUnsupported(syntax, "A subquery in the ON clause of an ASOF JOIN");
    }
    if (type == JoinType.INNER) {
      var builder = new PlanBuilder(state, scope, bindCrossJoin().plan());
      builder.addFilter(condition);
      return builder.getPlan();
    }
    Predicate<Expression> readsBothInputs =
        value -> readsInput(scope, value, left.plan()) && readsInput(scope, value, right.plan());
    boolean hasSharedSubquery =
        Expressions.findColumns(condition).stream().anyMatch(readsBothInputs);
    if (!hasSharedSubquery
        && !containsExpression(
            condition, readsBothInputs.and(value -> guardsSubquery(scope, value)))) {
      return joinAfterSubqueries(type, scope, condition);
    }
    if (type != JoinType.FULL) {
      return joinLaterally(type, scope, condition);
    }
    if (hasSharedSubquery) {
      throw createUnsupported(
          syntax, "A subquery in the ON clause of a FULL JOIN that references both of its inputs");
    }
    return joinFullLaterally(scope, condition);
  }

  /** Unites the LEFT JOIN with the right rows that have no match. */
  private PlanNode joinFullLaterally(Scope scope, Expression condition) {
    var matches = new PlanBuilder(state, scope, left.plan());
    matches.addFilter(condition);
    List<Column> outputs = concatenate(left.plan().outputs(), right.plan().outputs());
    List<Expression> nulls =
        Lists.map(left.plan().outputs(), column -> Literal.of(column.type(), null));
    PlanNode unmatchedRows =
        LogicalPlans.appendColumns(
            createJoin(JoinType.LEFT_ANTI, right.plan(), matches.getPlan(), List.of()),
            nulls,
            left.plan().outputs());
    List<PlanNode> inputs =
        Lists.map(
            List.of(joinLaterally(JoinType.LEFT, scope, condition), unmatchedRows),
            input ->
                LogicalPlans.copyPlan(
                    PlanNodes.selectColumns(input, outputs), state.getColumnFactory()));
    return state.checkDepth(new Union(inputs, outputs));
  }

  /** Evaluates each subquery of {@code condition} on the one input that it references. */
  private PlanNode joinAfterSubqueries(JoinType type, Scope scope, Expression condition) {
    var leftBuilder = new PlanBuilder(state, scope, left.plan());
    var rightBuilder = new PlanBuilder(state, scope, right.plan());
    Expression resolvedCondition = resolveOnInputs(scope, condition, leftBuilder, rightBuilder);
    return createJoin(
        type, leftBuilder.getPlan(), rightBuilder.getPlan(), List.of(resolvedCondition));
  }

  private Expression resolveOnInputs(
      Scope scope, Expression value, PlanBuilder leftBuilder, PlanBuilder rightBuilder) {
    if (value instanceof Column || guardsSubquery(scope, value)) {
      if (!readsInput(scope, value, right.plan())) {
        return leftBuilder.resolveExpression(value);
      } else if (!readsInput(scope, value, left.plan())) {
        return rightBuilder.resolveExpression(value);
      }
    }
    return Expressions.mapArguments(
        value, argument -> resolveOnInputs(scope, argument, leftBuilder, rightBuilder));
  }

  /** Returns whether {@code value} evaluates a subquery only for some rows. */
  private static boolean guardsSubquery(Scope scope, Expression value) {
    return (Expressions.isForm(value, SpecialForm.Form.CASE)
            || Expressions.isForm(value, SpecialForm.Form.COALESCE))
        && Expressions.findColumns(value.arguments().subList(1, value.arguments().size())).stream()
            .anyMatch(column -> scope.getDeferredValue(column) != null);
  }

  private static boolean containsExpression(Expression value, Predicate<Expression> predicate) {
    return predicate.test(value)
        || value.arguments().stream().anyMatch(argument -> containsExpression(argument, predicate));
  }

  /** Turns {@code condition} into a correlated filter of the input that is not preserved. */
  private PlanNode joinLaterally(JoinType type, Scope scope, Expression condition) {
    boolean isMirrored = type == JoinType.RIGHT;
    var builder = new PlanBuilder(state, scope, (isMirrored ? left : right).plan());
    builder.addFilter(condition);
    return createJoin(
        isMirrored ? JoinType.LEFT : type,
        (isMirrored ? right : left).plan(),
        builder.getPlan(),
        List.of());
  }

  private static boolean readsInput(Scope scope, Expression expression, PlanNode input) {
    if (!(expression instanceof Column column)) {
      return Expressions.findColumns(expression).stream()
          .anyMatch(reference -> readsInput(scope, reference, input));
    }
    Set<Column> references = new HashSet<>();
    DeferredValue value = scope.getDeferredValue(column);
    if (value instanceof ScalarSubquery(PlanNode plan)) {
      references.addAll(Correlation.findFreeColumns(plan));
    } else if (value instanceof MarkSubquery subquery) {
      references.addAll(Correlation.findFreeColumns(subquery.plan()));
      references.addAll(
          Expressions.findColumns(Objects.requireNonNullElse(subquery.condition(), Literal.TRUE)));
    }
    return input.outputs().contains(column)
        || references.stream().anyMatch(reference -> readsInput(scope, reference, input));
  }

  Relation bindUsing(JoinType type, List<String> names) {
    return joinColumns(type, names, names);
  }

  /**
   * The names at one index differ only if one of them is that of an {@link AddedColumns added}
   * column.
   */
  private Relation joinColumns(JoinType type, List<String> names, List<String> rightNames) {
    List<Expression> conjuncts = new ArrayList<>();
    Map<NamedColumn, List<NamedColumn>> replacements = new HashMap<>();
    Map<NamedColumn, List<NamedColumn>> addedKeyReplacements = new HashMap<>();
    List<NamedColumn> mergedColumns = new ArrayList<>();
    List<NamedColumn> hiddenColumns = new ArrayList<>();
    for (String name : names) {
      NamedColumn leftColumn = findUsingColumn(left, name, "left");
      NamedColumn rightColumn = findUsingColumn(right, rightNames.get(conjuncts.size()), "right");
      List<Expression> values = List.of(leftColumn.getValue(), rightColumn.getValue());
      conjuncts.add(
          state
              .getDialect()
              .resolveCall(
                  isAsof && conjuncts.size() == names.size() - 1 ? ">=" : "=",
                  state.getQueryRules().padOperands(values, state)));
      Expression mergedValue =
          switch (type) {
            case FULL -> state.getDialect().resolveCall("coalesce", values);
            case RIGHT -> values.getLast();
            default -> values.getFirst();
          };
      if (AddedColumns.isAdded(leftColumn) != AddedColumns.isAdded(rightColumn)) {
        // The column that the view's list has named retains its name and its index.
        boolean isLeftAdded = AddedColumns.isAdded(leftColumn);
        NamedColumn added = isLeftAdded ? leftColumn : rightColumn;
        NamedColumn original = isLeftAdded ? rightColumn : leftColumn;
        addedKeyReplacements.put(added, List.of(added.withRequiredQualifier()));
        addedKeyReplacements.put(
            original,
            List.of(
                NamedColumn.of(original.name(), mergedValue), original.withRequiredQualifier()));
        continue;
      }
      NamedColumn merged = NamedColumn.of(leftColumn.name(), mergedValue);
      mergedColumns.add(
          type == JoinType.FULL ? merged : type == JoinType.RIGHT ? rightColumn : leftColumn);
      if (type == JoinType.FULL || type == JoinType.RIGHT) {
        hiddenColumns.add(leftColumn.withRequiredQualifier());
      }
      if (type == JoinType.FULL || type == JoinType.LEFT || type == JoinType.INNER) {
        hiddenColumns.add(rightColumn.withRequiredQualifier());
      }
      replacements.put(leftColumn, List.of(merged, leftColumn.withRequiredQualifier()));
      replacements.put(rightColumn, List.of(rightColumn.withRequiredQualifier()));
    }
    Relation joined =
        replaceColumns(
            createResult(type, createJoin(type, left.plan(), right.plan(), conjuncts)),
            addedKeyReplacements);
    if (state.getQueryRules().listsUsingColumnsFirst()) {
      // For table.*, Spark lists the columns that require a qualifier first, those of the last join
      // before the others.
      List<NamedColumn> others =
          Lists.filter(joined.columns(), column -> !replacements.containsKey(column));
      return new Relation(
          joined.plan(),
          Stream.of(
                  hiddenColumns,
                  Lists.filter(others, NamedColumn::requiresQualifier),
                  mergedColumns,
                  Lists.filter(others, column -> !column.requiresQualifier()))
              .flatMap(List::stream)
              .toList(),
          List.of());
    }
    return replaceColumns(joined, replacements);
  }

  private static Relation replaceColumns(
      Relation joined, Map<NamedColumn, List<NamedColumn>> replacements) {
    List<NamedColumn> columns =
        joined.columns().stream()
            .flatMap(column -> replacements.getOrDefault(column, List.of(column)).stream())
            .toList();
    return new Relation(joined.plan(), columns, List.of());
  }

  private static NamedColumn findUsingColumn(Relation input, String name, String side) {
    return new Scope(null, input)
        .findInputColumn(List.of(name))
        .orElseThrow(() ->
            new WaybillException(
                ErrorCode.INVALID_QUERY,
                "Column \"%s\" of USING does not exist in the %s table".formatted(name, side)));
  }

  private List<NamedColumn> findCommonColumns() {
    return left.columns().stream()
        .filter(column -> !column.requiresQualifier())
        .filter(column -> findRightName(column).isPresent())
        .toList();
  }

  /** Returns the name of the right column whose declared name is that of {@code leftColumn}. */
  private Optional<String> findRightName(NamedColumn leftColumn) {
    String name = AddedColumns.getDeclaredName(leftColumn);
    return right.columns().stream()
        .filter(column -> !column.requiresQualifier())
        .filter(column -> AddedColumns.getDeclaredName(column).equalsIgnoreCase(name))
        .map(NamedColumn::name)
        .findFirst();
  }

  private PlanNode createJoin(
      JoinType type, PlanNode leftPlan, PlanNode rightPlan, List<Expression> conjuncts) {
    if (isAsof) {
      return state.checkDepth(
          new AsofJoinPlanner(leftPlan, rightPlan, state.getColumnFactory())
              .createJoin(type, conjuncts));
    }
    var decorrelator = new Decorrelator(leftPlan, rightPlan, state.getColumnFactory());

    return state.checkDepth(decorrelator.joinRows(type, conjuncts));
  }

  private Relation createResult(JoinType type, PlanNode plan) {
    if (type == JoinType.RIGHT || type == JoinType.FULL) {
      state.markNullable(left.columns());
    }
    if (type == JoinType.LEFT || type == JoinType.FULL) {
      state.markNullable(right.columns());
    }
    boolean isLeftOnly = type == JoinType.LEFT_SEMI || type == JoinType.LEFT_ANTI;
    return new Relation(
        plan,
        isLeftOnly ? left.columns() : concatenate(left.columns(), right.columns()),
        List.of());
  }

  private static JoinType getJoinType(JoinKindContext kind) {
    if (kind.SEMI() != null || kind.ANTI() != null) {
      return kind.SEMI() != null ? JoinType.LEFT_SEMI : JoinType.LEFT_ANTI;
    }
    return switch (kind.getStart().getType()) {
      case SqlParser.LEFT -> JoinType.LEFT;
      case SqlParser.RIGHT -> JoinType.RIGHT;
      case SqlParser.FULL -> JoinType.FULL;
      default -> JoinType.INNER;
    };
  }
}
