package dev.waybill.sql.frontend.algebra;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;
import static dev.waybill.sql.frontend.algebra.LogicalPlans.createNullSafeEqualities;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.RecursiveUnion;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Unnest;
import dev.waybill.plan.node.Window;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decorrelates any subquery by evaluating it once for each row of the domain: the distinct values
 * of the referenced outer columns. The join with the domain moves down from the root until nothing
 * below it is correlated, and each operator that it passes treats the domain columns as keys.
 */
final class DomainPushDown {
  /** Bounds the doubling of a plan by subqueries that each copy the filters before them. */
  private static final int MAX_COPIED_JOIN_COUNT = 32;

  private final Correlation correlation;
  private final boolean canFail;
  private final ColumnFactory columnFactory;
  private final PlanNode domain;

  /**
   * The outer columns with equal values that a subquery can tell apart: 1 month and 30 days, or
   * -0.0 and 0.0. The domain has a further column for each.
   */
  private final List<Column> ambiguousColumns;

  /** For each column of the domain, its expression over the outer plan. */
  private final List<Expression> outerValues;

  private boolean hasOmittedGuard;

  /** A plan whose {@code keys} hold the values of the outer columns that each row belongs to. */
  private record Rewritten(PlanNode plan, List<Column> keys) {}

  /**
   * If {@code canFail}, the subquery must not see the values of rows that {@code outer} rejects.
   */
  DomainPushDown(
      PlanNode outer, Correlation correlation, boolean canFail, ColumnFactory columnFactory) {
    this.canFail = canFail;
    this.correlation = correlation;
    this.columnFactory = columnFactory;
    List<Column> columns = correlation.getOuterColumns();
    this.ambiguousColumns =
        Lists.filter(columns, column -> !ExpressionProperties.hasExactEquality(column));
    List<Expression> variants = Lists.map(ambiguousColumns, DomainPushDown::describeVariant);
    List<Column> variantColumns = columnFactory.createColumns(variants);
    PlanNode source = findDomainSource(outer, columns);
    this.outerValues = concatenate(columns, variants);
    this.domain =
        LogicalPlans.createDistinct(
            variants.isEmpty()
                ? source
                : LogicalPlans.appendColumns(source, variants, variantColumns),
            concatenate(columns, variantColumns));
  }

  /**
   * Returns whether a floating-point number is -0.0, the variants of a struct's fields, or else the
   * text of the value.
   */
  private static Expression describeVariant(Expression column) {
    if (ExpressionProperties.hasExactEquality(column)) {
      return Literal.FALSE;
    } else if (column.type() instanceof StructType) {
      return resolveCall(
          CoreFunction.ROW, Lists.map(listFields(column), DomainPushDown::describeVariant));
    }
    Literal zero = Literal.of(Type.DOUBLE, 0.0);
    return column.type().isFloatingPoint()
        ? Expressions.createAnd(
            List.of(
                resolveCall(ComparisonOperator.EQUAL, column, zero),
                resolveCall(
                    ComparisonOperator.LESS,
                    resolveCall(CoreFunction.DIVIDE, Literal.of(Type.DOUBLE, 1.0), column),
                    zero)))
        : SpecialForms.createCast(column, Type.VARCHAR);
  }

  /**
   * Undoes the replacement of -0.0 with 0.0, which grouping applies to numbers and to the direct
   * fields of structs. A group retains one of its deeper values, whose signs all equal {@code
   * variant}.
   */
  private static Expression restoreSigns(Expression key, Expression variant) {
    Type type = key.type();
    if (type.isFloatingPoint()) {
      return SpecialForms.createCase(List.of(variant, Literal.of(type, -0.0), key));
    } else if (!(type instanceof StructType)
        || type.getChildTypes().stream().noneMatch(Type::isFloatingPoint)) {
      return key;
    }
    List<Expression> fields = new ArrayList<>(listFields(key));
    List<Expression> variants = listFields(variant);
    List<Expression> signs = new ArrayList<>();
    for (int index = 0; index < fields.size(); index++) {
      if (fields.get(index).type().isFloatingPoint()) {
        signs.add(variants.get(index));
        fields.set(index, restoreSigns(fields.get(index), variants.get(index)));
      }
    }
    return new SpecialForm(
        SpecialForm.Form.CASE,
        List.of(
            SpecialForms.createOr(signs),
            new Call(CoreFunction.ROW, List.copyOf(fields), type),
            key),
        type);
  }

  private static List<Expression> listFields(Expression struct) {
    return IntStream.range(0, struct.type().getChildTypes().size())
        .mapToObj(index ->
            resolveCall(CoreFunction.STRUCT_FIELD, struct, Literal.of(Type.INTEGER, index)))
        .toList();
  }

