package dev.waybill.cli.shell;

import com.google.gson.JsonPrimitive;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One JSON object per line. Values other than Booleans and finite numbers are strings. */
final class JsonFormat implements LineFormat {
  private final List<Field> fields;
  private final List<String> quotedNames;

  JsonFormat(List<Field> fields) {
    this.fields = fields;
    quotedNames = fields.stream().map(field -> quoteText(field.name())).toList();
  }

  @Override
  public void appendRow(@Nullable String[] values, StringBuilder text) {
    for (int index = 0; index < values.length; index++) {
      String value = values[index];
      text.append(index == 0 ? '{' : ',').append(quotedNames.get(index)).append(':');
      text.append(value == null ? "null" : formatValue(fields.get(index).type(), value));
    }
    text.append("}\n");
  }

  private static String formatValue(Type type, String value) {
    if (type.isNumeric() && Character.isDigit(value.charAt(value.length() - 1))) {
      // JSON requires the integer digit that a DECIMAL(p, p) lacks.
      return value.startsWith(".") || value.startsWith("-.") ? value.replace(".", "0.") : value;
    }
    return type.equals(Type.BOOLEAN) ? value : quoteText(value);
  }

  private static String quoteText(String text) {
    return new JsonPrimitive(text).toString();
  }
}
