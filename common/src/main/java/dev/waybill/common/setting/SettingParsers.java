package dev.waybill.common.setting;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the values of settings and options. Invalid text throws IllegalArgumentException. */
public final class SettingParsers {
  private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?)\\s*([a-z]*)");
  private static final Map<String, Long> MILLIS_PER_UNIT =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES_PER_UNIT =
      Map.of("", 1L, "k", 1L << 10, "m", 1L << 20, "g", 1L << 30, "t", 1L << 40);

  private SettingParsers() {}

  public static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw createError(text, "true or false");
    };
  }

  public static int parseInteger(String text, int minimum, int maximum) {
    if (text.matches("-?\\d{1,18}")) {
      long value = Long.parseLong(text);
      if (value >= minimum && value <= maximum) {
        return (int) value;
      }
    }
    throw createError(text, "an integer from " + minimum + " to " + maximum);
  }

  public static Duration parseDuration(String text) {
    return Duration.ofMillis(
        parseQuantity(text, MILLIS_PER_UNIT, "a duration such as 500ms, 30s, 10m, 2h or 7d"));
  }

  public static long parseByteSize(String text) {
    return parseQuantity(
        text.replaceFirst("(?i)i?b$", ""), BYTES_PER_UNIT, "a size such as 512m or 4g");
  }

  private static long parseQuantity(String text, Map<String, Long> units, String expected) {
    Matcher matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
    Long multiplier = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (multiplier == null) {
      throw createError(text, expected);
    }
    return (long) (Double.parseDouble(matcher.group(1)) * multiplier);
  }

  private static IllegalArgumentException createError(String text, String expected) {
    return new IllegalArgumentException("expected %s, but found '%s'".formatted(expected, text));
  }
}
