package dev.waybill.sql.optimizer;

import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.SortKey;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces an aggregate with DISTINCT calls by two without. The lower one groups by the keys and
 * the distinct arguments, so a frequent key is spread over all partitions. The upper one applies
 * the calls to the unique rows. Both can aggregate partially before their shuffles.
 *
 * <p>If the calls need different lower groupings, each row is expanded once per grouping, with NULL
 * in the arguments of the other groupings.
 */
final class DistinctAggregateSplitter {
  private static final Set<AggregateHandle> SELF_MERGING_FUNCTIONS =
      Set.of(
          AggregateHandle.MIN,
          AggregateHandle.MAX,
          AggregateHandle.ANY_VALUE,
          AggregateHandle.BOOL_AND,
          AggregateHandle.BOOL_OR);

  private final Aggregate aggregate;
  private final ColumnAllocator allocator;

  /** The distinct arguments of each lower grouping. */
  private final List<List<Column>> groupings;

  /** The columns that expansion adds, by their value in each grouping. */
  private final Map<List<Expression>, Column> expandedColumns = new LinkedHashMap<>();

  private final Set<Column> lowerKeys;
  private final List<AggregateCall> lowerCalls = new ArrayList<>();
  private final List<AggregateCall> upperCalls = new ArrayList<>();
  private final Map<Column, Expression> results = new HashMap<>();

  /** If {@code hasMarks}, only the total of a plain call is the same in all attempts of a task. */
  private DistinctAggregateSplitter(
      Aggregate aggregate, ColumnAllocator allocator, boolean hasMarks) {
    this.aggregate = aggregate;
    this.allocator = allocator;
    lowerKeys = new LinkedHashSet<>(aggregate.keys());
    List<List<Column>> argumentLists =
        aggregate.calls().stream()
            .filter(AggregateCall::isDistinct)
            .map(AggregateCall::inputs)
            .distinct()
            .toList();
    boolean needsPlainGrouping =
        aggregate.calls().stream()
            .anyMatch(call ->
                !call.isDistinct()
                    && (hasMarks || argumentLists.size() > 1 || getMergeFunction(call) == null));
    groupings = needsPlainGrouping ? Lists.union(argumentLists, List.of(List.of())) : argumentLists;
  }

  static PlanNode splitIfPossible(
      Aggregate aggregate, ColumnAllocator allocator, boolean hasMarks) {
    return canSplit(aggregate)
        ? new DistinctAggregateSplitter(aggregate, allocator, hasMarks).splitAggregate()
        : aggregate;
  }

  /** Returns whether {@code aggregate} can be split, but only by expanding its rows. */
  static boolean requiresExpansion(Aggregate aggregate) {
    return canSplit(aggregate)
        && new DistinctAggregateSplitter(aggregate, new ColumnAllocator(), /* hasMarks= */ false)
            .isExpanded();
  }

  private static boolean canSplit(Aggregate aggregate) {
    List<AggregateCall> calls = aggregate.calls();
    return calls.stream().anyMatch(AggregateCall::isDistinct)
        && calls.stream()
            .allMatch(call -> call.inputs().containsAll(PlanNodes.getSortColumns(call.orderBy())))
        && Aggregates.isDecomposable(Lists.filter(calls, call -> !call.isDistinct()));
  }

  /** Returns the function that combines results of {@code call} exactly, or null. */
  static @Nullable AggregateHandle getMergeFunction(AggregateCall call) {
    if (call.function() == AggregateHandle.SUM) {
      Type type = call.argumentTypes().getFirst();
      // A wider argument could overflow in a lower group although the total fits.
      return type.getPhysicalType() == PhysicalType.LONG && !type.isFloatingPoint()
          ? AggregateHandle.SUM
          : null;
    }
    if (call.function() == AggregateHandle.COUNT || call.function() == AggregateHandle.COUNT_IF) {
      return AggregateHandle.SUM;
    }
    return SELF_MERGING_FUNCTIONS.contains(call.function()) ? call.function() : null;
  }

