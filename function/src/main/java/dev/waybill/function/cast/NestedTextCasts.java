package dev.waybill.function.cast;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.ElementCodec;
import dev.waybill.function.kernel.Elements;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.RowFunction;
import dev.waybill.function.kernel.RowKernel;
import dev.waybill.plan.expression.Call;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the text form of nested values. It splits only the outermost brackets, into VARCHAR
 * children that further casts convert.
 */
final class NestedTextCasts {
  private static final Pattern QUOTED =
      Pattern.compile("'((?:[^'\\\\]|\\\\.)*+)'|\"((?:[^\"\\\\]|\\\\.)*+)\"", Pattern.DOTALL);
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  private NestedTextCasts() {}

  static Kernel createKernel(Call call, boolean isTry) {
    Type textType = NestedCasts.getParsedType(call.type(), _ -> Type.VARCHAR);
    var output = new ByteOutput();
    RowFunction splitter =
        row -> {
          output.setSize(0);
          String text = row.getString(0).strip();
          if (call.type() instanceof StructType struct
              ? writeStruct(text, struct, output)
              : writeCollection(text, call.type(), output)) {
            row.setBytes(output);
          } else {
            row.setNull();
          }
        };
    return new RowKernel(new Call(call.function(), call.arguments(), textType), true, splitter)
        .andThen(Casts.createKernel(textType, call.type(), isTry));
  }

  private static boolean writeCollection(String text, Type type, ByteOutput output) {
    List<String> items = splitBrackets(text, type instanceof MapType ? "{}" : "[]");
    if (items == null) {
      return false;
    }
    for (String item : items) {
      List<String> parts = type instanceof MapType ? splitText(item, '=', 2) : List.of(item);
      if (parts == null || parts.size() != type.getChildTypes().size()) {
        return false;
      }
      if (type instanceof MapType) {
        output.writeByte(ElementCodec.PRESENT);
      }
      for (int index = 0; index < parts.size(); index++) {
        Elements.writeString(
            unquoteItem(parts.get(index), type.getChildTypes().get(index)), output);
      }
    }
    output.writeByte(ElementCodec.END);
    return true;
  }

  private static boolean writeStruct(String text, StructType type, ByteOutput output) {
    boolean isPositional = text.startsWith("(");
    List<String> items = splitBrackets(text, isPositional ? "()" : "{}");
    if (items == null) {
      return false;
    }
    List<String> values = new ArrayList<>(Collections.nCopies(type.fields().size(), "NULL"));
    for (int index = 0; index < items.size(); index++) {
      List<String> parts =
          isPositional ? List.of("", items.get(index)) : splitText(items.get(index), ':', 2);
      if (parts == null || parts.size() != 2) {
        return false;
      }
      int fieldIndex =
          isPositional
              ? index
              : type.findField(String.valueOf(unquoteItem(parts.getFirst(), Type.VARCHAR)));
      if (fieldIndex < 0 || fieldIndex >= values.size()) {
        return false;
      }
      values.set(fieldIndex, parts.getLast());
    }
    for (int index = 0; index < values.size(); index++) {
      Elements.writeString(unquoteItem(values.get(index), type.fields().get(index).type()), output);
    }
    return true;
  }

  private static @Nullable List<String> splitBrackets(String text, String brackets) {
    if (!text.startsWith(brackets.substring(0, 1)) || !text.endsWith(brackets.substring(1))) {
      return null;
    }
    String content = text.substring(1, text.length() - 1);
    return content.isBlank() ? List.of() : splitText(content, ',', Integer.MAX_VALUE);
  }

  /** Splits outside quotes and brackets. Returns null if those are unbalanced. */
  private static @Nullable List<String> splitText(String text, char separator, int maxCount) {
    List<String> parts = new ArrayList<>();
    Matcher quoted = QUOTED.matcher(text);
    int depth = 0;
    int start = 0;
    int position = 0;
    while (position < text.length() && depth >= 0) {
      char character = text.charAt(position++);
      if (character == '\'' || character == '"') {
        if (!quoted.region(position - 1, text.length()).lookingAt()) {
          return null;
        }
        position = quoted.end();
      } else if ("[{(".indexOf(character) >= 0) {
        depth++;
      } else if ("]})".indexOf(character) >= 0) {
        depth--;
      } else if (character == separator && depth == 0 && parts.size() + 1 < maxCount) {
        parts.add(text.substring(start, position - 1).strip());
        start = position;
      }
    }
    parts.add(text.substring(start).strip());
    return depth == 0 ? parts : null;
  }

  private static @Nullable String unquoteItem(String item, Type type) {
    if (item.equalsIgnoreCase("NULL")) {
      return null;
    }
    if (type.isNested() || type.equals(Type.JSON)) {
      return item;
    }
    // Quotes inside brackets belong to the text of a nested value.
    var text = new StringBuilder();
    Matcher quoted = QUOTED.matcher(item);
    int depth = 0;
    int position = 0;
    while (position < item.length()) {
      char character = item.charAt(position);
      if ((character == '\'' || character == '"')
          && quoted.region(position, item.length()).lookingAt()) {
        text.append(
            depth > 0
                ? quoted.group()
                : ESCAPE.matcher(quoted.group(quoted.group(1) != null ? 1 : 2)).replaceAll("$1"));
        position = quoted.end();
      } else {
        depth += "[{(".indexOf(character) >= 0 ? 1 : "]})".indexOf(character) >= 0 ? -1 : 0;
        text.append(character);
        position++;
      }
    }
    return text.toString();
  }
}
