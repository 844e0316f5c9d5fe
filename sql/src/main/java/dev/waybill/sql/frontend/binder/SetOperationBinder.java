package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.attachPosition;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.Type;
import dev.waybill.function.NanosecondRange;
import dev.waybill.function.NumericParameters;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Union;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.algebra.LogicalPlans;
import dev.waybill.sql.frontend.nullability.Nullability;
import dev.waybill.sql.frontend.parser.SqlParser.IntersectOperatorContext;
import dev.waybill.sql.frontend.parser.SqlParser.IntersectionContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryTermContext;
import dev.waybill.sql.frontend.parser.SqlParser.SetOperatorContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lowers UNION, INTERSECT and EXCEPT to unions, aggregates, windows and joins. */
final class SetOperationBinder {
  private final BindingState state;
  private final ColumnFactory columnFactory;
  private final Function<QueryTermContext, Relation> termBinder;

  SetOperationBinder(BindingState state, Function<QueryTermContext, Relation> termBinder) {
    this.state = state;
    this.columnFactory = state.getColumnFactory();
    this.termBinder = termBinder;
  }

  Relation bindOperations(QueryContext query) {
    return bindOperations(query, query.setOperator().size());
  }

  /**
   * Binds the first operators. A run of equal UNION operators becomes one node, so a long chain
   * does not nest.
   */
  Relation bindOperations(QueryContext query, int operatorCount) {
    List<IntersectionContext> terms = query.intersection();
    List<SetOperatorContext> operators = query.setOperator().subList(0, operatorCount);
    List<Relation> operands = new ArrayList<>(List.of(bindIntersection(terms.getFirst())));
    for (int index = 0; index < operators.size(); index++) {
      SetOperatorContext operator = operators.get(index);
      Relation next = bindIntersection(terms.get(index + 1));
      if (operands.size() > 1
          && state.getQueryRules().resolvesUnionsPairwise()
          && attachPosition(operator, () -> convertsToText(operands, next))) {
        Relation prefix = attachPosition(operator, () -> applyOperator(operator, operands));
        operands.clear();
        operands.add(prefix);
      }
      operands.add(next);
      boolean continuesRun =
          operator.UNION() != null
              && index + 1 < operators.size()
              && operators.get(index + 1).getText().equalsIgnoreCase(operator.getText());
      if (!continuesRun) {
        Relation result = attachPosition(operator, () -> applyOperator(operator, operands));
        operands.clear();
        operands.add(result);
      }
    }
    return operands.getFirst();
  }

  Relation bindIntersection(IntersectionContext syntax) {
    Iterator<QueryTermContext> terms = syntax.queryTerm().iterator();
    Relation result = termBinder.apply(terms.next());
    for (IntersectOperatorContext operator : syntax.intersectOperator()) {
      List<Relation> operands = List.of(result, termBinder.apply(terms.next()));
      result =
          attachPosition(
              operator, () -> joinOperands(JoinType.LEFT_SEMI, operator.ALL() != null, operands));
    }
    return result;
  }

  private Relation applyOperator(SetOperatorContext operator, List<Relation> operands) {
    List<Relation> alignedOperands = operator.NAME() != null ? alignByName(operands) : operands;
    if (operator.EXCEPT() != null) {
      return joinOperands(JoinType.LEFT_ANTI, operator.ALL() != null, alignedOperands);
    }
    List<PlanNode> inputs = coerceOperands(alignedOperands);
    if (operator.ALL() == null) {
      checkComparable(inputs.getFirst().outputs(), "UNION", state.getQueryRules());
    }
    PlanNode union =
        state.checkDepth(
            new Union(inputs, columnFactory.createColumns(inputs.getFirst().outputs())));
    state.traceParameters(union.outputs(), Lists.map(inputs, PlanNode::outputs));
    return createResult(
        operator.ALL() != null ? union : LogicalPlans.createDistinct(union, union.outputs()),
        alignedOperands,
        /* joinType= */ null);
  }

