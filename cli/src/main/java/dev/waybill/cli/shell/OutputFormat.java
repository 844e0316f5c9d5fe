package dev.waybill.cli.shell;

import dev.waybill.common.type.Field;
import java.io.PrintStream;
import java.util.List;

/** How {@code waybill sql} prints rows. */
enum OutputFormat {
  TABLE,
  /** RFC 4180 with exact values. NULL is an empty field and the empty string is quoted. */
  CSV,
  /** CSV in which an apostrophe precedes text that a spreadsheet would evaluate as a formula. */
  SPREADSHEET,
  /** One object per line. */
  JSON;

  ResultPrinter createPrinter(List<Field> fields, PrintStream output) {
    return switch (this) {
      case TABLE -> new TablePrinter(fields, output);
      case CSV, SPREADSHEET ->
          new ParallelLinePrinter(fields, new CsvFormat(fields, this == SPREADSHEET), output);
      case JSON -> new ParallelLinePrinter(fields, new JsonFormat(fields), output);
    };
  }
}
