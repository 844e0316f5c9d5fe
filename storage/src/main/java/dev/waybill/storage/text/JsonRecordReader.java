package dev.waybill.storage.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.google.common.base.Utf8;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.VectorBuilder;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads JSON Lines: one object per line, whose members are the columns. */
final class JsonRecordReader implements RecordReader {
  /** Python writes NaN and Infinity. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .build();

  /** Deeper values stay JSON. */
  private static final int MAX_TYPED_DEPTH = 16;

  private static final int MEMBERS_PER_LIMIT_CHECK = 1024;

  private static final int NUMBER_FORMATS =
      ValueFormat.createMask(
          ValueFormat.INTEGER, ValueFormat.LARGE_INTEGER, ValueFormat.NUMBER, ValueFormat.JSON);
  private static final int STRING_FORMATS =
      ValueFormat.createMask(
          ValueFormat.DATE,
          ValueFormat.TIME,
          ValueFormat.TIMESTAMP,
          ValueFormat.TIMESTAMPTZ,
          ValueFormat.TEXT,
          ValueFormat.JSON);

  private final JsonParser parser;
  private final int stringFormats;
  private final List<TextColumn> columns;
  private final List<ScannedField> fields;
  private final int[] columnIndexes;

  /** The index of each member name that was seen among the children of a column, or -1. */
  private final IdentityHashMap<List<TextColumn>, Map<String, Integer>> memberIndexes =
      new IdentityHashMap<>();

  private long lineNumber;
  private long addedMemberCount;

  JsonRecordReader(InputStream input, List<ScannedField> fields, boolean infersTimes)
      throws IOException {
    stringFormats =
        infersTimes ? STRING_FORMATS : ValueFormat.createMask(ValueFormat.TEXT, ValueFormat.JSON);
    parser = FACTORY.createParser(input);
    this.fields = fields;
    columns = fields.stream().map(ScannedField::column).distinct().toList();
    columnIndexes = fields.stream().map(ScannedField::column).mapToInt(columns::indexOf).toArray();
  }

  @Override
  public boolean profileRecord(ColumnProfile rows) throws IOException {
    parser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
    lineNumber = 0;
    try {
      if (parser.nextToken() == null) {
        return false;
      }
      lineNumber = parser.currentTokenLocation().getLineNr();
      boolean isObject = parser.isExpectedStartObjectToken();
      if (isObject) {
        profileMembers(rows, rows, 0);
      }
      if (!isObject || parser.currentTokenLocation().getLineNr() != lineNumber) {
        throw new RecordException(lineNumber, "expected one complete JSON object on each line");
      }
      return true;
    } catch (JsonProcessingException e) {
      throw new RecordException(
          lineNumber > 0 ? lineNumber : parser.currentTokenLocation().getLineNr(),
          e.getOriginalMessage().replaceFirst(" \\((start marker|for \\w+ starting) at .*", ""));
    }
  }

  @Override
  public boolean appendRecord(VectorBuilder[] builders) throws IOException {
    if (parser.nextToken() == null) {
      return false;
    }
    List<@Nullable Object> values = readMembers(columns);
    for (int index = 0; index < builders.length; index++) {
      ScannedField field = fields.get(index);
      Values.appendValue(
          field.type(), builders[index], field.projectValue(values.get(columnIndexes[index])));
    }
    return true;
  }

  private void profileMembers(ColumnProfile rows, ColumnProfile object, int depth)
      throws IOException {
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      if (object.allowsFormat(ValueFormat.OBJECT)) {
        int memberCount = object.getChildren().size();
        profileValue(rows, object.getChild(name), depth + 1);
        if (object.getChildren().size() > memberCount) {
          object.limitMembers();
          if (++addedMemberCount % MEMBERS_PER_LIMIT_CHECK == 0) {
            rows.limitNestedNodes();
          }
        }
      } else {
        parser.skipChildren();
      }
    }
  }

  private void profileValue(ColumnProfile rows, ColumnProfile profile, int depth)
      throws IOException {
    JsonToken token = parser.currentToken();
    if (token.isNumeric() || token == JsonToken.VALUE_STRING) {
      profile.addText(
          profile.requiresParsing() ? parser.getText() : "",
          token.isNumeric() ? NUMBER_FORMATS : stringFormats);
    } else if (token.isBoolean()) {
      profile.retainFormats(ValueFormat.BOOLEAN.getMask() | ValueFormat.JSON.getMask());
    } else if (token.isStructStart()) {
      ValueFormat format = token == JsonToken.START_ARRAY ? ValueFormat.ARRAY : ValueFormat.OBJECT;
      profile.retainFormats(
          (depth < MAX_TYPED_DEPTH ? format.getMask() : 0) | ValueFormat.JSON.getMask());
      if (!profile.allowsFormat(format)) {
        parser.skipChildren();
      } else if (format == ValueFormat.OBJECT) {
        profileMembers(rows, profile, depth);
      } else {
        ColumnProfile element = profile.getChild(ColumnProfile.ELEMENT);
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          profileValue(rows, element, depth + 1);
        }
      }
    }
  }

  private List<@Nullable Object> readMembers(List<TextColumn> members) throws IOException {
    Map<String, Integer> indexes = memberIndexes.computeIfAbsent(members, _ -> new HashMap<>());
    Function<String, Integer> findIndex = name -> TextColumn.findIndex(members, name);
    @Nullable Object[] values = new Object[members.size()];
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      int index = indexes.computeIfAbsent(name, findIndex);
      parser.nextToken();
      if (index < 0) {
        parser.skipChildren();
      } else {
        values[index] = readValue(members.get(index));
      }
    }
    return Arrays.asList(values);
  }

  private @Nullable Object readValue(TextColumn column) throws IOException {
    if (parser.currentToken() == JsonToken.VALUE_NULL) {
      return null;
    }
    return switch (column.format()) {
      case INTEGER -> parser.getLongValue();
      case NUMBER -> parser.getDoubleValue();
      case OBJECT -> readMembers(column.children());
      case ARRAY -> readElements(column.children().getFirst());
      case JSON -> requireUnicode(copyValue());
      default -> column.parseValue(requireUnicode(parser.getText()));
    };
  }

  /** An escape can denote half of a surrogate pair, which UTF-8 cannot represent. */
  private static String requireUnicode(String text) throws IOException {
    try {
      int _ = Utf8.encodedLength(text);
      return text;
    } catch (IllegalArgumentException e) {
      throw new CharConversionException("a string has an invalid escape: " + e.getMessage());
    }
  }

  private List<@Nullable Object> readElements(TextColumn element) throws IOException {
    List<@Nullable Object> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(readValue(element));
    }
    return elements;
  }

  /** Returns the text of the current value, in which numbers keep their digits. */
  private String copyValue() throws IOException {
    var text = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(text)) {
      do {
        if (parser.currentToken().isNumeric()) {
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
      } while (!generator.getOutputContext().inRoot() && parser.nextToken() != null);
    }
    return text.toString();
  }
}