  private PlanNode splitAggregate() {
    for (AggregateCall call : aggregate.calls()) {
      if (call.isDistinct()) {
        addDistinctCall(call);
      } else {
        addPlainCall(call);
      }
    }
    var lower =
        new Aggregate(expandInput(), Aggregate.Step.SINGLE, List.copyOf(lowerKeys), lowerCalls);
    var upper = new Aggregate(lower, Aggregate.Step.SINGLE, aggregate.keys(), upperCalls);
    return PlanNodes.createProject(upper, aggregate.outputs(), results);
  }

  private boolean isExpanded() {
    return groupings.size() > 1;
  }

  private void addDistinctCall(AggregateCall call) {
    List<Column> arguments = call.inputs();
    Column filter = call.filter();
    if (isExpanded()) {
      arguments = expandArguments(call);
      if (filter != null || arguments.size() > 1 || !Aggregates.getFunction(call).ignoresNulls()) {
        filter = expandFilter(call.inputs(), filter);
      }
    }
    lowerKeys.addAll(arguments);
    // If one column is both the value and a parameter, ORDER BY refers to the value.
    Map<Column, Column> renamed = Lists.zipToMap(call.inputs().reversed(), arguments.reversed());
    List<SortKey> orderBy =
        Lists.map(
            call.orderBy(),
            key ->
                new SortKey(
                    renamed.getOrDefault(key.column(), key.column()),
                    key.isDescending(),
                    key.isNullsFirst()));
    upperCalls.add(
        new AggregateCall(
            call.function(),
            call.argumentTypes(),
            arguments,
            false,
            filter == null ? null : aggregateFilter(filter),
            orderBy,
            call.outputs()));
  }

  /** A constant parameter is read from any row, so it keeps its value in every grouping. */
  private List<Column> expandArguments(AggregateCall call) {
    List<Column> arguments = new ArrayList<>();
    for (Column argument : call.inputs()) {
      arguments.add(
          Aggregates.getFunction(call).requiresConstant(arguments.size())
              ? argument
              : expandColumn(call.inputs(), argument, Literal.of(argument.type(), null)));
    }
    return List.copyOf(arguments);
  }

  private void addPlainCall(AggregateCall call) {
    Column output = call.outputs().getFirst();
    Column lowerResult = allocator.createColumn(output.type());
    Column filter = isExpanded() ? expandFilter(List.of(), call.filter()) : call.filter();
    lowerCalls.add(
        new AggregateCall(
            call.function(),
            call.argumentTypes(),
            call.inputs(),
            false,
            filter,
            List.of(),
            List.of(lowerResult)));

    // With expansion one lower group has the whole result, and the others have NULL or 0.
    AggregateHandle mergeFunction =
        isExpanded() ? AggregateHandle.MAX : Objects.requireNonNull(getMergeFunction(call));
    upperCalls.add(Aggregates.createResultMerge(mergeFunction, lowerResult, allocator));
    results.put(
        output, Aggregates.convertMergedResult(call, upperCalls.getLast().outputs().getFirst()));
  }

  /** Returns whether any row of a lower group satisfies {@code filter}. */
  private Column aggregateFilter(Column filter) {
    Column output = allocator.createColumn(Type.BOOLEAN);
    lowerCalls.add(Aggregates.createCall(AggregateHandle.BOOL_OR, List.of(filter), null, output));
    return output;
  }

  private Column expandFilter(List<Column> grouping, @Nullable Column filter) {
    return expandColumn(grouping, filter == null ? Literal.TRUE : filter, Literal.FALSE);
  }

  private Column expandColumn(List<Column> grouping, Expression value, Literal otherValue) {
    List<Expression> values =
        Lists.map(groupings, candidate -> candidate.equals(grouping) ? value : otherValue);
    return expandedColumns.computeIfAbsent(values, _ -> allocator.createColumn(value.type()));
  }

  private PlanNode expandInput() {
    PlanNode input = aggregate.input();
    if (!isExpanded()) {
      return input;
    }
    List<List<Expression>> projections = new ArrayList<>();
    for (int index = 0; index < groupings.size(); index++) {
      List<Expression> projection = new ArrayList<>(input.outputs());
      for (List<Expression> values : expandedColumns.keySet()) {
        projection.add(values.get(index));
      }
      projections.add(projection);
    }
    return new Expand(input, projections, Lists.union(input.outputs(), expandedColumns.values()));
  }
}
