package dev.waybill.storage.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Maps the member names of one kind of JSON object, as they are written and with their quotes, to
 * values. Objects usually repeat the order of their names, so each name predicts the next.
 */
final class MemberNames<T> {
  /** Bounds the memory for the names, which escapes can vary. */
  private static final int MAX_NAME_COUNT = 2 * TextColumn.MAX_COLUMN_COUNT;

  static final class Name<T> {
    final int length;
    final @Nullable T value;
    private final long[] words;
    private final long lastWordMask;
    private @Nullable Name<T> successor;

    private Name(byte[] bytes, @Nullable T value) {
      length = bytes.length;
      words = new long[Math.ceilDiv(length, Long.BYTES)];
      Arrays.setAll(words, index -> ByteSearch.loadWord(bytes, index * Long.BYTES));
      lastWordMask = -1L >>> (-Byte.SIZE * length);
      this.value = value;
    }

    private boolean startsAt(byte[] data, int start) {
      int last = words.length - 1;
      for (int index = 0; index < last; index++) {
        if (ByteSearch.loadWord(data, start + index * Long.BYTES) != words[index]) {
          return false;
        }
      }
      return (ByteSearch.loadWord(data, start + last * Long.BYTES) & lastWordMask) == words[last];
    }
  }

  private final Map<String, Name<T>> namesByBytes = new HashMap<>();
  private final Name<T> objectStart = new Name<>(new byte[0], null);
  private Name<T> previous = objectStart;

  void startObject() {
    previous = objectStart;
  }

  /** Returns the predicted name if it is at {@code start}. */
  @Nullable Name<T> matchNextName(byte[] data, int start) {
    Name<T> name = previous.successor;
    if (name == null || !name.startsAt(data, start)) {
      return null;
    }
    previous = name;
    return name;
  }

  /** Returns the next name, {@code data[start, end)}, if it was added. */
  @Nullable Name<T> findName(byte[] data, int start, int end) {
    Name<T> name = namesByBytes.get(new String(data, start, end - start, ISO_8859_1));
    return name == null ? null : predictName(name);
  }

  /** Adds and returns the next name, {@code data[start, end)}. */
  Name<T> addName(byte[] data, int start, int end, @Nullable T value) {
    if (namesByBytes.size() == MAX_NAME_COUNT) {
      namesByBytes.values().forEach(name -> name.successor = null);
      namesByBytes.clear();
    }
    var name = new Name<T>(Arrays.copyOfRange(data, start, end), value);
    namesByBytes.put(new String(data, start, end - start, ISO_8859_1), name);
    return predictName(name);
  }

  private Name<T> predictName(Name<T> name) {
    previous.successor = name;
    previous = name;
    return name;
  }
}
