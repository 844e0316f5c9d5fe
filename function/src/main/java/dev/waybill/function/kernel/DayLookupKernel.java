package dev.waybill.function.kernel;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/**
 * A function of the calendar day of a DATE or TIMESTAMP. A column has few distinct days, so a
 * direct-mapped cache replaces calendar arithmetic, and one loop serves every field.
 */
public final class DayLookupKernel implements Kernel {
  /** The days of 22 consecutive years do not collide. */
  private static final int MAX_SLOT_COUNT = 8192;

  private final boolean isTimestamp;
  private final ToLongFunction<LocalDate> function;
  private final ResultBuffer buffer = new ResultBuffer();

  /** Pairs of a day and its result. */
  private long[] slots = new long[0];

  /** The last argument has {@code inputType}. {@code function} must not throw. */
  public DayLookupKernel(Type inputType, ToLongFunction<LocalDate> function) {
    isTimestamp = inputType.kind() != TypeKind.DATE;
    this.function = function;
  }

  @Override
  public Vector apply(Vector[] arguments, int rowCount) {
    var input = (LongVector) arguments[arguments.length - 1];
    long[] values = input.values();
    long[] result = buffer.reserveValues(rowCount);
    long[] cache = reserveSlots(rowCount <= 1 ? 1 : MAX_SLOT_COUNT);
    for (int row = 0; row < rowCount; row++) {
      int day =
          (int) (isTimestamp ? Math.floorDiv(values[row], Interval.MICROS_PER_DAY) : values[row]);
      int slot = (2 * day) & (cache.length - 1);
      if (cache[slot] != day) {
        cache[slot] = day;
        cache[slot + 1] = function.applyAsLong(LocalDate.ofEpochDay(day));
      }
      result[row] = cache[slot + 1];
    }
    return new LongVector(result, input.nulls());
  }

  private long[] reserveSlots(int slotCount) {
    if (slots.length < 2 * slotCount) {
      slots = new long[2 * slotCount];
      Arrays.fill(slots, Long.MIN_VALUE);
    }
    return slots;
  }
}
