package dev.waybill.sql.rewrite;

import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.function.aggregate.AggregateFunctions;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Aggregate.Step;
import dev.waybill.plan.node.AggregateCall;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Splits aggregates into steps. */
public final class Aggregates {
  private Aggregates() {}

  /** The calls of two consecutive steps: {@code upper} consumes the state of {@code lower}. */
  public record SplitCalls(List<AggregateCall> lower, List<AggregateCall> upper) {}

  public static AggregateFunction getFunction(AggregateCall call) {
    return AggregateFunctions.resolve(call.function(), call.argumentTypes());
  }

  /** Creates a call for the SINGLE step, without DISTINCT and ORDER BY. */
  public static AggregateCall createCall(
      AggregateHandle function, List<Column> inputs, @Nullable Column filter, Column output) {
    return new AggregateCall(
        function, Column.getTypes(inputs), inputs, false, filter, List.of(), List.of(output));
  }

  public static boolean isDecomposable(List<AggregateCall> calls) {
    return calls.stream()
        .allMatch(call ->
            !call.isDistinct() && call.orderBy().isEmpty() && getFunction(call).isDecomposable());
  }

  /** Returns the inputs, filters and ORDER BY columns of {@code calls}. */
  public static List<Column> findArgumentColumns(List<AggregateCall> calls) {
    Set<Column> columns = new LinkedHashSet<>();
    for (AggregateCall call : calls) {
      columns.addAll(call.inputs());
      columns.addAll(PlanNodes.getSortColumns(call.orderBy()));
      if (call.filter() != null) {
        columns.add(call.filter());
      }
    }
    return List.copyOf(columns);
  }

  public static List<Column> getOutputs(List<AggregateCall> calls) {
    return calls.stream().flatMap(call -> call.outputs().stream()).toList();
  }

  /** Splits decomposable {@code calls} of any step, connecting the halves by new state columns. */
  public static SplitCalls splitCalls(List<AggregateCall> calls, ColumnAllocator allocator) {
    List<AggregateCall> lower = new ArrayList<>();
    List<AggregateCall> upper = new ArrayList<>();
    for (AggregateCall call : calls) {
      List<Column> state = allocator.createColumns(getFunction(call).stateTypes());
      lower.add(replaceOutputs(call, state));
      upper.add(createMergeCall(call, state));
    }
    return new SplitCalls(lower, upper);
  }

  /** Returns a call that computes the outputs of {@code call} from {@code state}. */
  public static AggregateCall createMergeCall(AggregateCall call, List<Column> state) {
    return new AggregateCall(
        call.function(), call.argumentTypes(), state, false, null, List.of(), call.outputs());
  }

  /** Returns the step that completes {@code aggregate} after its calls have been split. */
  public static Step getLastStep(Aggregate aggregate) {
    return aggregate.step() == Step.MERGE ? Step.MERGE : Step.FINAL;
  }

  public static Step getStep(boolean consumesState, boolean producesState) {
    if (consumesState) {
      return producesState ? Step.INTERMEDIATE : Step.FINAL;
    }
    return producesState ? Step.PARTIAL : Step.SINGLE;
  }

  public static AggregateCall replaceOutputs(AggregateCall call, List<Column> outputs) {
    return new AggregateCall(
        call.function(),
        call.argumentTypes(),
        call.inputs(),
        call.isDistinct(),
        call.filter(),
        call.orderBy(),
        outputs);
  }
}
