package dev.waybill.storage.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.waybill.common.io.LittleEndian;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Maps the member names of one kind of JSON object, as they are written, to values. A name includes
 * its quotes, its colon, and all bytes since the previous value or the opening brace. Objects
 * usually repeat the order of their names, so each name predicts the next.
 */
final class MemberNames<T> {
  /** Bounds the memory for the names, which escapes can vary. */
  private static final int MAX_NAME_COUNT = 2 * TextColumn.MAX_COLUMN_COUNT;

  private static final int PREFIX_BYTES = 2 * Long.BYTES;

  static final class Name<T> {
    final int length;
    final @Nullable T value;
    private final byte[] bytes;

    /** The first two words of {@link #bytes}, and the masks of their bytes. */
    private final long firstWord;

    private final long firstMask;
    private final long secondWord;
    private final long secondMask;
    private @Nullable Name<T> successor;

    private Name(byte[] bytes, @Nullable T value) {
      this.bytes = bytes;
      this.value = value;
      length = bytes.length;
      byte[] padded = Arrays.copyOf(bytes, PREFIX_BYTES);
      firstWord = LittleEndian.getLong(padded, 0);
      secondWord = LittleEndian.getLong(padded, Long.BYTES);
      Arrays.fill(padded, 0, Math.min(length, PREFIX_BYTES), (byte) -1);
      firstMask = LittleEndian.getLong(padded, 0);
      secondMask = LittleEndian.getLong(padded, Long.BYTES);
    }

    private boolean startsAt(byte[] data, int start) {
      return (LittleEndian.getLong(data, start) & firstMask) == firstWord
          && (LittleEndian.getLong(data, start + Long.BYTES) & secondMask) == secondWord
          && (length <= PREFIX_BYTES
              || Arrays.equals(
                  bytes, 0, length, data, start, Math.min(data.length, start + length)));
    }
  }

  private final Map<String, Name<T>> namesByBytes = new HashMap<>();
  private final Name<T> objectStart = new Name<>(new byte[0], null);
  private Name<T> previous = objectStart;

  void startObject() {
    previous = objectStart;
  }

  /** Returns the predicted name if it is at {@code start}, which two words of the array follow. */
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
