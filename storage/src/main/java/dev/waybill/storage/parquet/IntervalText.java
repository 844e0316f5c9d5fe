package dev.waybill.storage.parquet;

import dev.waybill.common.type.Interval;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The lossless form of an INTERVAL column: a string column with a reserved field id. Parquet's own
 * INTERVAL type has neither negative values nor microseconds.
 */
public final class IntervalText {
  /** The ASCII bytes "WBI" and the version of this form. */
  public static final int FIELD_ID = 0x57424901;

  private static final Pattern SYNTAX =
      Pattern.compile("(-?\\d+) months (-?\\d+) days (-?\\d+) microseconds");

  private IntervalText() {}

  /** Returns text that PostgreSQL and DuckDB cast to {@code interval}. */
  public static String formatInterval(Interval interval) {
    return interval.months()
        + " months "
        + interval.days()
        + " days "
        + interval.micros()
        + " microseconds";
  }

  public static Interval parseInterval(String text) {
    Matcher fields = SYNTAX.matcher(text);
    if (!fields.matches()) {
      throw new IllegalArgumentException("an INTERVAL value does not match " + SYNTAX);
    }
    return new Interval(
        Integer.parseInt(fields.group(1)),
        Integer.parseInt(fields.group(2)),
        Long.parseLong(fields.group(3)));
  }
}
