package dev.waybill.cli.shell;

import org.jspecify.annotations.Nullable;

/**
 * A text format in which each row is independent of the others. Implementations are thread-safe.
 */
interface LineFormat {
  /** Returns the text before the first row. */
  default String formatHeader() {
    return "";
  }

  /** Appends one row and its line feed. An element of {@code values} is null for NULL. */
  void appendRow(@Nullable String[] values, StringBuilder text);
}
