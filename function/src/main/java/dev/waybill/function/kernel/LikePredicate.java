package dev.waybill.function.kernel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * LIKE with a constant pattern. Segments between {@code %} wildcards are searched in the bytes of
 * the whole batch at once, as a Latin-1 string, because {@link String#indexOf} uses SIMD.
 */
public final class LikePredicate extends PredicateKernel {
  /** Rows are copied together before a search if fewer than one in this many is a candidate. */
  private static final int SPARSE_RATIO = 4;

  private final LikePattern pattern;
  private final boolean isSegmented;
  private final byte[] prefix;
  private final byte[] suffix;
  private final String[] innerSegments;
  private final BytesVectorBuilder gathered = new BytesVectorBuilder();

  public LikePredicate(LikePattern pattern) {
    this.pattern = pattern;
    List<String> segments = new ArrayList<>(pattern.splitSegments());
    isSegmented = segments.size() >= 2;
    prefix = (isSegmented ? segments.removeFirst() : "").getBytes(ISO_8859_1);
    suffix = (isSegmented ? segments.removeLast() : "").getBytes(ISO_8859_1);
    segments.removeAll(List.of(""));
    innerSegments = segments.toArray(new String[0]);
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
    int base = source.getStart(sourceRows[0]);
    var text =
        new String(source.data(), base, source.getEnd(sourceRows[count - 1]) - base, ISO_8859_1);
    int nextOccurrence = -1;
    int outputCount = 0;
    for (int index = 0; index < count; index++) {
      int start = source.getStart(sourceRows[index]);
      int end = source.getEnd(sourceRows[index]);
      int searchStart = start - base + prefix.length;
      int searchEnd = end - base - suffix.length;
      if (nextOccurrence < searchStart) {
        int occurrence = text.indexOf(innerSegments[0], searchStart);
        nextOccurrence = occurrence < 0 ? Integer.MAX_VALUE : occurrence;
      }
      boolean matches =
          nextOccurrence <= searchEnd - innerSegments[0].length()
              && matchesAffixes(source.data(), start, end)
              && matchesLaterSegments(text, nextOccurrence, searchEnd);
      output[outputCount] = rows[index];
      outputCount += matches == expected ? 1 : 0;
    }
    return outputCount;
  }

  private boolean matchesAffixes(byte[] data, int start, int end) {
    return end - start >= prefix.length + suffix.length
        && Arrays.equals(prefix, 0, prefix.length, data, start, start + prefix.length)
        && Arrays.equals(suffix, 0, suffix.length, data, end - suffix.length, end);
  }

  private boolean matchesLaterSegments(String text, int firstOccurrence, int end) {
    int occurrence = firstOccurrence;
    for (int index = 1; index < innerSegments.length && occurrence >= 0; index++) {
      occurrence =
          text.indexOf(innerSegments[index], occurrence + innerSegments[index - 1].length(), end);
    }
    return occurrence >= 0;
  }
}
