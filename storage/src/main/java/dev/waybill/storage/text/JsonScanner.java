package dev.waybill.storage.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.VectorBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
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

  /** Bounds the memory for the names of an object's members, which escapes can vary. */
  private static final int MAX_NAME_COUNT = 2 * TextColumn.MAX_COLUMN_COUNT;

  /** The record, or a member that is requested or contains a requested one. */
  private static final class Member {
    final Map<String, Member> children = new HashMap<>();
    final Map<String, Name> namesByBytes = new HashMap<>();

    /** Precedes the first name of each object. */
    final Name firstName = new Name(new byte[0], null);

    /** The bytes of the value in the current record. */
    int start = ABSENT;

    int end;
    boolean hasEscapes;
  }

  /** A name as it is written, with its quotes. Objects usually repeat the order of their names. */
  private static final class Name {
    final int length;
    final long[] words;
    final long lastWordMask;
    final @Nullable Member member;
    @Nullable Name successor;

    Name(byte[] bytes, @Nullable Member member) {
      length = bytes.length;
      words = new long[Math.ceilDiv(length, Long.BYTES)];
      Arrays.setAll(words, index -> ByteSearch.loadWord(bytes, index * Long.BYTES));
      lastWordMask = -1L >>> (-Byte.SIZE * length);
      this.member = member;
    }

    boolean startsAt(byte[] data, int start) {
      int last = words.length - 1;
      for (int index = 0; index < last; index++) {
        if (ByteSearch.loadWord(data, start + index * Long.BYTES) != words[index]) {
          return false;
        }
      }
      return (ByteSearch.loadWord(data, start + last * Long.BYTES) & lastWordMask) == words[last];
    }
  }

  /** {@code field} is relative to {@code member}, and {@code isWhole} if it is all of its value. */
  private record Target(Member member, ScannedField field, boolean isWhole) {}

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
  public boolean appendRecord(VectorBuilder[] builders) throws IOException {
    if (!findRecord()) {
      return false;
    }
    for (Target target : targets) {
      target.member().start = ABSENT;
    }
    buffer.position = scanObject(root, buffer.position);
    for (int index = 0; index < targets.length; index++) {
      appendValue(targets[index], builders[index]);
    }
    return true;
  }

  private static Target addTarget(Member parent, ScannedField field) {
    TextColumn column = field.column();
    Member member = parent.children.computeIfAbsent(column.name(), _ -> new Member());
    List<String> path = field.path();
    if (path.isEmpty() || column.format() != ValueFormat.OBJECT) {
      return new Target(member, field, path.isEmpty() && field.type().equals(column.getType()));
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
      linesEnd = buffer.limit;
      while (!buffer.isAtEnd
          && linesEnd > 0
          && buffer.data[linesEnd - 1] != '\n'
          && buffer.data[linesEnd - 1] != '\r') {
        linesEnd--;
      }
    }
  }

  /** Locates the children of {@code object}, which starts at {@code start}, and returns its end. */
  private int scanObject(Member object, int start) throws IOException {
    byte[] data = buffer.data;
    Name name = object.firstName;
    int index = skipSeparators(start + 1);
    while (data[index] != '}') {
      name = readName(object, name, index);
      int valueStart = skipSeparators(index + name.length);
      Member member = name.member;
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
      index = skipSeparators(index);
    }
    return index + 1;
  }

  private Name readName(Member object, Name predecessor, int start) throws IOException {
    byte[] data = buffer.data;
    Name name = predecessor.successor;
    if (name != null && name.startsAt(data, start)) {
      return name;
    }
    int end = skipString(start);
    String key = new String(data, start, end - start, ISO_8859_1);
    name = object.namesByBytes.get(key);
    if (name == null) {
      if (object.namesByBytes.size() == MAX_NAME_COUNT) {
        object.namesByBytes.values().forEach(known -> known.successor = null);
        object.namesByBytes.clear();
      }
      name =
          new Name(
              Arrays.copyOfRange(data, start, end),
              object.children.get(JsonValues.parseString(data, start, end)));
      object.namesByBytes.put(key, name);
    }
    predecessor.successor = name;
    return name;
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
    if (target.isWhole() && !member.hasEscapes) {
      int quoteLength = data[member.start] == '"' ? 1 : 0;
      int start = member.start + quoteLength;
      int end = member.end - quoteLength;
      if (field.column().format() == ValueFormat.TEXT) {
        ((BytesVectorBuilder) builder).appendBytes(data, start, end - start);
        return;
      }
      long word = CanonicalValues.parseWord(field.column().format(), data, start, end);
      if (word != CanonicalValues.OTHER) {
        ((LongVectorBuilder) builder).appendLong(word);
        return;
      }
    }
    Object value = values.parseValue(field.column(), data, member.start, member.end);
    Values.appendValue(field.type(), builder, field.projectValue(value));
  }
}