  JoinInput.Grouped rewriteSubquery(PlanNode subquery) {
    Rewritten result = pushDomain(subquery);
    return new JoinInput.Grouped(
        result.plan(), result.keys(), createNullSafeEqualities(outerValues, result.keys()));
  }

  /**
   * Returns a plan with at least the values that {@code columns} have in {@code node}. It omits the
   * joins of earlier subqueries, which would otherwise double the plan for each subquery.
   */
  private PlanNode findDomainSource(PlanNode node, List<Column> columns) {
    if (node instanceof Filter filter) {
      PlanNode source = findDomainSource(filter.input(), columns);
      List<Expression> conjuncts = Expressions.splitConjuncts(filter.condition());
      List<Expression> available =
          Lists.filter(
              conjuncts,
              conjunct -> source.outputs().containsAll(Expressions.findColumns(conjunct)));
      if (available.size() < conjuncts.size()) {
        if (canFail && filter.findNodes(Join.class).size() <= MAX_COPIED_JOIN_COUNT) {
          return filter;
        }
        hasOmittedGuard = true;
      }
      return PlanNodes.createFilter(
          source,
          Lists.filter(available, conjunct -> !hasOmittedGuard || !Guards.canFail(conjunct)));
    }
    boolean preservesFirstInput =
        switch (node) {
          case Project _, Window _ -> true;
          case Join join ->
              join.type() == JoinType.LEFT
                  || join.type() == JoinType.MARK
                  || (join.type() == JoinType.INNER && Decorrelator.hasExactlyOneRow(join.right()));
          default -> false;
        };
    return preservesFirstInput && node.inputs().getFirst().outputs().containsAll(columns)
        ? findDomainSource(node.inputs().getFirst(), columns)
        : node;
  }

  private Rewritten pushDomain(PlanNode node) {
    if (!correlation.isCorrelated(node)) {
      PlanNode values = copyDomain();
      return new Rewritten(
          LogicalPlans.createJoin(JoinType.INNER, node, values, List.of()), values.outputs());
    }
    return switch (node) {
      case Join join -> pushIntoJoin(join);
      case Union union -> pushIntoUnion(union);
      case RecursiveUnion _ ->
          throw new WaybillException(
              ErrorCode.UNSUPPORTED_FEATURE,
              "WITH RECURSIVE that references an outer query is not supported");
      case Aggregate aggregate when aggregate.keys().isEmpty() ->
          pushIntoGlobalAggregate(aggregate);
      default -> {
        Rewritten input = pushDomain(node.inputs().getFirst());
        yield new Rewritten(addKeys(node, input.plan(), input.keys()), input.keys());
      }
    };
  }

  private PlanNode addKeys(PlanNode node, PlanNode input, List<Column> keys) {
    return switch (node) {
      case Filter filter -> new Filter(input, replaceOuterColumns(filter.condition(), keys));
      case Project project -> {
        List<Expression> expressions =
            project.expressions().stream()
                .map(expression -> replaceOuterColumns(expression, keys))
                .toList();
        yield new Project(
            input, concatenate(expressions, keys), concatenate(project.outputs(), keys));
      }
      case Aggregate aggregate ->
          new Aggregate(
              input, aggregate.step(), concatenate(aggregate.keys(), keys), aggregate.calls());
      case Unnest unnest -> unnest.withInput(input, concatenate(unnest.retained(), keys));
      case Expand expand ->
          new Expand(
              input,
              expand.projections().stream()
                  .map(row -> LogicalPlans.<Expression>concatenate(row, keys))
                  .toList(),
              concatenate(expand.outputs(), keys));
      case Window window ->
          new Window(
              input,
              concatenate(window.partitionBy(), keys),
              window.orderBy(),
              window.tieBreakers(),
              window.calls());
      case Sort _ -> input;
      case Limit limit -> {
        List<SortKey> orderBy = limit.input() instanceof Sort sort ? sort.keys() : List.of();
        yield LogicalPlans.limitGroups(
            input, keys, orderBy, limit.offset(), limit.count(), columnFactory);
      }
      default ->
          throw new IllegalArgumentException("Not a logical unary operator: " + node.getClass());
    };
  }

  /** An aggregate without keys returns a row even for a domain value without input rows. */
  private Rewritten pushIntoGlobalAggregate(Aggregate aggregate) {
    Rewritten input = pushDomain(aggregate.input());
    PlanNode values = copyDomain();
    var groups =
        new JoinInput.Grouped(
            input.plan(), input.keys(), createNullSafeEqualities(values.outputs(), input.keys()));
    return new Rewritten(
        Decorrelator.joinAggregates(values, groups, aggregate.calls(), columnFactory),
        values.outputs());
  }