  /** With ALL, the n-th copy of a left row matches the n-th copy of the equal right row. */
  private Relation joinOperands(JoinType type, boolean retainsDuplicates, List<Relation> operands) {
    List<PlanNode> inputs = coerceOperands(operands);
    checkComparable(inputs.getFirst().outputs(), "INTERSECT or EXCEPT", state.getQueryRules());
    PlanNode left =
        retainsDuplicates
            ? numberDuplicates(inputs.getFirst())
            : removeDuplicates(inputs.getFirst());
    PlanNode right =
        retainsDuplicates ? numberDuplicates(inputs.getLast()) : removeDuplicates(inputs.getLast());
    PlanNode join =
        LogicalPlans.createJoin(
            type,
            left,
            right,
            LogicalPlans.createNullSafeEqualities(left.outputs(), right.outputs()));
    return createResult(state.checkDepth(join), operands, type);
  }

  /** A column that is the keyword NULL in every operand stays untyped. */
  private Relation createResult(
      PlanNode plan, List<Relation> operands, @Nullable JoinType joinType) {
    List<Column> outputs = plan.outputs();
    state.getLineage().addAliases(outputs, operands.getFirst().getValues());
    List<NamedColumn> columns = new ArrayList<>();
    Map<List<Object>, Column> outputsByNameAndValues = new HashMap<>();
    for (String name : operands.getFirst().getNames()) {
      int index = columns.size();
      boolean isUntyped =
          operands.stream()
              .allMatch(operand ->
                  operand.columns().get(index).getValue().equals(TypeCoercion.UNTYPED_NULL));
      // A column that every operand repeats does not make its name ambiguous.
      Column output =
          state.getQueryRules().rejectsAmbiguity()
              ? outputsByNameAndValues.computeIfAbsent(
                  List.of(
                      Syntax.foldCase(name),
                      Lists.map(operands, operand -> operand.columns().get(index).getValue())),
                  _ -> outputs.get(index))
              : outputs.get(index);
      Expression value =
          output.type().equals(Type.HUGEINT) && hasNanosecondChoice(operands, index)
              ? NanosecondRange.decodeChoice(output)
              : output;
      state
          .getNullability()
          .recordValue(
              value,
              () ->
                  deriveNullability(
                      Lists.map(operands, operand -> operand.columns().get(index).getValue()),
                      value.type(),
                      joinType));
      columns.add(NamedColumn.of(name, isUntyped ? TypeCoercion.UNTYPED_NULL : value));
    }
    return new Relation(plan, columns, List.of());
  }

  /** {@code joinType} is null for a union. */
  private Nullability deriveNullability(
      List<Expression> values, Type type, @Nullable JoinType joinType) {
    Nullability merged = state.getNullability().mergeValues(values, type);
    return joinType == null
        ? merged
        : merged.withNullable(
            (joinType == JoinType.LEFT_ANTI ? values.subList(0, 1) : values)
                .stream()
                    .allMatch(value ->
                        state.getNullability().mergeValues(List.of(value), type).isNullable()));
  }

