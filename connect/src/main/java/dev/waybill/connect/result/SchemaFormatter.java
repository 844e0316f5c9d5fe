package dev.waybill.connect.result;

import dev.waybill.connect.type.DataTypes;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import org.apache.spark.connect.proto.DataType;

/** Formats a schema as {@code DataFrame.printSchema} prints it. */
public final class SchemaFormatter {
  private SchemaFormatter() {}

  /** A {@code maxDepth} of 0 or less prints every level. */
  public static String formatTree(DataType schema, int maxDepth) {
    return "root\n" + formatChildren(schema, " |", maxDepth > 0 ? maxDepth : Integer.MAX_VALUE);
  }

  private static String formatChildren(DataType type, String prefix, int depth) {
    if (depth == 0) {
      return "";
    }
    return switch (type.getKindCase()) {
      case STRUCT ->
          String.join(
              "",
              Lists.map(
                  type.getStruct().getFieldsList(),
                  field ->
                      formatNode(
                          field.getName(),
                          field.getDataType(),
                          " (nullable = " + field.getNullable() + ")",
                          prefix,
                          depth)));
      case ARRAY ->
          formatNode(
              "element",
              type.getArray().getElementType(),
              " (containsNull = " + type.getArray().getContainsNull() + ")",
              prefix,
              depth);
      case MAP ->
          formatNode("key", type.getMap().getKeyType(), "", prefix, depth)
              + formatNode(
                  "value",
                  type.getMap().getValueType(),
                  " (valueContainsNull = " + type.getMap().getValueContainsNull() + ")",
                  prefix,
                  depth);
      default -> "";
    };
  }

  private static String formatNode(
      String name, DataType type, String suffix, String prefix, int depth) {
    String typeName =
        switch (type.getKindCase()) {
          case BYTE, SHORT, INTEGER, LONG, STRUCT, ARRAY, MAP ->
              Syntax.foldCase(type.getKindCase().name());
          default -> DataTypes.formatType(DataTypes.decodeType(type));
        };
    return prefix
        + "-- "
        + name
        + ": "
        + typeName
        + suffix
        + "\n"
        + formatChildren(type, prefix + "    |", depth - 1);
  }
}
