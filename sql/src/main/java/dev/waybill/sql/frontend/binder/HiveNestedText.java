package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Converts nested values to and from Hive's delimited text. Each level of nesting has its own
 * separator, and a map uses two levels.
 */
record HiveNestedText(QueryBinder queries, FileOptions options) {
  /** Hive's separators from the third level are the characters 4 to 8. */
  private static final int MAX_LEVEL = 7;

  Expression formatValue(Expression value) {
    return bindTemplate(formatText("v", value.type(), 1), value);
  }

  Expression parseValue(Expression text, Type type) {
    return bindTemplate(parseText("v", type, 1), text);
  }

  private Expression bindTemplate(String template, Expression value) {
    return InlinedCalls.bindTemplate(
        new ExpressionBinder(queries, Scope.createEmpty(null)), template, Map.of("v", value));
  }

  /** Returns the SQL of the text of the expression {@code value}, which is NULL for NULL. */
  private String formatText(String value, Type type, int level) {
    String item = "e" + level;
    return switch (type) {
      case MapType map ->
          "array_join(transform(map_entries(%s), %s -> concat(%s, %s, %s)), %s)"
              .formatted(
                  value,
                  item,
                  formatChild(item + ".key", map.getChildTypes().getFirst(), level + 2),
                  quoteText(getSeparator(level + 1)),
                  formatChild(item + ".value", map.getChildTypes().getLast(), level + 2),
                  quoteText(getSeparator(level)));
      case ListType list ->
          "array_join(transform(%s, %s -> %s), %s)"
              .formatted(
                  value,
                  item,
                  formatChild(item, list.elementType(), level + 1),
                  quoteText(getSeparator(level)));
      case StructType struct ->
          struct.fields().stream()
              .map(field ->
                  formatChild(
                      "%s[%s]".formatted(value, quoteText(field.name())), field.type(), level + 1))
              .collect(
                  Collectors.joining(
                      ", ",
                      "if(%s IS NULL, NULL, concat_ws(%s, "
                          .formatted(value, quoteText(getSeparator(level))),
                      "))"));
      default -> "CAST(CAST(%s AS %s) AS STRING)".formatted(value, formatScalarType(type));
    };
  }

  private String formatChild(String value, Type type, int level) {
    return "coalesce(%s, %s)"
        .formatted(formatText(value, type, level), quoteText(options.getNullValue()));
  }

  /** Of the entries with one key, Hive keeps the first. It skips one whose key is invalid. */
  private String parseText(String text, Type type, int level) {
    String item = "e" + level;
    return switch (type) {
      case MapType map -> {
        Function<String, String> key =
            entry ->
                parseChild(
                    splitText(entry, level + 1, 2) + "[0]",
                    map.getChildTypes().getFirst(),
                    level + 2);
        String entries =
            "transform(%s, %s -> struct(%s AS k, %s AS v))"
                .formatted(
                    splitItems(text, level),
                    item,
                    key.apply(item),
                    parseChild(
                        "get(%s, 1)".formatted(splitText(item, level + 1, 2)),
                        map.getChildTypes().getLast(),
                        level + 2));
        yield "transform(array(%1$s), %2$ss -> map_from_entries(filter(%2$ss, (%2$s, %2$si) -> array_position(%2$ss.k, %2$s.k) = %2$si + 1)))[0]"
            .formatted(entries, item);
      }
      case ListType list ->
          "transform(%s, %s -> %s)"
              .formatted(
                  splitItems(text, level), item, parseChild(item, list.elementType(), level + 1));
      case StructType struct ->
          IntStream.range(0, struct.fields().size())
              .mapToObj(index -> {
                Field field = struct.fields().get(index);
                return quoteText(field.name())
                    + ", "
                    + parseChild(
                        "get(%s, %d)".formatted(splitText(text, level, -1), index),
                        field.type(),
                        level + 1);
              })
              .collect(
                  Collectors.joining(
                      ", ", "if(%s IS NULL, NULL, named_struct(".formatted(text), "))"));
      default ->
          type.equals(Type.BOOLEAN)
              ? "CASE lower(%s) WHEN 'true' THEN true WHEN 'false' THEN false END".formatted(text)
              : "try_cast(%s AS %s)".formatted(text, formatScalarType(type));
    };
  }

  private String parseChild(String text, Type type, int level) {
    return parseText(
        "nullif(%s, %s)".formatted(text, quoteText(options.getNullValue())), type, level);
  }

  /** An empty text has no items, instead of one empty item. */
  private String splitItems(String text, int level) {
    return "if(%s = '', array(), %s)".formatted(text, splitText(text, level, -1));
  }

  private String splitText(String text, int level, int maxCount) {
    return "split(%s, '\\\\x%02x', %d)"
        .formatted(text, (int) getSeparator(level).charAt(0), maxCount);
  }

  private String formatScalarType(Type type) {
    if (type.equals(Type.VARBINARY)) {
      throw FileOptions.createRefusal("A nested value of type binary in a delimited file");
    }
    return PathBinder.createSparkDialect(queries.getState()).formatType(new Column(0, type));
  }

  private String getSeparator(int level) {
    if (level > MAX_LEVEL) {
      throw FileOptions.createRefusal(
          "More than %d levels of separators in a delimited file".formatted(MAX_LEVEL));
    }
    String defaultSeparator = Character.toString(level + 1);
    return level > 2
        ? defaultSeparator
        : options.getSeparator(level == 1 ? "itemsep" : "keysep", defaultSeparator);
  }

  private String quoteText(String text) {
    return ExternalTables.quoteText(PathBinder.createSparkOptions(queries.getState()), text);
  }
}
