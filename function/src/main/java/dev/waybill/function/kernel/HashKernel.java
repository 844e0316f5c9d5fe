package dev.waybill.function.kernel;

import dev.waybill.common.math.Hashes;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.plan.expression.Call;
import java.util.Arrays;

/** The SQL function {@code hash}. Equal values of one type have equal, non-negative hashes. */
public final class HashKernel implements Kernel {
  private static final long NULL_WORD = 0x6a09_e667_f3bc_c908L;
  private static final long MULTIPLIER = 0xd6e8_feb8_6659_fd93L;

  private final Call call;
  private final ResultBuffer buffer = new ResultBuffer();

  public HashKernel(Call call) {
    this.call = call;
  }

  @Override
  public Vector apply(Vector[] arguments, int rowCount) {
    long[] hashes = buffer.reserveValues(rowCount);
    Arrays.fill(hashes, 0, rowCount, 1);
    for (int index = 0; index < arguments.length; index++) {
      Type type = call.arguments().get(index).type();
      for (int row = 0; row < rowCount; row++) {
        long word =
            arguments[index].isNull(row) ? NULL_WORD : reduceToWord(type, arguments[index], row);
        hashes[row] = mixWords(hashes[row], word) >>> 1;
      }
    }
    return new LongVector(hashes, null);
  }

  private static long reduceToWord(Type type, Vector vector, int row) {
    if (vector instanceof StringVector strings) {
      return Hashes.hashBytes(strings.data(), strings.getStart(row), strings.getLength(row));
    }
    long low = Words.getLow(vector)[row];
    if (vector instanceof LongVector) {
      return OrderKeys.getKey(type, low);
    }
    long high = Words.getHigh(vector, row);
    return type.isDecimal()
        ? mixWords(high, low)
        : mixWords(Interval.getNormalizedDays(high, low), Interval.getNormalizedMicros(low));
  }

  private static long mixWords(long first, long second) {
    long mixed = first * MULTIPLIER + second;
    mixed = (mixed ^ (mixed >>> 32)) * MULTIPLIER;
    mixed = (mixed ^ (mixed >>> 32)) * MULTIPLIER;
    return mixed ^ (mixed >>> 32);
  }
}
