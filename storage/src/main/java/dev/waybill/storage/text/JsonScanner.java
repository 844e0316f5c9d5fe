package dev.waybill.storage.text;

import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.VectorBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Scans valid JSON Lines. It only locates the requested members, and converts canonical scalars;
 * {@link JsonValues} parses the other values. Invalid input yields unspecified values or an error.
 */
final class JsonScanner implements RecordScanner {
  private static final int ABSENT = -1;

  /** The record, or a member that is requested or contains a requested one. */
  private static final class Member {
    final Map<String, Member> children = new HashMap<>();
    final MemberNames<Member> names = new MemberNames<>();

    /** The bytes of the value in the current record. */
    int start = ABSENT;

    int end;
    boolean hasEscapes;
  }

  /**
   * {@code field} is relative to {@code member}, and {@code isWhole} if it is all of its value.
   * {@code format} is that of its column.
   */
  private record Target(Member member, ScannedField field, ValueFormat format, boolean isWhole) {}

  private final RecordBuffer buffer;
  private final JsonValues values = new JsonValues();
  private final Member root = new Member();
  private final Target[] targets;

  /** The end of the complete lines in the buffer. */
  private int linesEnd;

  private boolean hasEscapes;

  JsonScanner(InputStream input, List<ScannedField> fields) {
    buffer = new RecordBuffer(input);
    targets = fields.stream().map(field -> addTarget(root, field)).toArray(Target[]::new);
  }

  @Override
  public int appendRecords(VectorBuilder[] builders, int maxCount) throws IOException {
    int count = 0;
    for (; count < maxCount && findRecord(); count++) {
      appendRecord(builders);
    }
    return count;
  }

  private void appendRecord(VectorBuilder[] builders) throws IOException {
    for (Target target : targets) {
      target.member().start = ABSENT;
    }
    buffer.position = scanObject(root, buffer.position);
    for (int index = 0; index < targets.length; index++) {
      appendValue(targets[index], builders[index]);
    }
  }

  private static Target addTarget(Member parent, ScannedField field) {
    TextColumn column = field.column();
    Member member = parent.children.computeIfAbsent(column.name(), _ -> new Member());
    List<String> path = field.path();
    if (path.isEmpty() || column.format() != ValueFormat.OBJECT) {
      return new Target(
          member, field, column.format(), path.isEmpty() && field.type().equals(column.getType()));
    }
    TextColumn child =
        column.children().get(TextColumn.findIndex(column.children(), path.getFirst()));
    return addTarget(member, new ScannedField(child, path.subList(1, path.size()), field.type()));
  }

  /** Moves to the start of the next object, whose line is then in the buffer. */
  private boolean findRecord() throws IOException {
    while (true) {
      while (buffer.position < linesEnd && buffer.data[buffer.position] != '{') {
        buffer.position++;
      }
      if (buffer.position < linesEnd) {
        return true;
      } else if (buffer.isAtEnd) {
        return false;
      }
      buffer.readMore(0);
      linesEnd =
          buffer.isAtEnd
              ? buffer.limit
              : ByteSearch.findLastLineBreak(buffer.data, 0, buffer.limit) + 1;
    }
  }

  /** Locates the children of {@code object}, which starts at {@code start}, and returns its end. */
  private int scanObject(Member object, int start) throws IOException {
    byte[] data = buffer.data;
    object.names.startObject();
    int index = start + 1;
    while (data[index] != '}') {
      MemberNames.Name<Member> name = object.names.matchNextName(data, index);
      name = name != null ? name : readName(object, index);
      if (name == null) {
        return skipSeparators(index) + 1;
      }
      int valueStart = index + name.length;
      while (data[valueStart] <= ' ') {
        valueStart++;
      }
      Member member = name.value;
      hasEscapes = false;
      index =
          member != null && data[valueStart] == '{' && !member.children.isEmpty()
              ? scanObject(member, valueStart)
              : skipValue(valueStart);
      if (member != null) {
        member.start = valueStart;
        member.end = index;
        member.hasEscapes = hasEscapes;
      }
    }
    return index + 1;
  }

  /** Returns the name that starts at {@code start}, or null at the end of the object. */
  private MemberNames.@Nullable Name<Member> readName(Member object, int start) throws IOException {
    byte[] data = buffer.data;
    int stringStart = skipSeparators(start);
    if (data[stringStart] == '}') {
      return null;
    }
    int stringEnd = skipString(stringStart);
    int end = skipSeparators(stringEnd);
    MemberNames.Name<Member> name = object.names.findName(data, start, end);
    return name != null
        ? name
        : object.names.addName(
            data,
            start,
            end,
            object.children.get(JsonValues.parseString(data, stringStart, stringEnd)));
  }

  private int skipSeparators(int start) {
    byte[] data = buffer.data;
    int index = start;
    while (data[index] <= ' ' || data[index] == ',' || data[index] == ':') {
      index++;
    }
    return index;
  }

  private int skipValue(int start) {
    byte[] data = buffer.data;
    if (data[start] == '"') {
      return skipString(start);
    } else if (data[start] == '{' || data[start] == '[') {
      return skipContainer(start);
    }
    int end = ByteSearch.findByte(data, start, linesEnd, ',', '}', '}');
    while (data[end - 1] <= ' ') {
      end--;
    }
    return end;
  }

  private int skipContainer(int start) {
    byte[] data = buffer.data;
    int index = start + 1;
    for (int depth = 1; depth > 0; ) {
      byte next = data[index];
      depth += next == '{' || next == '[' ? 1 : next == '}' || next == ']' ? -1 : 0;
      index = next == '"' ? skipString(index) : index + 1;
    }
    return index;
  }

  private int skipString(int start) {
    byte[] data = buffer.data;
    int index = ByteSearch.findByte(data, start + 1, linesEnd, '"', '\\', '"');
    while (data[index] == '\\') {
      hasEscapes = true;
      index = ByteSearch.findByte(data, index + 2, linesEnd, '"', '\\', '"');
    }
    return index + 1;
  }

  private void appendValue(Target target, VectorBuilder builder) throws IOException {
    byte[] data = buffer.data;
    Member member = target.member();
    if (member.start == ABSENT || data[member.start] == 'n') {
      builder.appendNull();
      return;
    }
    ScannedField field = target.field();
    if (target.isWhole()
        && !member.hasEscapes
        && (data[member.start] != '"'
            || member.end > member.start + 2
            || target.format() == ValueFormat.TEXT)) {
      int quoteLength = data[member.start] == '"' ? 1 : 0;
      int start = member.start + quoteLength;
      int end = member.end - quoteLength;
      if (target.format() == ValueFormat.TEXT) {
        ((BytesVectorBuilder) builder).appendBytes(data, start, end - start);
        return;
      }
      long word = CanonicalValues.parseWord(target.format(), data, start, end);
      if (word != CanonicalValues.OTHER) {
        ((LongVectorBuilder) builder).appendLong(word);
        return;
      }
    }
    Object value = values.parseValue(field.column(), data, member.start, member.end);
    Values.appendValue(field.type(), builder, field.projectValue(value));
  }
}
