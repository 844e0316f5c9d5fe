package dev.waybill.cli.support;

import java.io.Console;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Formats text for a terminal. */
public final class Terminals {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  private Terminals() {}

  /** Returns whether standard input and standard output are a terminal. */
  public static boolean isInteractive() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }

  /** Makes control characters visible, so that data cannot send commands to the terminal. */
  public static String escapeControlCharacters(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match ->
            Matcher.quoteReplacement(
                switch (match.group()) {
                  case "\n" -> "\\n";
                  case "\t" -> "\\t";
                  default -> "\\x%02x".formatted((int) match.group().charAt(0));
                }));
  }

  /** Formats an estimate with fewer digits than a measurement. */
  public static String formatEstimate(Duration duration) {
    return duration.toMinutes() < 2
        ? "about %d s".formatted(Math.ceilDiv(duration.toMillis(), 1000))
        : "about %d min".formatted(duration.plusSeconds(30).toMinutes());
  }

  public static String formatDuration(Duration duration) {
    return String.format(Locale.ROOT, "%.2f s", duration.toMillis() / 1000.0);
  }
}
