package dev.waybill.storage.text;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Profiles JSON Lines: one object per line, whose members are the columns. */
final class JsonRecordReader implements RecordReader {

  /** Deeper values stay JSON. */
  private static final int MAX_TYPED_DEPTH = 16;

  private static final int MEMBERS_PER_LIMIT_CHECK = 1024;

  static final int NUMBER_FORMATS =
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

  private static final String INCOMPLETE_OBJECT = "expected one complete JSON object on each line";

  private final RecordBuffer buffer;
  private final int stringFormats;
  private final boolean ignoresEmptyStrings;
  private @Nullable JsonLineMatcher matcher;

  /** The parser of the current line, which may have several objects. */
  private @Nullable JsonParser lineParser;

  /** The index of the last line break in the buffer whose successor is known, or -1. */
  private int lastBreakIndex = -1;

  private long lineNumber;
  private long addedMemberCount;

  /** Spark infers no times from strings, and no type from an empty one. */
  JsonRecordReader(InputStream input, boolean followsSpark) {
    stringFormats =
        followsSpark ? ValueFormat.createMask(ValueFormat.TEXT, ValueFormat.JSON) : STRING_FORMATS;
    ignoresEmptyStrings = followsSpark;
    buffer = new RecordBuffer(input);
  }

  @Override
  public boolean profileRecord(ColumnProfile rows) throws IOException {
    if (matcher == null) {
      matcher = new JsonLineMatcher(rows, stringFormats, ignoresEmptyStrings);
    }
    while (lineParser == null || !profileObject(lineParser, rows)) {
      lineParser = null;
      if (buffer.position > lastBreakIndex) {
        bufferLine();
      }
      byte[] data = buffer.data;
      int start = buffer.position;
      if (start == buffer.limit) {
        return false;
      }
      int end =
          start <= lastBreakIndex
              ? matcher.matchLine(data, start, lastBreakIndex)
              : JsonLineMatcher.MISMATCH;
      boolean isMatched = end != JsonLineMatcher.MISMATCH;
      end = isMatched ? end : ByteSearch.findByte(data, start, buffer.limit, '\n', '\r', '\r');
      lineNumber++;
      boolean isCarriageReturnLineFeed =
          end + 1 < buffer.limit && data[end] == '\r' && data[end + 1] == '\n';
      buffer.position = Math.min(buffer.limit, end + (isCarriageReturnLineFeed ? 2 : 1));
      if (isMatched) {
        return true;
      }
      lineParser = JsonValues.FACTORY.createParser(data, start, end - start);
      lineParser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
    }
    return true;
  }

  /** Reads until the buffer has the next line and the byte after its break, or all of the input. */
  private void bufferLine() throws IOException {
    while (buffer.position > lastBreakIndex && !buffer.isAtEnd) {
      buffer.readMore(lineNumber + 1);
      lastBreakIndex =
          ByteSearch.findLastLineBreak(
              buffer.data, 0, buffer.isAtEnd ? buffer.limit : buffer.limit - 1);
    }
  }

  /** Returns false, and closes {@code parser}, at the end of its line. */
  private boolean profileObject(JsonParser parser, ColumnProfile rows) throws IOException {
    try {
      if (parser.nextToken() == null) {
        parser.close();
        return false;
      } else if (!parser.isExpectedStartObjectToken()) {
        throw new RecordException(lineNumber, INCOMPLETE_OBJECT);
      }
      profileMembers(parser, rows, rows, 0);
      return true;
    } catch (JsonProcessingException e) {
      String message =
          e.getOriginalMessage().replaceFirst(" \\((start marker|for \\w+ starting) at .*", "");
      throw new RecordException(
          lineNumber,
          message.startsWith("Unexpected end-of-input")
              ? INCOMPLETE_OBJECT + ": " + message
              : message);
    }
  }

  private void profileMembers(
      JsonParser parser, ColumnProfile rows, ColumnProfile object, int depth) throws IOException {
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      if (object.allowsFormat(ValueFormat.OBJECT)) {
        int memberCount = object.getChildren().size();
        profileValue(parser, rows, object.getChild(name), depth + 1);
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

  private void profileValue(JsonParser parser, ColumnProfile rows, ColumnProfile profile, int depth)
      throws IOException {
    JsonToken token = parser.currentToken();
    if (ignoresEmptyStrings && profile.requiresParsing() && JsonValues.isEmptyString(parser)) {
      return;
    } else if (token.isNumeric() || token == JsonToken.VALUE_STRING) {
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
        profileMembers(parser, rows, profile, depth);
      } else {
        ColumnProfile element = profile.getChild(ColumnProfile.ELEMENT);
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          profileValue(parser, rows, element, depth + 1);
        }
      }
    }
  }
}