  private Rewritten pushIntoUnion(Union union) {
    List<PlanNode> inputs = new ArrayList<>();
    for (PlanNode input : union.inputs()) {
      Rewritten rewritten = pushDomain(input);
      inputs.add(
          PlanNodes.selectColumns(
              rewritten.plan(), concatenate(input.outputs(), rewritten.keys())));
    }
    List<Column> keys = columnFactory.createColumns(outerValues);
    return new Rewritten(new Union(inputs, concatenate(union.outputs(), keys)), keys);
  }

  /** An input needs the domain if it is correlated, or if the join returns its unmatched rows. */
  private Rewritten pushIntoJoin(Join join) {
    JoinType type = join.type();
    boolean pushesRight =
        type == JoinType.RIGHT || type == JoinType.FULL || correlation.isCorrelated(join.right());
    boolean usesRightKeys = type == JoinType.RIGHT || (type == JoinType.INNER && pushesRight);
    boolean pushesLeft = !usesRightKeys || correlation.isCorrelated(join.left());
    Rewritten left = pushesLeft ? pushDomain(join.left()) : new Rewritten(join.left(), List.of());
    Rewritten right =
        pushesRight ? pushDomain(join.right()) : new Rewritten(join.right(), List.of());
    List<Column> keys = usesRightKeys ? right.keys() : left.keys();

    List<Expression> conjuncts = new ArrayList<>();
    Joins.getConditions(join)
        .forEach(conjunct -> conjuncts.add(replaceOuterColumns(conjunct, keys)));
    if (pushesLeft && pushesRight) {
      conjuncts.addAll(createNullSafeEqualities(left.keys(), right.keys()));
    }
    Join.Mark mark = join.mark();
    if (mark != null && mark.condition() != null) {
      mark = new Join.Mark(mark.output(), replaceOuterColumns(mark.condition(), keys));
    }
    List<Column> outputs =
        concatenate(join.outputs(), type == JoinType.FULL ? concatenate(keys, right.keys()) : keys);
    var result =
        new Join(
            type,
            left.plan(),
            right.plan(),
            List.of(),
            Joins.createResidual(conjuncts),
            mark,
            outputs);
    return type == JoinType.FULL
        ? coalesceKeys(result, left.keys(), right.keys())
        : new Rewritten(result, keys);
  }

  private Rewritten coalesceKeys(PlanNode fullJoin, List<Column> leftKeys, List<Column> rightKeys) {
    List<Column> keys = columnFactory.createColumns(leftKeys);
    List<SpecialForm> values =
        IntStream.range(0, keys.size())
            .mapToObj(index ->
                new SpecialForm(
                    SpecialForm.Form.COALESCE,
                    List.of(leftKeys.get(index), rightKeys.get(index)),
                    keys.get(index).type()))
            .toList();
    return new Rewritten(LogicalPlans.appendColumns(fullJoin, values, keys), keys);
  }

  /** Restores only the selected field of a struct, which avoids a copy of the others. */
  private Expression replaceOuterColumns(Expression expression, List<Column> keys) {
    Expression source = expression;
    while (Expressions.isCall(source, CoreFunction.STRUCT_FIELD)) {
      source = source.arguments().getFirst();
    }
    if (!(source instanceof Column column && correlation.getOuterColumns().contains(column))) {
      return Expressions.mapArguments(expression, argument -> replaceOuterColumns(argument, keys));
    }
    Expression key =
        Expressions.mapColumns(
            expression, _ -> keys.get(correlation.getOuterColumns().indexOf(column)));
    int variantIndex = correlation.getOuterColumns().size() + ambiguousColumns.indexOf(column);
    return ExpressionProperties.hasExactEquality(key)
        ? key
        : restoreSigns(key, resolveFieldPath(expression, keys.get(variantIndex)));
  }

  /**
   * Applies the field indexes of {@code path} to {@code root}. Each call is resolved again, because
   * the field types of {@code root} differ from those of the column in {@code path}.
   */
  private static Expression resolveFieldPath(Expression path, Column root) {
    return Expressions.isCall(path, CoreFunction.STRUCT_FIELD)
        ? resolveCall(
            CoreFunction.STRUCT_FIELD,
            resolveFieldPath(path.arguments().getFirst(), root),
            path.arguments().getLast())
        : root;
  }

  private PlanNode copyDomain() {
    return LogicalPlans.copyPlan(domain, columnFactory);
  }
}
