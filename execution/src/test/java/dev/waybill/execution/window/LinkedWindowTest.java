package dev.waybill.execution.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Type;
import dev.waybill.execution.OperatorHarness;
import dev.waybill.execution.RandomRows;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares {@code lag} and {@code lead} over nearly ordered rows with a sorted list. */
class LinkedWindowTest {
  private static final int ROW_COUNT = 40_000;
  private static final Column KEY = new Column(0, Type.BIGINT);
  private static final Column TIME = new Column(1, Type.BIGINT);
  private static final Column LABEL = new Column(2, Type.VARCHAR);
  private static final Column NOTE = new Column(3, Type.VARCHAR);

  @ParameterizedTest
  @CsvSource({
    "0, 0, false", "1, 0, false", "1, 10, false", "1, 50, false", "30, 0, false", "1, 10, true"
  })
  void matchesSortedList(
      int unorderedPercent, int hotKeyPercent, boolean spills, @TempDir Path directory) {
    var random = new Random(unorderedPercent + hotKeyPercent);
    var rows =
        OperatorHarness.generateRows(
            ROW_COUNT, index -> createRow(index, unorderedPercent, hotKeyPercent, random));
    var window =
        new Window(
            OperatorHarness.createInput(KEY, TIME, LABEL, NOTE),
            List.of(KEY),
            List.of(new SortKey(TIME, false, hotKeyPercent > 0)),
            List.of(LABEL, NOTE),
            List.of(
                createCall(WindowFunctionKind.LAG, 4, NOTE),
                createCall(WindowFunctionKind.LEAD, 5, LABEL, Literal.of(Type.BIGINT, 1L), NOTE)));
    var harness =
        new OperatorHarness(spills ? 1 << 20 : OperatorHarness.UNLIMITED_MEMORY, directory);

    var actualRows =
        harness.runOperator(
            window,
            rows,
            (context, output) -> WindowOperators.create(window, window.outputs(), context, output));

    List<SortKey> order = new ArrayList<>(window.orderBy());
    order.addFirst(new SortKey(KEY, false, false));
    Stream.of(LABEL, NOTE).forEach(column -> order.add(new SortKey(column, false, false)));
    var sorted = rows.stream().sorted(OperatorHarness.createComparator(order)).toList();
    var expectedRows =
        OperatorHarness.generateRows(
            ROW_COUNT,
            index -> {
              List<@Nullable Object> row = new ArrayList<>(sorted.get(index));
              row.add(sharesKey(sorted, index, index - 1) ? sorted.get(index - 1).get(3) : null);
              row.add(
                  sharesKey(sorted, index, index + 1) ? sorted.get(index + 1).get(2) : row.get(3));
              return row;
            });
    assertThat(RandomRows.countRows(actualRows).equals(RandomRows.countRows(expectedRows)))
        .isTrue();
    assertThat(harness.getSpillFileCount() > 0).isEqualTo(spills);
    if (unorderedPercent <= 1 && hotKeyPercent <= 10 && !spills) {
      assertThat(actualRows.stream().map(row -> row.subList(0, 4)).toList().equals(rows))
          .as("linked rows keep the input order")
          .isTrue();
    }
  }

  private static List<@Nullable Object> createRow(
      int index, int unorderedPercent, int hotKeyPercent, Random random) {
    Long key = random.nextInt(100) < hotKeyPercent ? null : index / 8L + random.nextInt(20);
    Long time = (long) index;
    if (random.nextInt(100) < unorderedPercent) {
      // A NULL, a tie with other such rows, the smallest value, or a late row.
      time =
          switch (random.nextInt(4)) {
            case 0 -> null;
            case 1 -> Long.valueOf(index / 500 * 500L);
            case 2 -> Long.valueOf(Long.MIN_VALUE);
            default -> Long.valueOf(index - random.nextLong(100));
          };
    }
    return OperatorHarness.createRow(
        key,
        time,
        random.nextInt(10) == 0 ? null : "label " + random.nextInt(5),
        "note " + random.nextInt());
  }

  private static boolean sharesKey(List<List<@Nullable Object>> rows, int index, int otherIndex) {
    return otherIndex >= 0
        && otherIndex < rows.size()
        && Objects.equals(rows.get(index).getFirst(), rows.get(otherIndex).getFirst());
  }

  private static WindowCall createCall(WindowFunctionKind kind, int id, Expression... arguments) {
    return new WindowCall(
        kind,
        List.of(arguments),
        false,
        false,
        null,
        WindowFrame.DEFAULT,
        new Column(id, Type.VARCHAR));
  }
}
