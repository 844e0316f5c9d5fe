package dev.waybill.testing.spark;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes types and values as Spark's golden files have them. */
record GoldenFormat(ZoneId timeZone, boolean usesHexadecimal) {
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder()
          .appendPattern("HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .toFormatter(Locale.ROOT);

  static String formatType(Type type) {
    return switch (type.kind()) {
      case BOOLEAN, TINYINT, SMALLINT, BIGINT, DOUBLE, DATE, INTERVAL, TIMESTAMP_NS ->
          type.toString().toLowerCase(Locale.ROOT);
      case INTEGER -> type.equals(Type.INTEGER) ? "int" : "void";
      case REAL -> "float";
      case DECIMAL -> "decimal(%d,%d)".formatted(type.precision(), type.scale());
      case VARCHAR -> "string";
      case VARBINARY -> "binary";
      case TIME -> "time(6)";
      case TIMESTAMP -> "timestamp_ntz";
      case TIMESTAMPTZ -> "timestamp";
      case LIST, MAP ->
          type.getChildTypes().stream()
              .map(GoldenFormat::formatType)
              .collect(Collectors.joining(",", type instanceof ListType ? "array<" : "map<", ">"));
      case STRUCT ->
          ((StructType) type)
              .fields().stream()
                  .map(field -> field.name() + ":" + formatType(field.type()))
                  .collect(Collectors.joining(",", "struct<", ">"));
    };
  }

  /** {@code sparkType} is the expected type of the column, and selects the form of an interval. */
  String formatValue(Type type, Object value, String sparkType, boolean isNested) {
    return switch (value) {
      case null -> isNested ? "null" : "NULL";
      case String text -> isNested ? '"' + text + '"' : text;
      case byte[] bytes ->
          usesHexadecimal
              ? HexFormat.of().withUpperCase().formatHex(bytes)
              : new String(bytes, StandardCharsets.UTF_8);
      case Double number when type.equals(Type.REAL) -> Float.toString(number.floatValue());
      case BigDecimal number -> number.toPlainString();
      case LocalTime time -> TIME.format(time);
      case LocalDateTime time -> time.toLocalDate() + " " + TIME.format(time);
      case Instant time ->
          formatValue(type, LocalDateTime.ofInstant(time, timeZone), sparkType, isNested);
      case Interval interval -> formatInterval(interval, sparkType);
      case List<?> elements -> formatElements(type, elements, sparkType);
      default -> value.toString();
    };
  }

  private String formatElements(Type type, List<?> elements, String sparkType) {
    BiFunction<Integer, Object, String> formatter =
        (index, value) -> formatValue(type.getChildTypes().get(index), value, sparkType, true);
    if (type instanceof StructType struct) {
      return IntStream.range(0, elements.size())
          .mapToObj(index ->
              "\"%s\":%s"
                  .formatted(
                      struct.fields().get(index).name(),
                      formatter.apply(index, elements.get(index))))
          .collect(Collectors.joining(",", "{", "}"));
    } else if (type instanceof MapType) {
      return elements.stream()
          .map(entry -> (List<?>) entry)
          .map(entry -> formatter.apply(0, entry.get(0)) + ":" + formatter.apply(1, entry.get(1)))
          .sorted()
          .collect(Collectors.joining(",", "{", "}"));
    }
    return elements.stream()
        .map(element -> formatter.apply(0, element))
        .collect(Collectors.joining(",", "[", "]"));
  }

  private static String formatInterval(Interval interval, String sparkType) {
    long months = interval.months();
    Duration time = Duration.of(interval.micros(), ChronoUnit.MICROS);
    Duration duration = time.plusDays(interval.days());
    if (sparkType.matches(".*interval (year|month).*") && duration.isZero()) {
      return "%s%d-%d"
          .formatted(months < 0 ? "-" : "", Math.abs(months) / 12, Math.abs(months) % 12);
    } else if (sparkType.matches(".*interval (day|hour|minute|second).*") && months == 0) {
      Duration size = duration.abs();
      return "%s%d %02d:%02d:%02d.%09d"
          .formatted(
              duration.isNegative() ? "-" : "",
              size.toDays(),
              size.toHoursPart(),
              size.toMinutesPart(),
              size.toSecondsPart(),
              size.toNanosPart());
    }
    long minutes = interval.micros() / 60_000_000;
    String seconds =
        BigDecimal.valueOf(interval.micros() % 60_000_000, 6).stripTrailingZeros().toPlainString();
    String text =
        Stream.of(
                months / 12 + " years",
                months % 12 + " months",
                interval.days() + " days",
                minutes / 60 + " hours",
                minutes % 60 + " minutes",
                seconds + " seconds")
            .filter(part -> !part.startsWith("0 "))
            .collect(Collectors.joining(" "));
    return text.isEmpty() ? "0 seconds" : text;
  }
}
