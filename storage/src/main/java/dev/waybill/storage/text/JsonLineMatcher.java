package dev.waybill.storage.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes lines that are one valid JSON object, and whose values change no profile. It gives up
 * at anything unusual, such as an escape or an exponent, and leaves that line to the parser. The
 * bytes must be valid UTF-8, and a line break must follow the line.
 */
final class JsonLineMatcher {
  static final int MISMATCH = -1;
  private static final byte[] NULL = "null".getBytes(ISO_8859_1);
  private static final int JSON_MASK = ValueFormat.JSON.getMask();

  private static final class Node {
    final ColumnProfile profile;
    final MemberNames<Node> names = new MemberNames<>();
    final Map<ColumnProfile, Node> members = new IdentityHashMap<>();
    @Nullable Node element;

    /** The number of the last object that had this member, which reveals a duplicate. */
    long objectNumber;

    Node(ColumnProfile profile) {
      this.profile = profile;
    }
  }

  private final Node root;
  private final int stringFormats;
  private final boolean ignoresEmptyStrings;
  private byte[] data = {};
  private int end;
  private long objectCount;

  JsonLineMatcher(ColumnProfile rows, int stringFormats, boolean ignoresEmptyStrings) {
    root = new Node(rows);
    this.stringFormats = stringFormats;
    this.ignoresEmptyStrings = ignoresEmptyStrings;
  }

  /**
   * Returns the index of the line break after the line at {@code start}, or MISMATCH. {@code
   * breakIndex} is that of this or a later line break.
   */
  int matchLine(byte[] lineData, int start, int breakIndex) {
    data = lineData;
    end = breakIndex;
    int index = data[start] == '{' ? matchObject(root, start) : MISMATCH;
    return index != MISMATCH && (data[index] == '\n' || data[index] == '\r') ? index : MISMATCH;
  }

  /**
   * Like the other match methods, returns the index after the value and its spaces, or MISMATCH.
   */
  private int matchObject(Node object, int start) {
    long objectNumber = ++objectCount;
    object.names.startObject();
    int index = skipSpaces(start + 1);
    for (boolean isFirst = true; data[index] != '}'; isFirst = false) {
      MemberNames.Name<Node> name = object.names.matchNextName(data, index);
      name = name != null ? name : findName(object, index, isFirst);
      Node member = name == null ? null : name.value;
      if (name == null || member == null || member.objectNumber == objectNumber) {
        return MISMATCH;
      }
      member.objectNumber = objectNumber;
      index = matchValue(member, skipSpaces(index + name.length));
      if (index == MISMATCH) {
        return MISMATCH;
      }
    }
    return skipSpaces(index + 1);
  }

  /**
   * Returns the name at {@code start} if its punctuation is valid. Only such a name becomes a
   * prediction, so the first name of an object never has a comma, and every other name has one.
   */
  private MemberNames.@Nullable Name<Node> findName(Node object, int start, boolean isFirst) {
    if (!isFirst && data[start] != ',') {
      return null;
    }
    int stringStart = isFirst ? start : skipSpaces(start + 1);
    int stringEnd = data[stringStart] == '"' ? findStringEnd(stringStart) : MISMATCH;
    if (stringEnd == MISMATCH || data[skipSpaces(stringEnd)] != ':') {
      return null;
    }
    int nameEnd = skipSpaces(skipSpaces(stringEnd) + 1);
    MemberNames.Name<Node> name = object.names.findName(data, start, nameEnd);
    ColumnProfile child =
        name != null
            ? null
            : object
                .profile
                .getChildren()
                .get(new String(data, stringStart + 1, stringEnd - stringStart - 2, UTF_8));
    return child == null
        ? name
        : object.names.addName(
            data, start, nameEnd, object.members.computeIfAbsent(child, Node::new));
  }

  private int matchArray(Node array, int start) {
    ColumnProfile elements = array.profile.getChildren().get(ColumnProfile.ELEMENT);
    if (elements == null) {
      return MISMATCH;
    } else if (array.element == null) {
      array.element = new Node(elements);
    }
    int index = skipSpaces(start + 1);
    if (data[index] != ']') {
      index = matchValue(array.element, index);
      while (index != MISMATCH && data[index] == ',') {
        index = matchValue(array.element, skipSpaces(index + 1));
      }
    }
    return index != MISMATCH && data[index] == ']' ? skipSpaces(index + 1) : MISMATCH;
  }

  private int matchValue(Node node, int start) {
    ColumnProfile profile = node.profile;
    if (data[start] == '{') {
      return hasOnlyFormat(profile, ValueFormat.OBJECT) ? matchObject(node, start) : MISMATCH;
    } else if (data[start] == '[') {
      return hasOnlyFormat(profile, ValueFormat.ARRAY) ? matchArray(node, start) : MISMATCH;
    } else if (data[start] == '"') {
      int stringEnd = findStringEnd(start);
      return stringEnd != MISMATCH
              && ((ignoresEmptyStrings && stringEnd == start + 2)
                  || profile.isUnchangedBy(data, start + 1, stringEnd - 1, stringFormats))
          ? skipSpaces(stringEnd)
          : MISMATCH;
    }
    int literalEnd = ByteSearch.findByte(data, start, end, ',', '}', ']');
    // Only a profile that parses its values verifies their syntax.
    boolean isMatch =
        data[start] == 'n'
            ? Arrays.equals(data, start, literalEnd, NULL, 0, NULL.length)
            : profile.requiresParsing()
                && profile.isUnchangedBy(
                    data,
                    start,
                    literalEnd,
                    JsonRecordReader.NUMBER_FORMATS | ValueFormat.BOOLEAN.getMask());
    return isMatch ? literalEnd : MISMATCH;
  }

  private static boolean hasOnlyFormat(ColumnProfile profile, ValueFormat format) {
    return profile.hasFormats(format.getMask() | JSON_MASK);
  }

  /**
   * Returns the index after the closing quote, unless an escape or a control character precedes it.
   */
  private int findStringEnd(int start) {
    int index = ByteSearch.findJsonStringEnd(data, start + 1, end);
    return data[index] == '"' ? index + 1 : MISMATCH;
  }

  private int skipSpaces(int start) {
    int index = start;
    while (data[index] == ' ') {
      index++;
    }
    return index;
  }
}
