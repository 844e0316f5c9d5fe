package dev.waybill.storage.delta;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waybill.common.type.FieldPaths;
import dev.waybill.common.type.Type;
import dev.waybill.storage.lake.MappedColumn;
import dev.waybill.storage.lake.TruncatedText;
import dev.waybill.storage.table.ColumnBounds;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/**
 * Converts the statistics of a file to bounds, and widens them by what writers may have rounded.
 */
final class DeltaBounds {
  /** Some writers convert a decimal to a double. */
  private static final int MAX_EXACT_DECIMAL_DIGITS = 15;

  /** Statistics have only milliseconds. */
  private static final Duration TIME_RESOLUTION = Duration.ofMillis(1);

  private DeltaBounds() {}

  static ColumnBounds readBounds(JsonNode statistics, MappedColumn column) {
    JsonNode nullCount = findStatistic(statistics.path("nullCount"), column);
    Object minimum =
        parseBound(findStatistic(statistics.path("minValues"), column), column.type(), -1);
    Object maximum =
        parseBound(findStatistic(statistics.path("maxValues"), column), column.type(), 1);
    if (minimum == null || maximum == null) {
      return nullCount.isIntegralNumber() && nullCount.equals(statistics.path("numRecords"))
          ? ColumnBounds.ONLY_NULLS
          : ColumnBounds.UNKNOWN;
    }
    return ColumnBounds.ofRange(
        minimum,
        maximum,
        nullCount.asLong(1) != 0 || FieldPaths.isPath(column.name()),
        column.type().isFloatingPoint());
  }

  /**
   * Returns a value that is not less, or for a negative {@code sign} not greater, than the true
   * one.
   */
  private static @Nullable Object parseBound(JsonNode node, Type type, int sign) {
    if (!node.isValueNode() || node.isNull() || type.equals(Type.VARBINARY)) {
      return null;
    }
    try {
      return switch (DeltaTypes.parseValue(type, node.asText())) {
        case String text -> sign < 0 ? text.getBytes(UTF_8) : TruncatedText.extendPrefix(text);
        // A DOUBLE column may have been a REAL column when the file was written.
        case Double number ->
            number.isNaN()
                ? null
                : (Object)
                    (double) Math.nextAfter(number.floatValue(), sign * Double.POSITIVE_INFINITY);
        case BigDecimal number -> number.precision() <= MAX_EXACT_DECIMAL_DIGITS ? number : null;
        case Instant time -> time.plus(TIME_RESOLUTION.multipliedBy(sign));
        case LocalDateTime time -> time.plus(TIME_RESOLUTION.multipliedBy(sign));
        case Object exact -> exact;
      };
    } catch (NumberFormatException | DateTimeException _) {
      return null;
    }
  }

  private static JsonNode findStatistic(JsonNode statistics, MappedColumn column) {
    JsonNode node = statistics;
    for (String name : FieldPaths.splitPath(column.getStoredName())) {
      node = node.path(name);
    }
    return node;
  }
}