  /** Two maps may or may not be equal if only the order of their entries differs. */
  static void checkComparable(
      List<? extends Expression> values, String operation, QueryRules rules) {
    if (rules.rejectsAmbiguity()
        && values.stream()
            .anyMatch(value -> value.type().containsType(MapType.class::isInstance))) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          operation + " cannot compare MAP values; use array_sort(map_entries(...))");
    }
  }

  /**
   * Returns whether {@code next} turns a column into text, whose value depends on the type that
   * {@code operands} have in common.
   */
  private boolean convertsToText(List<Relation> operands, Relation next) {
    int columnCount = next.columns().size();
    for (int index = 0; index < columnCount; index++) {
      int columnIndex = index;
      Function<Relation, Expression> selector =
          operand -> operand.columns().get(columnIndex).getValue();
      Predicate<Relation> hasText =
          operand ->
              operand.columns().size() != columnCount
                  || selector.apply(operand).type().containsType(Type.VARCHAR::equals);
      if (hasText.test(next)
          && operands.stream().noneMatch(hasText)
          && state
              .getQueryRules()
              .resolveSetColumnType(
                  Lists.map(LogicalPlans.concatenate(operands, List.of(next)), selector))
              .containsType(Type.VARCHAR::equals)) {
        return true;
      }
    }
    return false;
  }

  private PlanNode numberDuplicates(PlanNode input) {
    return LogicalPlans.appendRowNumber(
        input, input.outputs(), List.of(), columnFactory.createColumn(Type.BIGINT));
  }

  private static PlanNode removeDuplicates(PlanNode input) {
    return LogicalPlans.createDistinct(input, input.outputs());
  }

  private List<PlanNode> coerceOperands(List<Relation> operands) {
    List<List<Expression>> rows =
        coerceRows(
            Lists.map(operands, Relation::getUntypedValues),
            "The inputs of a set operation",
            state.getQueryRules()::resolveSetColumnType,
            state.getDialect());
    NanosecondColumns choices =
        NanosecondColumns.findColumns(Lists.map(operands, Relation::getValues), rows);
    return IntStream.range(0, operands.size())
        .<PlanNode>mapToObj(index -> {
          List<Expression> row = choices.encodeRow(rows.get(index));
          List<Column> outputs = columnFactory.createColumns(row);
          state.traceParameters(outputs, List.of(row));
          return new Project(operands.get(index).plan(), row, outputs);
        })
        .toList();
  }

  private static boolean hasNanosecondChoice(List<Relation> operands, int columnIndex) {
    return operands.stream()
        .anyMatch(operand ->
            NanosecondRange.dropsNanoseconds(operand.columns().get(columnIndex).getValue()));
  }

  /** Casts the values at each position of {@code rows} to their common type. */
  static List<List<Expression>> coerceRows(
      List<List<Expression>> rows,
      String description,
      Function<List<Expression>, Type> typeResolver,
      Dialect dialect) {
    int columnCount = rows.getFirst().size();
    for (List<Expression> row : rows) {
      if (row.size() != columnCount) {
        throw new WaybillException(
            ErrorCode.INVALID_QUERY,
            "%s have different numbers of columns: %d and %d"
                .formatted(description, columnCount, row.size()));
      }
    }
    List<List<Expression>> columns = new ArrayList<>();
    while (columns.size() < columnCount) {
      List<Expression> values = Lists.map(rows, row -> row.get(columns.size()));
      Type type = typeResolver.apply(NumericParameters.convertBesideNumber(values));
      columns.add(NanosecondColumns.coerceColumn(values, type, dialect));
    }
    return IntStream.range(0, rows.size())
        .mapToObj(rowIndex -> Lists.map(columns, column -> column.get(rowIndex)))
        .toList();
  }

  /** Gives every operand the columns of all operands, with NULL for those that it lacks. */
  private static List<Relation> alignByName(List<Relation> operands) {
    Map<String, NamedColumn> nullColumns = new LinkedHashMap<>();
    List<Relation> namedOperands =
        operands.stream().map(operand -> operand.withNames("", List.of())).toList();
    for (Relation operand : namedOperands) {
      operand
          .getNames()
          .forEach(name ->
              nullColumns.putIfAbsent(
                  Syntax.foldCase(name), NamedColumn.of(name, TypeCoercion.UNTYPED_NULL)));
    }
    List<Relation> alignedOperands = new ArrayList<>();
    for (Relation operand : namedOperands) {
      Map<String, NamedColumn> columns = new LinkedHashMap<>(nullColumns);
      operand.columns().forEach(column -> columns.put(Syntax.foldCase(column.name()), column));
      alignedOperands.add(new Relation(operand.plan(), List.copyOf(columns.values()), List.of()));
    }
    return alignedOperands;
  }
}
