package dev.waybill.function.aggregate;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sums doubles exactly and rounds once.
 *
 * <p>A group holds the rounded running sum and the sum of its rounding errors, which together are
 * exact for about 100 significant bits. An addition that would lose a bit moves both into a
 * remainder of unlimited precision, which most groups never allocate.
 */
final class DoubleSumAccumulator extends ArrayAccumulator {
  private final EmptyFlags emptyFlags = new EmptyFlags();
  private final LongScratch sumOutput = new LongScratch();
  private final LongScratch errorOutput = new LongScratch();
  private final BytesVectorBuilder remainderOutput = new BytesVectorBuilder();
  private final ExactNumber total = new ExactNumber();

  /** The running sum of group {@code g} at index {@code 2g} and its error at {@code 2g + 1}. */
  private double[] terms = new double[0];

  private @Nullable ExactNumber[] remainders = new ExactNumber[0];
  private long remainderBytes;

  double getSum(int groupId) {
    if (findRemainder(groupId) == null) {
      return terms[2 * groupId] + terms[2 * groupId + 1];
    }
    return getExactSum(groupId, total).toDouble();
  }

  /** Returns the sum of a group if it needed no rounding, and otherwise NaN. */
  double getUnroundedSum(int groupId) {
    return terms[2 * groupId + 1] == 0 && findRemainder(groupId) == null
        ? terms[2 * groupId]
        : Double.NaN;
  }

  /** Stores the sum of a group in {@code target} and returns it. */
  ExactNumber getExactSum(int groupId, ExactNumber target) {
    target.clear();
    target.addDouble(terms[2 * groupId + 1]);
    target.addDouble(terms[2 * groupId]);
    ExactNumber remainder = findRemainder(groupId);
    if (remainder != null) {
      target.addNumber(remainder);
    }
    return target;
  }

  @Override
  public void addRows(int[] groupIds, Vector[] arguments, int rowCount) {
    long[] values = ((LongVector) arguments[0]).values();
    boolean[] nulls = arguments[0].nulls();
    if (nulls == null) {
      addValues(groupIds, values, rowCount);
    } else {
      addNullableValues(groupIds, values, nulls, rowCount);
    }
    emptyFlags.markGroups(groupIds, nulls, rowCount, getGroupCount());
  }

  @Override
  public void addRowsOfOneGroup(int[] groupIds, Vector[] arguments, int rowCount) {
    long[] values = ((LongVector) arguments[0]).values();
    boolean[] nulls = arguments[0].nulls();
    double sum = 0;
    double error = 0;
    for (int row = 0; row < rowCount; row++) {
      boolean isNull = nulls != null && nulls[row];
      double value = longBitsToDouble(values[row] * (isNull ? 0 : 1));
      double roundingError = getRoundingError(sum, value);
      if (!isSumExact(error, roundingError)) {
        addRows(groupIds, arguments, rowCount);
        return;
      }
      sum += value;
      error += roundingError;
    }
    addValue(groupIds[0], sum);
    addValue(groupIds[0], error);
    emptyFlags.markGroups(groupIds, nulls, rowCount, getGroupCount());
  }

  @Override
  public void addStates(int[] groupIds, Vector[] states, int rowCount) {
    addRows(groupIds, states, rowCount);
    long[] errors = ((LongVector) states[1]).values();
    var serialized = (StringVector) states[2];
    boolean[] nulls = states[0].nulls();
    for (int row = 0; row < rowCount; row++) {
      if (nulls != null && nulls[row]) {
        continue;
      }
      if (errors[row] != 0) {
        addValue(groupIds[row], longBitsToDouble(errors[row]));
      }
      if (serialized.getLength(row) > 0) {
        total.clear();
        total.addSerialized(
            ByteBuffer.wrap(
                serialized.data(), serialized.getStart(row), serialized.getLength(row)));
        addToRemainder(groupIds[row], total);
      }
    }
  }

  @Override
  public void mergeGroups(int[] targetIds, int[] sourceIds, int count) {
    for (int index = 0; index < count; index++) {
      int targetId = targetIds[index];
      int sourceId = sourceIds[index];
      emptyFlags.mergeFlag(targetId, sourceId);
      addValue(targetId, terms[2 * sourceId]);
      if (terms[2 * sourceId + 1] != 0) {
        addValue(targetId, terms[2 * sourceId + 1]);
      }
      ExactNumber remainder = findRemainder(sourceId);
      if (remainder != null) {
        addToRemainder(targetId, remainder);
      }
    }
  }

  @Override
  public Vector[] convertToStates(Vector[] arguments, int rowCount) {
    return new Vector[] {arguments[0], ConstantVectors.ZEROS, ConstantVectors.EMPTY_BYTES};
  }

