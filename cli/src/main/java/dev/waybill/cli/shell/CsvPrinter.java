package dev.waybill.cli.shell;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.PhysicalType;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints a header and comma-separated rows. */
final class CsvPrinter implements RowPrinter {
  private static final String FORMULA_PREFIXES = "=+-@\t\r";

  private final List<Field> fields;
  private final PrintWriter output;
  private final boolean escapesFormulas;
  private final StringBuilder line = new StringBuilder();

  CsvPrinter(List<Field> fields, PrintWriter output, boolean escapesFormulas) {
    this.fields = fields;
    this.output = output;
    this.escapesFormulas = escapesFormulas;
    output.println(
        fields.stream().map(field -> formatText(field.name())).collect(Collectors.joining(",")));
  }

  @Override
  public void printRow(@Nullable String[] values) {
    line.setLength(0);
    for (int index = 0; index < values.length; index++) {
      String value = values[index];
      if (value != null) {
        line.append(
            fields.get(index).type().getPhysicalType() == PhysicalType.BYTES
                ? formatText(value)
                : value);
      }
      line.append(index == values.length - 1 ? '\n' : ',');
    }
    output.append(line);
  }

  private String formatText(String value) {
    String text =
        escapesFormulas && !value.isEmpty() && FORMULA_PREFIXES.indexOf(value.charAt(0)) >= 0
            ? "'" + value
            : value;
    boolean requiresQuotes =
        text.isEmpty()
            || text.contains(",")
            || text.contains("\"")
            || text.contains("\n")
            || text.contains("\r");
    return requiresQuotes ? '"' + text.replace("\"", "\"\"") + '"' : text;
  }
}
