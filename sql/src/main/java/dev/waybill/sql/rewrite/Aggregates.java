package dev.waybill.sql.rewrite;

import dev.waybill.common.type.Type;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.function.aggregate.AggregateFunctions;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Aggregate.Step;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.WindowCall;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

  /** Returns the aggregate of {@code call}, and adds its literal arguments to {@code literals}. */
  public static AggregateCall convertWindowCall(
      WindowCall call, Map<Column, Expression> literals, ColumnAllocator allocator) {
    List<Column> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      arguments.add(
          argument instanceof Column column ? column : allocator.createColumn(argument.type()));
      literals.put(arguments.getLast(), argument);
    }
    var function = (AggregateHandle) call.function();
    boolean isDistinct =
        call.isDistinct() && !function.hasTrait(AggregateHandle.Trait.IGNORES_DUPLICATES);
    return new AggregateCall(
        function,
        Column.getTypes(arguments),
        List.copyOf(arguments),
        isDistinct,
        call.filter(),
        List.of(),
        List.of(call.output()));
  }

  public static boolean isDecomposable(List<AggregateCall> calls) {
    return calls.stream()
        .allMatch(call ->
            !call.isDistinct() && call.orderBy().isEmpty() && getFunction(call).isDecomposable());
  }

  /**
   * Returns whether each state of the decomposable {@code calls} is one column, so that a partial
   * aggregate that bypasses itself costs nearly nothing.
   */
  public static boolean hasNarrowStates(List<AggregateCall> calls) {
    return countStateColumns(calls) == calls.size();
  }

  public static int countStateColumns(List<AggregateCall> calls) {
    return calls.stream().mapToInt(call -> getFunction(call).stateTypes().size()).sum();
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

  /**
   * Returns the rows of {@code aggregate} from copies of {@code parts}, which each have its keys
   * and some of its results.
   */
  public static PlanNode combineResults(
      Aggregate aggregate, List<Aggregate> parts, ColumnAllocator allocator) {
    List<AggregateCall> mergeCalls =
        Lists.map(
            getOutputs(aggregate.calls()),
            result ->
                createCall(
                    AggregateHandle.MAX,
                    List.of(allocator.createColumn(result.type())),
                    null,
                    result));
    var union =
        new Union(
            Lists.map(
                parts,
                part -> allocator.copyPlan(PlanNodes.padWithNulls(part, aggregate.outputs()))),
            Lists.union(aggregate.keys(), findArgumentColumns(mergeCalls)));
    return new Aggregate(union, Step.SINGLE, aggregate.keys(), mergeCalls);
  }

  /** Returns a call of {@code function} that combines the results in {@code partResult}. */
  public static AggregateCall createResultMerge(
      AggregateHandle function, Column partResult, ColumnAllocator allocator) {
    Type type = AggregateFunctions.resolve(function, List.of(partResult.type())).resultType();
    return createCall(function, List.of(partResult), null, allocator.createColumn(type));
  }

  /** Returns the result of {@code call} from {@code merged}, which combines those of any parts. */
  public static Expression convertMergedResult(AggregateCall call, Column merged) {
    Type type = call.outputs().getFirst().type();
    Expression result =
        merged.type().equals(type) ? merged : new SpecialForm(Form.TRY_CAST, List.of(merged), type);
    return getFunction(call).isZeroOnEmptyInput()
        ? new SpecialForm(
            Form.COALESCE, List.of(result, new Literal(type, /* isNull= */ false, 0, 0, "")), type)
        : result;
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
