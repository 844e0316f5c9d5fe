package dev.waybill.function.kernel;

import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import java.util.ArrayList;
import java.util.List;

/**
 * LIKE with a constant pattern. Segments between {@code %} wildcards are searched in the bytes of
 * the whole batch at once, so a row without the first segment costs no search of its own.
 */
public final class LikePredicate extends PredicateKernel {
  /** Rows are copied together before a search if fewer than one in this many is a candidate. */
  private static final int SPARSE_RATIO = 4;

  private final LikePattern pattern;
  private final boolean isSegmented;
  private final byte[] prefix;
  private final byte[] suffix;
  private final byte[][] innerSegments;
  private final BytesVectorBuilder gathered = new BytesVectorBuilder();

  public LikePredicate(LikePattern pattern) {
    this.pattern = pattern;
    List<byte[]> segments = new ArrayList<>(pattern.splitSegments());
    isSegmented = segments.size() >= 2;
    prefix = isSegmented ? segments.removeFirst() : new byte[0];
    suffix = isSegmented ? segments.removeLast() : new byte[0];
    segments.removeIf(segment -> segment.length == 0);
    innerSegments = segments.toArray(new byte[0][]);
  }

  @Override
  public int selectRows(Vector[] arguments, boolean expected, int[] rows, int count, int[] output) {
    var strings = (StringVector) arguments[0];
    if (!isSegmented || innerSegments.length == 0) {
      return selectByRow(strings, expected, rows, count, output);
    }
    if (strings instanceof BytesVector bytes
        && (rows[count - 1] - rows[0]) / SPARSE_RATIO < count) {
      return selectBySearch(bytes, rows, expected, rows, count, output);
    }
    gathered.reset();
    gathered.appendSelected(strings, rows, 0, count);
    return selectBySearch(
        gathered.build(), RowIndexes.getIdentity(count), expected, rows, count, output);
  }

  private int selectByRow(
      StringVector strings, boolean expected, int[] rows, int count, int[] output) {
    byte[] data = strings.data();
    int outputCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      int start = strings.getStart(row);
      int end = strings.getEnd(row);
      boolean matches =
          isSegmented ? matchesAffixes(data, start, end) : pattern.matches(data, start, end);
      output[outputCount] = row;
      outputCount += matches == expected ? 1 : 0;
    }
    return outputCount;
  }

  /** The value of {@code rows[index]} is row {@code sourceRows[index]} of {@code source}. */
  private int selectBySearch(
      BytesVector source, int[] sourceRows, boolean expected, int[] rows, int count, int[] output) {
    byte[] data = source.data();
    int batchEnd = source.getEnd(sourceRows[count - 1]);
    int nextOccurrence = -1;
    int outputCount = 0;
    for (int index = 0; index < count; index++) {
      int start = source.getStart(sourceRows[index]);
      int end = source.getEnd(sourceRows[index]);
      int searchStart = start + prefix.length;
      int searchEnd = end - suffix.length;
      if (nextOccurrence < searchStart) {
        int occurrence = Utf8.findBytes(data, searchStart, batchEnd, innerSegments[0]);
        nextOccurrence = occurrence < 0 ? Integer.MAX_VALUE : occurrence;
      }
      boolean matches =
          nextOccurrence <= searchEnd - innerSegments[0].length
              && matchesAffixes(data, start, end)
              && matchesLaterSegments(data, nextOccurrence, searchEnd);
      output[outputCount] = rows[index];
      outputCount += matches == expected ? 1 : 0;
    }
    return outputCount;
  }

  private boolean matchesAffixes(byte[] data, int start, int end) {
    return end - start >= prefix.length + suffix.length
        && Utf8.matchesAt(data, start, prefix)
        && Utf8.matchesAt(data, end - suffix.length, suffix);
  }

  private boolean matchesLaterSegments(byte[] data, int firstOccurrence, int end) {
    int occurrence = firstOccurrence;
    for (int index = 1; index < innerSegments.length && occurrence >= 0; index++) {
      occurrence =
          Utf8.findBytes(
              data, occurrence + innerSegments[index - 1].length, end, innerSegments[index]);
    }
    return occurrence >= 0;
  }
}
