package dev.waybill.storage.text;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.InputStream;

/** Profiles JSON Lines: one object per line, whose members are the columns. */
final class JsonRecordReader implements RecordReader {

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
  private final byte[] shortText = new byte[ColumnProfile.MAX_VALUE_LENGTH];

  private long lineNumber;
  private long addedMemberCount;

  JsonRecordReader(InputStream input, boolean infersTimes) throws IOException {
    stringFormats =
        infersTimes ? STRING_FORMATS : ValueFormat.createMask(ValueFormat.TEXT, ValueFormat.JSON);
    parser = JsonValues.FACTORY.createParser(input);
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

  private void profileText(ColumnProfile profile, int formatMask) throws IOException {
    if (!profile.requiresParsing()) {
      profile.addText("", formatMask);
      return;
    }
    char[] characters = parser.getTextCharacters();
    int offset = parser.getTextOffset();
    int length = parser.getTextLength() <= shortText.length ? parser.getTextLength() : 0;
    for (int index = 0; index < length; index++) {
      shortText[index] = (byte) Math.min(characters[offset + index], Byte.MAX_VALUE);
    }
    if (!profile.isUnchangedBy(shortText, 0, length, formatMask)) {
      profile.addText(parser.getText(), formatMask);
    }
  }

  private void profileValue(ColumnProfile rows, ColumnProfile profile, int depth)
      throws IOException {
    JsonToken token = parser.currentToken();
    if (token.isNumeric() || token == JsonToken.VALUE_STRING) {
      profileText(profile, token.isNumeric() ? NUMBER_FORMATS : stringFormats);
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
}
