package dev.waybill.sql.frontend.nullability;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.Type;
import dev.waybill.sql.frontend.parser.SqlParser.AngleTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.tree.ParseTree;

/**
 * What a Spark schema declares about the NULLs of a value. No plan depends on it.
 *
 * @param parts one for each child type: the element, the key and the value, or the fields
 */
public record Nullability(boolean isNullable, List<Nullability> parts) {
  public static final Nullability NULLABLE = new Nullability(true, List.of());
  public static final Nullability REQUIRED = new Nullability(false, List.of());

  public static Nullability of(boolean isNullable, Nullability... parts) {
    return new Nullability(isNullable, List.of(parts));
  }

  /** Returns the same nullability at every depth of {@code type}, except for the keys of maps. */
  public static Nullability ofType(Type type, boolean isNullable) {
    var uniform =
        new Nullability(
            isNullable,
            type.getChildTypes().stream().map(child -> ofType(child, isNullable)).toList());
    return type instanceof MapType
        ? of(isNullable, uniform.getPart(0).withNullable(false), uniform.getPart(1))
        : uniform;
  }

  /** Returns the nullability of a type whose struct fields can have NOT NULL. */
  public static Nullability ofDeclaredType(DataTypeContext syntax) {
    AngleTypeContext nested = syntax.angleType();
    List<Nullability> parts = new ArrayList<>();
    for (ParseTree child : nested == null ? List.<ParseTree>of() : nested.children) {
      if (child instanceof DataTypeContext part) {
        parts.add(ofDeclaredType(part).withNullable(nested.MAP() == null || !parts.isEmpty()));
      } else if (nested.NOT().contains(child)) {
        parts.add(parts.removeLast().withNullable(false));
      }
    }
    return new Nullability(true, parts);
  }

  /** Reads the result of {@link #formatText}. */
  public static Nullability parseText(String text) {
    List<Nullability> roots = new ArrayList<>();
    Deque<List<Nullability>> openLists = new ArrayDeque<>(List.of(roots));
    for (int index = 0; index < text.length(); index++) {
      char symbol = text.charAt(index);
      List<Nullability> siblings = openLists.element();
      if (symbol == '?' || symbol == '!') {
        siblings.add(new Nullability(symbol == '?', new ArrayList<>()));
      } else if (symbol == '[' && !siblings.isEmpty()) {
        openLists.push(siblings.getLast().parts);
      } else if (symbol == ']' && openLists.size() > 1) {
        openLists.pop();
      } else {
        roots.clear();
        break;
      }
    }
    if (roots.size() != 1) {
      throw new WaybillException(ErrorCode.INVALID_QUERY, "Invalid nullability: " + text);
    }
    return roots.getFirst();
  }

  /** Returns "?" or "!", followed by any parts in brackets. */
  public String formatText() {
    return (isNullable ? "?" : "!")
        + (parts.isEmpty()
            ? ""
            : parts.stream()
                .map(Nullability::formatText)
                .collect(Collectors.joining("", "[", "]")));
  }

  /** An unknown part is nullable. */
  public Nullability getPart(int index) {
    return index >= 0 && index < parts.size() ? parts.get(index) : NULLABLE;
  }

  public Nullability withNullable(boolean newIsNullable) {
    return new Nullability(newIsNullable, parts);
  }

  /** Returns a nullability that is also nullable if {@code condition} holds. */
  public Nullability addNulls(boolean condition) {
    return withNullable(isNullable || condition);
  }

  /** Returns the nullability of a value that is either this one or {@code other}. */
  Nullability merge(Nullability other) {
    return new Nullability(
        isNullable || other.isNullable,
        IntStream.range(0, parts.size())
            .mapToObj(index -> parts.get(index).merge(other.getPart(index)))
            .toList());
  }

  /** Returns a nullability with exactly the parts of {@code type}. Unknown ones are nullable. */
  public Nullability fitToType(Type type) {
    List<Type> children = type.getChildTypes();
    return parts.size() != children.size()
        ? ofType(type, true).withNullable(isNullable)
        : new Nullability(
            isNullable,
            IntStream.range(0, parts.size())
                .mapToObj(index -> parts.get(index).fitToType(children.get(index)))
                .toList());
  }
}
