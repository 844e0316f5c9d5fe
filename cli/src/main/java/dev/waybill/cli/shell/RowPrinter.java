package dev.waybill.cli.shell;

import org.jspecify.annotations.Nullable;

/** Prints the rows of one result in bounded memory. */
interface RowPrinter {
  /** Prints the text of each value, which is null for NULL. The caller reuses {@code values}. */
  void printRow(@Nullable String[] values);

  default void finishResult() {}
}
