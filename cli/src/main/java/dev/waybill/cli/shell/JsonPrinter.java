package dev.waybill.cli.shell;

import com.google.gson.Strictness;
import com.google.gson.stream.JsonWriter;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints one JSON object per line. Values other than Booleans and finite numbers are strings. */
final class JsonPrinter implements RowPrinter {
  private final List<Field> fields;
  private final PrintWriter output;
  private final JsonWriter json;

  JsonPrinter(List<Field> fields, PrintWriter output) {
    this.fields = fields;
    this.output = output;
    json = new JsonWriter(output);
    // Permits several top-level values.
    json.setStrictness(Strictness.LENIENT);
  }

  @Override
  public void printRow(@Nullable String[] values) {
    try {
      json.beginObject();
      for (int index = 0; index < values.length; index++) {
        String value = values[index];
        Type type = fields.get(index).type();
        json.name(fields.get(index).name());
        if (value != null
            && (type.equals(Type.BOOLEAN)
                || (type.isNumeric() && Character.isDigit(value.charAt(value.length() - 1))))) {
          json.jsonValue(value.replaceFirst("^(-?)\\.", "$10."));
        } else {
          json.value(value);
        }
      }
      json.endObject();
      output.println();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
