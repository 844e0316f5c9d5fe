package dev.waybill.storage.iceberg;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.waybill.common.type.PaddedColumn;
import dev.waybill.common.type.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * The comments in which a table stores what its Iceberg types do not imply. Tables store this form.
 *
 * <p>The comment of a column or struct field is {@value #PREFIX} followed by the SQL type of each
 * of its primitive values. A struct counts as one value, {@value #STRUCT_NAME}, because its fields
 * have comments of their own. These follow a field when another engine moves, renames or drops
 * fields. A user's comment follows on the next line.
 */
public final class ColumnComments {
  private static final String PREFIX = "Waybill type: ";
  private static final String SEPARATOR = "; ";
  private static final String STRUCT_NAME = "STRUCT";
  private static final Pattern PADDED_TYPE =
      Pattern.compile(
          "zero-padded (BIGINT|DOUBLE|DECIMAL\\(([1-9]|[12]\\d|3[0-8]), ?(\\d\\d?)\\)), width (\\d\\d?)");

  private ColumnComments() {}

  public static List<PaddedColumn> findPaddedColumns(Schema schema) {
    List<PaddedColumn> columns = new ArrayList<>();
    for (NestedField column : schema.columns()) {
      Matcher match = PADDED_TYPE.matcher(String.join(SEPARATOR, parseTypeNames(column)));
      if (column.type() instanceof Types.StringType && match.matches()) {
        Type numericType =
            switch (match.group(1)) {
              case "BIGINT" -> Type.BIGINT;
              case "DOUBLE" -> Type.DOUBLE;
              default ->
                  Type.ofDecimal(
                      Integer.parseInt(match.group(2)), Integer.parseInt(match.group(3)));
            };
        columns.add(new PaddedColumn(column.name(), numericType, Integer.parseInt(match.group(4))));
      }
    }
    return List.copyOf(columns);
  }

  /**
   * Converts the comments that log format 3 gave to columns with structs, which list the types of
   * all primitive values by position. The positions are those of the first schema of {@code
   * history} that has the comment.
   */
  public static Schema upgradeSchema(Schema schema, List<Schema> history) {
    List<NestedField> columns =
        schema.columns().stream().map(column -> upgradeColumn(column, history)).toList();
    return new Schema(schema.schemaId(), columns, schema.identifierFieldIds());
  }

  /** Returns the part of the comment of {@code field} that a user wrote, which may be empty. */
  public static String getUserComment(NestedField field) {
    String doc = Objects.requireNonNullElse(field.doc(), "");
    return doc.startsWith(PREFIX) ? doc.replaceFirst("[^\n]*\n?", "") : doc;
  }

  /** Returns the comment that has the declared types of {@code field}, and {@code userComment}. */
  public static @Nullable String combineComments(NestedField field, String userComment) {
    List<String> typeNames = parseTypeNames(field);
    if (typeNames.isEmpty() && !userComment.startsWith(PREFIX)) {
      return Strings.emptyToNull(userComment);
    }
    return PREFIX
        + String.join(SEPARATOR, typeNames)
        + (userComment.isEmpty() ? "" : "\n" + userComment);
  }

  public static Schema addUserComments(Schema schema, Map<String, String> commentsByName) {
    return new Schema(
        schema.columns().stream()
            .map(column ->
                NestedField.from(column)
                    .withDoc(
                        combineComments(column, commentsByName.getOrDefault(column.name(), "")))
                    .build())
            .toList());
  }

  static String formatPaddedType(PaddedColumn column) {
    return "zero-padded %s, width %s".formatted(column.numericType(), column.digitCount());
  }

  static List<String> parseTypeNames(NestedField field) {
    return field.doc() == null || !field.doc().startsWith(PREFIX)
        ? List.of()
        : Splitter.on(SEPARATOR)
            .splitToList(field.doc().split("\n", 2)[0].substring(PREFIX.length()));
  }

  /**
   * Returns {@code column} with comments for {@code typeNames}, one for each primitive value in it.
   */
  static NestedField addComments(NestedField column, List<String> typeNames) {
    return replaceComments(column, mapLeafIds(column, typeNames));
  }

  private static NestedField upgradeColumn(NestedField column, List<Schema> history) {
    List<String> typeNames = parseTypeNames(column);
    if (typeNames.isEmpty()
        || typeNames.contains(STRUCT_NAME)
        || streamValues(column, /* entersStructs= */ false)
            .noneMatch(value -> value.type().isStructType())) {
      return column;
    }
    NestedField original =
        history.stream()
            .sorted(Comparator.comparingInt(Schema::schemaId))
            .map(schema -> schema.findField(column.fieldId()))
            .filter(field -> field != null && Objects.equals(field.doc(), column.doc()))
            .findFirst()
            .orElse(column);
    return replaceComments(column, mapLeafIds(original, typeNames));
  }

  /**
   * Returns no entry if {@code typeNames} were written for other values than {@code column} has.
   */
  private static Map<Integer, String> mapLeafIds(NestedField column, List<String> typeNames) {
    List<NestedField> leaves = streamValues(column, /* entersStructs= */ true).toList();
    Map<Integer, String> typeNamesById = new HashMap<>();
    if (leaves.size() == typeNames.size()) {
      leaves.forEach(
          leaf -> typeNamesById.put(leaf.fieldId(), typeNames.get(typeNamesById.size())));
    }
    return typeNamesById;
  }

  private static NestedField replaceComments(
      NestedField field, Map<Integer, String> typeNamesById) {
    return NestedField.from(field)
        .ofType(replaceNestedComments(field.type(), typeNamesById))
        .withDoc(formatComment(field, typeNamesById))
        .build();
  }

  private static @Nullable String formatComment(
      NestedField field, Map<Integer, String> typeNamesById) {
    List<String> typeNames =
        streamValues(field, /* entersStructs= */ false)
            .map(value -> typeNamesById.getOrDefault(value.fieldId(), STRUCT_NAME))
            .toList();
    return typeNames.stream()
            .anyMatch(
                name -> StoredTypes.isDeclaredType(name) || PADDED_TYPE.matcher(name).matches())
        ? PREFIX + String.join(SEPARATOR, typeNames)
        : null;
  }

  private static org.apache.iceberg.types.Type replaceNestedComments(
      org.apache.iceberg.types.Type type, Map<Integer, String> typeNamesById) {
    return switch (type) {
      case Types.StructType struct ->
          Types.StructType.of(
              struct.fields().stream()
                  .map(field -> replaceComments(field, typeNamesById))
                  .toList());
      case Types.ListType list -> {
        var elementType = replaceNestedComments(list.elementType(), typeNamesById);
        yield list.isElementOptional()
            ? Types.ListType.ofOptional(list.elementId(), elementType)
            : Types.ListType.ofRequired(list.elementId(), elementType);
      }
      case Types.MapType map -> {
        var keyType = replaceNestedComments(map.keyType(), typeNamesById);
        var valueType = replaceNestedComments(map.valueType(), typeNamesById);
        yield map.isValueOptional()
            ? Types.MapType.ofOptional(map.keyId(), map.valueId(), keyType, valueType)
            : Types.MapType.ofRequired(map.keyId(), map.valueId(), keyType, valueType);
      }
      default -> type;
    };
  }

  private static Stream<NestedField> streamValues(NestedField field, boolean entersStructs) {
    return field.type().isNestedType() && (entersStructs || !field.type().isStructType())
        ? field.type().asNestedType().fields().stream()
            .flatMap(child -> streamValues(child, entersStructs))
        : Stream.of(field);
  }
}
