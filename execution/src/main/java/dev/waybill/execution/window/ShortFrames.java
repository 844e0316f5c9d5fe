package dev.waybill.execution.window;

import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.order.ValueOrder;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The frames of one block as ranges of an array of words, if they are short and never move
 * backward. A word has the order of its 64-bit value. NULLs and filtered rows have no word.
 */
final class ShortFrames {
  static final int MAX_FRAME_LENGTH = 256;

  private final Operand argument;
  private final @Nullable Operand filter;
  private final boolean isFloatingPoint;
  private long[] rowIndexes = new long[0];
  private long[] words = new long[0];

  /** The number of words before each row, counted from the start of the first frame. */
  private int[] wordCounts = new int[0];

  private int[] starts = new int[0];
  private int[] ends = new int[0];
  private boolean[] nulls = new boolean[0];

  ShortFrames(WindowCall call, List<Column> columns) {
    Expression value = call.arguments().getFirst();
    argument = new Operand(value, columns);
    filter = Operand.createFilter(call, columns);
    isFloatingPoint = value.type().isFloatingPoint();
  }

  static boolean supportsCall(WindowCall call) {
    return call.arguments().getFirst().type().getPhysicalType() == PhysicalType.LONG
        && call.outerState().isEmpty()
        && call.frame().exclusion() == WindowFrame.Exclusion.NO_OTHERS;
  }

  /** Reads the words of {@code frames}, or returns false if the frames do not qualify. */
  boolean tryReadWords(WindowBlock block, Frames frames) {
    int rowCount = block.getRowCount();
    long[] rowStarts = frames.getStarts(0);
    long[] rowEnds = frames.getEnds(0);
    long spanLength = rowEnds[rowCount - 1] - rowStarts[0];
    if (spanLength > rowCount + 2 * MAX_FRAME_LENGTH
        || !areShortAndAscending(rowStarts, rowEnds, rowCount)) {
      return false;
    }
    if (starts.length < rowCount) {
      rowIndexes = block.reserveArray(rowIndexes);
      starts = new int[rowIndexes.length];
      ends = new int[starts.length];
      nulls = new boolean[starts.length];
      words = new long[starts.length + 2 * MAX_FRAME_LENGTH];
      wordCounts = new int[words.length + 1];
    }
    for (int offset = 0; offset < spanLength; offset += rowIndexes.length) {
      int count = (int) Math.min(rowIndexes.length, spanLength - offset);
      SortedRows.fillRowIndexes(rowIndexes, rowStarts[0] + offset, count);
      appendWords(
          (LongVector) argument.readRows(block.getRows(), rowIndexes, count),
          filter == null ? null : filter.readRows(block.getRows(), rowIndexes, count),
          offset,
          count);
    }
    convertBounds(rowStarts, rowStarts[0], rowCount, starts);
    convertBounds(rowEnds, rowStarts[0], rowCount, ends);
    return true;
  }

  long[] getWords() {
    return words;
  }

  int[] getStarts() {
    return starts;
  }

  int[] getEnds() {
    return ends;
  }

  /** Decodes one word per row in place. The row of an empty frame is NULL. */
  LongVector decodeWords(long[] rowWords, int rowCount) {
    boolean hasNull = false;
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = starts[row] == ends[row];
      hasNull |= nulls[row];
      rowWords[row] = nulls[row] ? 0 : decodeWord(rowWords[row]);
    }
    return new LongVector(rowWords, hasNull ? nulls : null);
  }

  long decodeWord(long word) {
    return isFloatingPoint ? ValueOrder.invertNegativeMagnitude(word) : word;
  }

  private static boolean areShortAndAscending(long[] starts, long[] ends, int rowCount) {
    long signs = MAX_FRAME_LENGTH - (ends[0] - starts[0]);
    for (int row = 1; row < rowCount; row++) {
      signs |=
          (MAX_FRAME_LENGTH - (ends[row] - starts[row]))
              | (starts[row] - starts[row - 1])
              | (ends[row] - ends[row - 1]);
    }
    return signs >= 0;
  }

  private void appendWords(LongVector values, @Nullable Vector condition, int offset, int count) {
    long[] bits = values.values();
    int wordCount = wordCounts[offset];
    for (int row = 0; row < count; row++) {
      words[wordCount] = isFloatingPoint ? ValueOrder.encodeDouble(bits[row]) : bits[row];
      wordCount += !values.isNull(row) && Operand.passesFilter(condition, row) ? 1 : 0;
      wordCounts[offset + row + 1] = wordCount;
    }
  }

  private void convertBounds(long[] rowBounds, long firstRow, int rowCount, int[] wordBounds) {
    for (int row = 0; row < rowCount; row++) {
      wordBounds[row] = wordCounts[(int) (rowBounds[row] - firstRow)];
    }
  }
}
