package dev.waybill.function.spark.library;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import dev.waybill.function.kernel.Row;
import java.io.IOException;
import java.io.StringWriter;
import org.jspecify.annotations.Nullable;

/** The JSON syntax of Spark, which also has single quotes. */
final class JsonText {
  /** The syntax of {@code from_json}. */
  static final JsonFactory TYPED_FACTORY = createFactory(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);

  private static final JsonFactory FACTORY =
      createFactory(JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS);

  /** Reads the value that starts at the parser's current token. */
  interface ValueReader {
    @Nullable Object readValue(JsonParser parser) throws IOException;
  }

  /** Writes one value. */
  interface ValueWriter {
    void writeValue(JsonGenerator generator) throws IOException;
  }

  private JsonText() {}

  /** Applies {@code reader} to the first argument. Returns null if that is malformed. */
  static @Nullable Object readArgument(Row row, ValueReader reader) {
    try (JsonParser parser =
        FACTORY.createParser(row.getData(0), row.getStart(0), row.getLength(0))) {
      return parser.nextToken() == null ? null : reader.readValue(parser);
    } catch (IOException _) {
      return null;
    }
  }

  /** Returns the content of the current value if it is a string, and otherwise its JSON text. */
  static String readUnquoted(JsonParser parser) throws IOException {
    return parser.hasToken(JsonToken.VALUE_STRING)
        ? parser.getText()
        : escapeSurrogates(copyValue(parser));
  }

  /**
   * Spark copies a value through Jackson's generator of UTF-8, which escapes the characters above
   * U+FFFF.
   */
  private static String escapeSurrogates(String json) {
    if (json.codePointCount(0, json.length()) == json.length()) {
      return json;
    }
    var text = new StringBuilder();
    json.chars()
        .forEach(unit ->
            text.append(
                Character.isSurrogate((char) unit)
                    ? "\\u%04X".formatted(unit)
                    : Character.toString(unit)));
    return text.toString();
  }

  static String copyValue(JsonParser parser) throws IOException {
    return writeText(generator -> generator.copyCurrentStructure(parser));
  }

  static String writeText(ValueWriter writer) throws IOException {
    var text = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(text)) {
      writer.writeValue(generator);
    }
    return text.toString();
  }

  private static JsonFactory createFactory(JsonReadFeature feature) {
    return JsonFactory.builder()
        .disable(JsonFactory.Feature.CHARSET_DETECTION)
        .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
        .enable(JsonReadFeature.ALLOW_SINGLE_QUOTES, feature)
        .build();
  }
}
