package dev.waybill.cli.shell;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.PhysicalType;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A header and comma-separated rows. */
record CsvFormat(List<Field> fields, boolean escapesFormulas) implements LineFormat {
  private static final String FORMULA_PREFIXES = "=+-@\t\r";

  @Override
  public String formatHeader() {
    return fields.stream()
        .map(field -> formatText(field.name()))
        .collect(Collectors.joining(",", "", "\n"));
  }

  @Override
  public void appendRow(@Nullable String[] values, StringBuilder text) {
    for (int index = 0; index < values.length; index++) {
      String value = values[index];
      if (value != null) {
        text.append(
            fields.get(index).type().getPhysicalType() == PhysicalType.BYTES
                ? formatText(value)
                : value);
      }
      text.append(index == values.length - 1 ? '\n' : ',');
    }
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
