package dev.waybill.storage.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import dev.waybill.common.type.Type;
import dev.waybill.storage.lake.TruncatedText;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;

/**
 * Widens the bounds of a manifest that may be rounded. Converters such as UniForm copy Delta Lake's
 * statistics, which have milliseconds, prefixes of strings, and decimals that passed through a
 * double. A manifest does not record its origin, so only the value of a bound decides.
 */
final class RoundedBounds {
  private static final int NANOS_PER_MILLISECOND = 1_000_000;

  /** Delta Lake keeps 32 characters by default, and Iceberg 16. */
  private static final int MIN_PREFIX_BYTES = 16;

  private static final LocalDateTime LATEST_NANOSECOND =
      LocalDate.EPOCH.atStartOfDay().plusNanos(Long.MAX_VALUE);

  private RoundedBounds() {}

  static Object widenMinimum(Object minimum) {
    return minimum instanceof BigDecimal number ? number.subtract(getError(number)) : minimum;
  }

  static Object widenMaximum(Object maximum, Type type) {
    long discardedNanos = NANOS_PER_MILLISECOND - (type.equals(Type.TIMESTAMP_NS) ? 1 : 1000);
    return switch (maximum) {
      case Instant time when time.getNano() % NANOS_PER_MILLISECOND == 0 ->
          time.plusNanos(discardedNanos);
      case LocalDateTime time when time.getNano() % NANOS_PER_MILLISECOND == 0 ->
          type.equals(Type.TIMESTAMP_NS)
              ? Comparators.min(time.plusNanos(discardedNanos), LATEST_NANOSECOND)
              : time.plusNanos(discardedNanos);
      case BigDecimal number -> number.add(getError(number));
      case byte[] bytes when type.equals(Type.VARCHAR) -> {
        String text = new String(bytes, UTF_8);
        yield bytes.length >= MIN_PREFIX_BYTES || TruncatedText.hasMark(text)
            ? TruncatedText.extendPrefix(text)
            : bytes;
      }
      default -> maximum;
    };
  }

  /** Returns a limit of the error of a conversion to a double and back. It is 0 up to 15 digits. */
  private static BigDecimal getError(BigDecimal number) {
    return number.abs().movePointLeft(15).setScale(number.scale(), RoundingMode.DOWN);
  }
}
