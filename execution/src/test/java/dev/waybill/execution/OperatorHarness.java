package dev.waybill.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.Values;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.SortKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Pushes boxed rows through one operator, and checks that it releases its memory. */
public final class OperatorHarness {
  public static final long UNLIMITED_MEMORY = Long.MAX_VALUE / 4;

  private final long memoryLimitBytes;
  private final Path spillDirectory;
  private int spillFileCount;

  public OperatorHarness(long memoryLimitBytes, Path spillDirectory) {
    this.memoryLimitBytes = memoryLimitBytes;
    this.spillDirectory = spillDirectory;
  }

  /** Returns a node whose only purpose is to declare {@code columns} as an operator's input. */
  public static PlanNode createInput(Column... columns) {
    return new ConstantRows(List.of(), List.of(columns));
  }

  public static List<@Nullable Object> createRow(@Nullable Object... values) {
    return Arrays.<@Nullable Object>asList(values);
  }

  public static List<List<@Nullable Object>> generateRows(
      int rowCount, IntFunction<List<@Nullable Object>> generator) {
    return IntStream.range(0, rowCount).mapToObj(generator).toList();
  }

  /** Returns the SQL order of boxed rows in which each column's id is its index. */
  public static Comparator<List<@Nullable Object>> createComparator(List<SortKey> keys) {
    return (left, right) -> {
      for (SortKey key : keys) {
        int comparison =
            compareValues(key, left.get(key.column().id()), right.get(key.column().id()));
        if (comparison != 0) {
          return comparison;
        }
      }
      return 0;
    };
  }

  public int getSpillFileCount() {
    return spillFileCount;
  }

  /** Returns the output for {@code rows}, which follow another slice so that arrays are reused. */
  public List<List<@Nullable Object>> runOperator(
      PlanNode node,
      List<List<@Nullable Object>> rows,
      BiFunction<TaskContext, BatchSink, Operator> factory) {
    List<Batch> batches =
        InMemoryTaskContext.createBatches(
            Column.getTypes(node.inputs().getFirst().outputs()), rows, 1500);
    List<Type> outputTypes = Column.getTypes(node.outputs());
    List<List<@Nullable Object>> output = new ArrayList<>();
    try (var context = new InMemoryTaskContext(memoryLimitBytes, spillDirectory)) {
      try (Operator operator =
          factory.apply(
              context,
              batch -> {
                assertThat(batch.rowCount()).isBetween(1, Batch.MAX_ROW_COUNT);
                output.addAll(Values.getRows(outputTypes, batch));
              })) {
        batches.subList(batches.size() * 3 / 4, batches.size()).forEach(operator::addBatch);
        operator.finishSlice(true);
        output.clear();
        batches.forEach(operator::addBatch);
        operator.finishSlice(true);
      }
      assertThat(context.getMemoryPool().getReservedBytes()).isZero();
      spillFileCount = context.getSpillFileCount();
    }
    return output;
  }

  @SuppressWarnings(
      "unchecked") // Both values come from one column, whose boxed class is Comparable.
  private static int compareValues(SortKey key, @Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(
          (left == null) != key.isNullsFirst(), (right == null) != key.isNullsFirst());
    }
    int comparison =
        left instanceof Double number
            ? Double.compare(number + 0.0, (Double) right + 0.0)
            : ((Comparable<Object>) left).compareTo(right);
    return key.isDescending() ? -comparison : comparison;
  }
}
