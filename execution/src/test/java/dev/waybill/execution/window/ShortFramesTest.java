package dev.waybill.execution.window;

import static dev.waybill.execution.OperatorHarness.UNLIMITED_MEMORY;
import static dev.waybill.execution.OperatorHarness.createComparator;
import static dev.waybill.execution.OperatorHarness.createInput;
import static dev.waybill.execution.OperatorHarness.createRow;
import static dev.waybill.execution.OperatorHarness.generateRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Type;
import dev.waybill.execution.OperatorHarness;
import dev.waybill.function.window.WindowFunctions;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import dev.waybill.plan.node.WindowFrame.Bound;
import dev.waybill.plan.node.WindowFrame.BoundKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the extremes and quantiles of every row with those of its sorted frame. */
class ShortFramesTest {
  private static final Column ID = new Column(0, Type.BIGINT);
  private static final Column PARTITION = new Column(1, Type.BIGINT);
  private static final Column COUNT = new Column(2, Type.BIGINT);
  private static final Column MEASURE = new Column(3, Type.DOUBLE);
  private static final Column IS_SELECTED = new Column(4, Type.BOOLEAN);
  private static final Column PRECEDING = new Column(5, Type.BIGINT);
  private static final Column FOLLOWING = new Column(6, Type.BIGINT);
  private static final PlanNode INPUT =
      createInput(ID, PARTITION, COUNT, MEASURE, IS_SELECTED, PRECEDING, FOLLOWING);
  private static final List<SortKey> ORDER_BY = List.of(new SortKey(ID, false, false));
  private static final WindowFrame FRAME =
      new WindowFrame(
          WindowFrame.Unit.ROWS,
          new Bound(BoundKind.PRECEDING, PRECEDING),
          new Bound(BoundKind.FOLLOWING, FOLLOWING),
          WindowFrame.Exclusion.NO_OTHERS);
  private static final int ROW_COUNT = 20_000;

  /** The first rows form one partition. */
  private static final int LARGE_PARTITION_END = 16_000;

  /** The frame of this row is too long, so its block takes the general algorithms. */
  private static final int LONG_FRAME_ROW = 9_000;

  private static final long[] SPECIAL_COUNTS = {Long.MIN_VALUE, Long.MAX_VALUE, 0};
  private static final double[] SPECIAL_MEASURES = {
    Double.NaN, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, 0.0, -0.0
  };

  private final Random random = new Random(39);
  private final List<WindowCall> calls = new ArrayList<>();
  @TempDir Path spillDirectory;

  @ParameterizedTest
  @CsvSource({"20, 0, false", "2, 2, true", "-3, 4, false", "5, -5, true", "200, 55, false"})
  void computesEveryRow(long preceding, long following, boolean spills) {
    addCall("min", null, COUNT);
    addCall("max", IS_SELECTED, MEASURE);
    addCall("quantile_disc", IS_SELECTED, COUNT, Literal.of(Type.DOUBLE, 0.25));
    addCall("quantile_disc", null, MEASURE, Literal.of(Type.DOUBLE, -0.5));
    addCall("median", null, MEASURE);
    List<List<@Nullable Object>> rows =
        generateRows(
            ROW_COUNT, row -> generateRow(row, row == LONG_FRAME_ROW ? 300 : preceding, following));
    var node = new Window(INPUT, List.of(PARTITION), ORDER_BY, List.of(), calls);

    List<List<@Nullable Object>> actual =
        new OperatorHarness(spills ? 0 : UNLIMITED_MEMORY, spillDirectory)
                .runOperator(
                    node,
                    rows,
                    (context, output) ->
                        WindowOperators.create(node, node.outputs(), context, output))
                .stream()
                .sorted(createComparator(ORDER_BY))
                .toList();

    assertThat(actual).hasSize(ROW_COUNT);
    for (int row = 0; row < ROW_COUNT; row++) {
      assertThat(actual.get(row).subList(INPUT.outputs().size(), node.outputs().size()))
          .as("row %d", row)
          .isEqualTo(computeResults(selectFrame(rows, row)));
    }
  }

  private static List<List<@Nullable Object>> selectFrame(
      List<List<@Nullable Object>> rows, int rowIndex) {
    List<@Nullable Object> row = rows.get(rowIndex);
    int start =
        Math.clamp(rowIndex - (long) Objects.requireNonNull(row.get(PRECEDING.id())), 0, ROW_COUNT);
    int end =
        Math.clamp(
            rowIndex + 1 + (long) Objects.requireNonNull(row.get(FOLLOWING.id())),
            start,
            ROW_COUNT);
    return rows.subList(start, end).stream()
        .filter(other -> Objects.equals(other.get(PARTITION.id()), row.get(PARTITION.id())))
        .toList();
  }

  private static List<@Nullable Object> computeResults(List<List<@Nullable Object>> frame) {
    List<List<@Nullable Object>> selected =
        frame.stream().filter(row -> Objects.equals(row.get(IS_SELECTED.id()), true)).toList();
    List<?> counts = sortValues(frame, COUNT);
    List<?> measures = sortValues(frame, MEASURE);
    List<?> selectedCounts = sortValues(selected, COUNT);
    List<?> selectedMeasures = sortValues(selected, MEASURE);
    return createRow(
        counts.isEmpty() ? null : counts.getFirst(),
        selectedMeasures.isEmpty() ? null : selectedMeasures.getLast(),
        selectedCounts.isEmpty() ? null : selectedCounts.get((selectedCounts.size() - 1) / 4),
        measures.isEmpty() ? null : measures.get(measures.size() / 2),
        measures.isEmpty() ? null : computeMedian(measures));
  }

  private static double computeMedian(List<?> values) {
    double upper = (Double) values.get(values.size() / 2);
    return values.size() % 2 == 1
        ? upper
        : (Double) values.get(values.size() / 2 - 1) / 2 + upper / 2;
  }

  private static List<?> sortValues(List<List<@Nullable Object>> rows, Column column) {
    return rows.stream()
        .map(row -> row.get(column.id()))
        .filter(Objects::nonNull)
        .sorted()
        .toList();
  }

  private void addCall(String name, @Nullable Column filter, Expression... arguments) {
    var function =
        WindowFunctions.resolve(name, Arrays.stream(arguments).map(Expression::type).toList());
    var output = new Column(INPUT.outputs().size() + calls.size(), function.resultType());
    calls.add(
        new WindowCall(function.handle(), List.of(arguments), false, false, filter, FRAME, output));
  }

  private List<@Nullable Object> generateRow(int rowIndex, long preceding, long following) {
    long count =
        random.nextInt(8) == 0
            ? SPECIAL_COUNTS[random.nextInt(SPECIAL_COUNTS.length)]
            : random.nextLong(-30, 30);
    double measure =
        random.nextInt(8) == 0
            ? SPECIAL_MEASURES[random.nextInt(SPECIAL_MEASURES.length)]
            : random.nextInt(-9, 9);
    return createRow(
        (long) rowIndex,
        rowIndex < LARGE_PARTITION_END
            ? null
            : (long) Math.pow(rowIndex - LARGE_PARTITION_END, 0.7),
        random.nextInt(4) == 0 ? null : count,
        random.nextInt(4) == 0 ? null : measure,
        random.nextInt(9) == 0 ? null : random.nextBoolean(),
        preceding,
        following);
  }
}