  @Override
  public Vector[] getStates(int startGroupId, int count) {
    long[] sums = sumOutput.getArray(count);
    long[] errors = errorOutput.getArray(count);
    for (int row = 0; row < count; row++) {
      sums[row] = doubleToRawLongBits(terms[2 * (startGroupId + row)]);
      errors[row] = doubleToRawLongBits(terms[2 * (startGroupId + row) + 1]);
    }
    return new Vector[] {
      new LongVector(sums, emptyFlags.getNulls(startGroupId, count)),
      new LongVector(errors, null),
      remainderBytes == 0 ? ConstantVectors.EMPTY_BYTES : serializeRemainders(startGroupId, count)
    };
  }

  @Override
  public Vector getResults(int startGroupId, int count) {
    long[] sums = sumOutput.getArray(count);
    for (int row = 0; row < count; row++) {
      sums[row] = doubleToRawLongBits(getSum(startGroupId + row));
    }
    return new LongVector(sums, emptyFlags.getNulls(startGroupId, count));
  }

  @Override
  public void clearGroups(int startGroupId, int endGroupId) {
    emptyFlags.clearGroups(startGroupId, endGroupId);
    Arrays.fill(terms, 2 * startGroupId, 2 * endGroupId, 0);
    for (int groupId = startGroupId; remainderBytes > 0 && groupId < endGroupId; groupId++) {
      ExactNumber remainder = findRemainder(groupId);
      if (remainder != null) {
        remainderBytes -= remainder.getRetainedBytes();
        remainders[groupId] = null;
      }
    }
  }

  @Override
  public long getRetainedBytes() {
    return (Double.BYTES + 1L) * terms.length
        + (long) Integer.BYTES * remainders.length
        + remainderBytes;
  }

  @Override
  List<Type> getStateTypes() {
    return List.of(Type.DOUBLE, Type.DOUBLE, Type.VARBINARY);
  }

  @Override
  void resizeArrays(int newCapacity) {
    emptyFlags.resize(newCapacity);
    terms = Arrays.copyOf(terms, 2 * newCapacity);
  }

  private void addValues(int[] groupIds, long[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      addValue(groupIds[row], longBitsToDouble(values[row]));
    }
  }

  private void addNullableValues(int[] groupIds, long[] values, boolean[] nulls, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      addValue(groupIds[row], longBitsToDouble(values[row] * (nulls[row] ? 0 : 1)));
    }
  }

  private void addValue(int groupId, double value) {
    double sum = terms[2 * groupId];
    double error = terms[2 * groupId + 1];
    double roundingError = getRoundingError(sum, value);
    if (isSumExact(error, roundingError)) {
      terms[2 * groupId] = sum + value;
      terms[2 * groupId + 1] = error + roundingError;
    } else {
      moveToRemainder(groupId, value);
    }
  }

  /** Returns the exact error of {@code left + right} (Knuth's TwoSum), or NaN if it overflows. */
  private static double getRoundingError(double left, double right) {
    double sum = left + right;
    double roundedRight = sum - left;
    return (left - (sum - roundedRight)) + (right - roundedRight);
  }

  /** Subtracting the larger operand from the sum is always exact, so it detects any lost bit. */
  private static boolean isSumExact(double left, double right) {
    double sum = left + right;
    return (sum - left) - right == 0 && sum - right == left;
  }

  private void moveToRemainder(int groupId, double value) {
    total.clear();
    total.addDouble(terms[2 * groupId + 1]);
    total.addDouble(terms[2 * groupId]);
    total.addDouble(value);
    addToRemainder(groupId, total);
    terms[2 * groupId] = 0;
    terms[2 * groupId + 1] = 0;
  }

  private void addToRemainder(int groupId, ExactNumber addend) {
    ExactNumber remainder = findRemainder(groupId);
    if (remainder == null) {
      if (groupId >= remainders.length) {
        remainders = Arrays.copyOf(remainders, terms.length / 2);
      }
      remainder = new ExactNumber();
      remainders[groupId] = remainder;
    } else {
      remainderBytes -= remainder.getRetainedBytes();
    }
    remainder.addNumber(addend);
    remainderBytes += remainder.getRetainedBytes();
  }

  private @Nullable ExactNumber findRemainder(int groupId) {
    return groupId < remainders.length ? remainders[groupId] : null;
  }

  private Vector serializeRemainders(int startGroupId, int count) {
    remainderOutput.reset();
    for (int groupId = startGroupId; groupId < startGroupId + count; groupId++) {
      ExactNumber remainder = findRemainder(groupId);
      byte[] bytes = ConstantVectors.EMPTY_BYTES.data();
      if (remainder != null) {
        // Serialization can grow the digit array, which would invalidate remainderBytes.
        total.clear();
        total.addNumber(remainder);
        bytes = total.toBytes();
      }
      remainderOutput.appendBytes(bytes, 0, bytes.length);
    }
    return remainderOutput.build();
  }
}
