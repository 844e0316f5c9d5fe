package dev.waybill.storage.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.storage.parquet.ParquetFooter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Interprets the {@code key=value} directory names in the path of a file. */
public final class HivePartitions {
  /** DuckDB up to 1.4 writes NULL as this text, which other writers use for the string. */
  private static final String DUCKDB_NULL_TEXT = "NULL";

  /** Beside numbers or times, these texts can only mean a missing value. */
  public static final Set<String> MISSING_VALUE_TEXTS =
      Set.of(DUCKDB_NULL_TEXT, "null", "None", "NaT", "<NA>", "");

  public static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";
  private static final DateTimeFormatter TEMPORAL_FORMAT =
      new DateTimeFormatterBuilder()
          .appendValue(ChronoField.YEAR, 4)
          .appendPattern("-M-d")
          .optionalStart()
          .appendLiteral('T')
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[XXX][X]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);
  private static final Pattern DUCKDB_FILE_NAME = Pattern.compile("/data_[0-9]+\\.parquet$");

  /** Excludes a negative offset, because {@code T09-05} can also mean 09:05. */
  private static final Pattern HOUR_WITHOUT_MINUTES = Pattern.compile("T[0-9]{2}(?=Z?$|\\+)");

  private static final Pattern UNPADDED_HOUR = Pattern.compile("T(?=[0-9](?![0-9]))");
  private static final Pattern RESERVED_CHARACTER =
      Pattern.compile("[\\x00-\\x1F\\x7F\"#%'*/:=?\\\\{\\[\\]^]");
  private static final Pattern ESCAPE_SEQUENCES = Pattern.compile("(?:%\\p{XDigit}{2})++");

  private HivePartitions() {}

  /**
   * Returns the decoded keys and values in a file's path below its table, in order. Empty is NULL.
   */
  public static Map<String, Optional<String>> parsePath(
      String relativePath, @Nullable ParquetFooter footer) {
    Map<String, Optional<String>> values = new LinkedHashMap<>();
    for (String segment :
        relativePath.substring(0, relativePath.lastIndexOf('/') + 1).split("/", -1)) {
      int separatorIndex = segment.indexOf('=');
      if (separatorIndex > 0) {
        String text = segment.substring(separatorIndex + 1);
        boolean isNull =
            text.equals(NULL_VALUE)
                || (text.equals(DUCKDB_NULL_TEXT)
                    && footer != null
                    && isFromDuckDb(relativePath, footer));
        values.put(
            decodeText(segment.substring(0, separatorIndex)),
            isNull ? Optional.empty() : Optional.of(decodeText(text)));
      }
    }
    return values;
  }

  /** Returns the boxed value of a text in a partition column of {@code type}. */
  public static @Nullable Object parseValue(Optional<String> optionalText, Type type) {
    String text = optionalText.orElse(null);
    if (text == null || type.equals(Type.VARCHAR)) {
      return text;
    } else if (text.startsWith(ExactText.PREFIX)) {
      return ExactText.parseValue(type, text);
    } else if (MISSING_VALUE_TEXTS.contains(text)) {
      return null;
    } else if (type.isInteger()) {
      return Long.parseLong(text);
    } else if (type.isDecimal()) {
      return new BigDecimal(text).setScale(type.scale(), RoundingMode.UNNECESSARY);
    } else if (type.isFloatingPoint()) {
      return Objects.requireNonNullElseGet(parseNonFiniteValue(text), () -> Double.valueOf(text));
    } else if (type.equals(Type.DATE)) {
      // The formatter would take half of the time of selecting files.
      int yearEnd = text.indexOf('-');
      int monthEnd = text.lastIndexOf('-');
      return LocalDate.of(
          Integer.parseInt(text, 0, yearEnd, 10),
          Integer.parseInt(text, yearEnd + 1, monthEnd, 10),
          Integer.parseInt(text, monthEnd + 1, text.length(), 10));
    }
    TemporalAccessor value = Objects.requireNonNull(parseTemporalValue(text));
    LocalDateTime timestamp =
        LocalDate.from(value)
            .atTime(
                Objects.requireNonNullElse(
                    value.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT));
    if (type.equals(Type.TIMESTAMPTZ)) {
      return timestamp.toInstant(
          Objects.requireNonNullElse(value.query(TemporalQueries.offset()), ZoneOffset.UTC));
    }
    return timestamp;
  }

  private static boolean isFromDuckDb(String path, ParquetFooter footer) {
    return Objects.requireNonNullElse(footer.metadata().getCreated_by(), "").startsWith("DuckDB")
        || DUCKDB_FILE_NAME.matcher(path).find();
  }

  /** Returns the NaN or infinity that {@code text} spells, or null. */
  public static @Nullable Double parseNonFiniteValue(String text) {
    return switch (text) {
      case "nan", "NaN" -> Double.NaN;
      case "inf", "Infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-Infinity" -> Double.NEGATIVE_INFINITY;
      default -> null;
    };
  }

  /** Returns the date, optional time and optional offset in {@code text}, or null. */
  public static @Nullable TemporalAccessor parseTemporalValue(String text) {
    String isoText = UNPADDED_HOUR.matcher(text.replace(' ', 'T')).replaceFirst("T0");
    try {
      TemporalAccessor value =
          TEMPORAL_FORMAT.parse(HOUR_WITHOUT_MINUTES.matcher(isoText).replaceFirst("$0:00"));
      return value.get(ChronoField.YEAR) > 0 ? value : null;
    } catch (DateTimeParseException _) {
      return null;
    }
  }

  /**
   * Decodes percent escapes. A plus sign, and a percent sign that starts no escape, are literal.
   */
  /** Returns the directory of one partition value, with the escapes of Hive and Spark. */
  public static String formatSegment(String key, Optional<String> value) {
    return encodeText(key) + "=" + value.map(HivePartitions::encodeText).orElse(NULL_VALUE);
  }

  private static String encodeText(String text) {
    return RESERVED_CHARACTER
        .matcher(text)
        .replaceAll(match -> "%%%02X".formatted((int) match.group().charAt(0)));
  }

  private static String decodeText(String text) {
    return ESCAPE_SEQUENCES
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(decodeEscapes(match.group(), text)));
  }

  private static String decodeEscapes(String escapes, String text) {
    byte[] bytes = HexFormat.of().withPrefix("%").parseHex(escapes);
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException exception) {
      throw new WaybillException(
          ErrorCode.UNSUPPORTED_FEATURE,
          "The percent escapes %s in the partition directory name \"%s\" are not UTF-8; rename the directory"
              .formatted(escapes, text),
          exception);
    }
  }
}
