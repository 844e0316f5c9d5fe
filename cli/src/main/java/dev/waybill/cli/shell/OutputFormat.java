package dev.waybill.cli.shell;

import dev.waybill.common.type.Field;
import java.io.PrintWriter;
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

  RowPrinter createPrinter(List<Field> fields, PrintWriter output) {
    return switch (this) {
      case TABLE -> new TablePrinter(fields, output);
      case CSV, SPREADSHEET -> new CsvPrinter(fields, output, this == SPREADSHEET);
      case JSON -> new JsonPrinter(fields, output);
    };
  }
}
