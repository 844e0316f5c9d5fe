package dev.waybill.sql.frontend.algebra;

import static dev.waybill.plan.expression.Expressions.createComparison;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnRenamer;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.PythonCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates the operators of logical plans. */
public final class LogicalPlans {
  /** The input of a SELECT without FROM. */
  public static final PlanNode SINGLE_ROW = new ConstantRows(List.of(List.of()), List.of());

  private LogicalPlans() {}

  public static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }

  /** Passes all columns of {@code input} through and computes {@code outputs}. */
  public static PlanNode appendColumns(
      PlanNode input, List<? extends Expression> expressions, List<Column> outputs) {
    return PlanNodes.appendColumns(input, Lists.zipToMap(outputs, expressions));
  }

  public static PlanNode createDistinct(PlanNode input, List<Column> keys) {
    return new Aggregate(input, Aggregate.Step.SINGLE, keys, List.of());
  }

  /** Returns a join, other than a mark join, with every column that {@code type} provides. */
  public static PlanNode createJoin(
      JoinType type, PlanNode left, PlanNode right, List<Expression> conjuncts) {
    return Joins.createJoin(type, left, right, conjuncts, null);
  }

  /** Returns the conditions that corresponding columns are equal or both NULL. */
  public static List<Expression> createNullSafeEqualities(
      List<? extends Expression> left, List<Column> right) {
    return IntStream.range(0, left.size())
        .mapToObj(index ->
            createComparison(CoreFunction.IS_NOT_DISTINCT_FROM, left.get(index), right.get(index)))
        .toList();
  }

  public static PlanNode appendRowNumber(
      PlanNode input, List<Column> partitionBy, List<SortKey> orderBy, Column output) {
    var call =
        new WindowCall(
            WindowFunctionKind.ROW_NUMBER,
            List.of(),
            false,
            false,
            null,
            WindowFrame.DEFAULT,
            output);
    return new Window(input, partitionBy, orderBy, List.of(), List.of(call));
  }

  /** Applies {@code offset} and {@code count} to each group of rows with equal {@code keys}. */
  public static PlanNode limitGroups(
      PlanNode input,
      List<Column> keys,
      List<SortKey> orderBy,
      long offset,
      long count,
      ColumnFactory columnFactory) {
    Column rowNumber = columnFactory.createColumn(Type.BIGINT);
    List<Expression> conjuncts = new ArrayList<>();
    if (offset > 0) {
      conjuncts.add(
          createComparison(ComparisonOperator.GREATER, rowNumber, Literal.of(Type.BIGINT, offset)));
    }
    if (count < Limit.UNLIMITED - offset) {
      conjuncts.add(
          createComparison(
              ComparisonOperator.LESS_OR_EQUAL,
              rowNumber,
              Literal.of(Type.BIGINT, offset + count)));
    }
    return PlanNodes.createFilter(appendRowNumber(input, keys, orderBy, rowNumber), conjuncts);
  }

  /**
   * Computes aggregates for groups that may have no rows. {@code outerJoinFactory} receives copies
   * of {@code calls} and returns a plan in which their results are NULL for an empty group. This
   * method then restores the original outputs, with 0 for the counts of such a group.
   */
  public static PlanNode completeEmptyGroups(
      List<AggregateCall> calls,
      Function<List<AggregateCall>, PlanNode> outerJoinFactory,
      ColumnFactory columnFactory) {
    List<AggregateCall> copies = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    for (AggregateCall call : calls) {
      Column result = columnFactory.createColumn(call.outputs().getFirst().type());
      copies.add(
          new AggregateCall(
              call.function(),
              call.argumentTypes(),
              call.inputs(),
              call.isDistinct(),
              call.filter(),
              call.orderBy(),
              List.of(result)));
      results.add(
          Aggregates.getFunction(call).isZeroOnEmptyInput()
              ? new SpecialForm(
                  Form.COALESCE,
                  List.of(result, new Literal(result.type(), false, 0, 0, "")),
                  result.type())
              : result);
    }
    return appendColumns(outerJoinFactory.apply(copies), results, Aggregates.getOutputs(calls));
  }

  /** Returns {@code plan} with new columns, except for its references to an outer query. */
  public static PlanNode copyPlan(PlanNode plan, ColumnFactory columnFactory) {
    PythonCalls.refuseCalls(
        plan, "the input of this correlated subquery or FULL JOIN without cache()");
    Set<Column> freeColumns = Correlation.findFreeColumns(plan);
    return ColumnRenamer.renameColumns(
        plan,
        column ->
            freeColumns.contains(column) ? column : columnFactory.createColumn(column.type()));
  }
}
