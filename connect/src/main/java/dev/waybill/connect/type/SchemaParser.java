package dev.waybill.connect.type;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.sql.frontend.binder.SparkVocabulary;
import dev.waybill.sql.frontend.nullability.Nullability;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnDefinitionContext;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.StatementContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.Optional;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.apache.spark.connect.proto.DataType;

/** Reads a type or a list of columns, in DDL or in Spark's JSON form. */
public final class SchemaParser {
  private SchemaParser() {}

  public static DataType parseSchema(String text) {
    if (text.strip().startsWith("{") || text.strip().startsWith("\"")) {
      return decodeJson(JsonParser.parseString(text));
    }
    return tryParse("SELECT CAST(NULL AS %s)", text)
        .map(SchemaParser::resolveFirstType)
        .or(() -> tryParse("CREATE TABLE t (%s)", text).map(SchemaParser::resolveColumns))
        .or(() ->
            tryParse("SELECT CAST(NULL AS STRUCT<%s >)", text).map(SchemaParser::resolveFirstType))
        .orElseThrow(() ->
            new WaybillException(
                ErrorCode.SYNTAX_ERROR,
                "Expected a type or a list of columns, but found: " + text));
  }

  /** Returns the DDL of a list of columns. */
  public static String formatColumns(DataType schema) {
    return schema.getStruct().getFieldsList().stream()
        .map(field ->
            SqlText.quoteName(field.getName())
                + " "
                + DataTypes.formatType(DataTypes.decodeType(field.getDataType())))
        .collect(Collectors.joining(", "));
  }

  private static Optional<StatementContext> tryParse(String template, String text) {
    try {
      return Optional.of(SqlText.parseStatement(template.replace("%s", text)));
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  private static DataType resolveFirstType(ParserRuleContext syntax) {
    DataTypeContext type = Syntax.findNodes(syntax, DataTypeContext.class).getFirst();
    return DataTypes.applyNullability(
        DataTypes.encodeType(SparkVocabulary.resolveDataType(type)),
        Nullability.ofDeclaredType(type));
  }

  private static DataType resolveColumns(StatementContext statement) {
    return DataTypes.createStruct(
        Lists.map(
            Syntax.findNodes(statement, ColumnDefinitionContext.class),
            column ->
                DataType.StructField.newBuilder()
                    .setName(Syntax.getIdentifier(column.identifier()))
                    .setDataType(resolveFirstType(column))
                    .setNullable(column.NOT() == null)
                    .build()));
  }

  private static DataType decodeJson(JsonElement json) {
    if (json.isJsonPrimitive()) {
      return parseSchema(json.getAsString());
    }
    JsonObject object = json.getAsJsonObject();
    DataType.Builder type = DataType.newBuilder();
    switch (object.get("type").getAsString()) {
      case "array" ->
          type.getArrayBuilder()
              .setElementType(decodeJson(object.get("elementType")))
              .setContainsNull(object.get("containsNull").getAsBoolean());
      case "map" ->
          type.getMapBuilder()
              .setKeyType(decodeJson(object.get("keyType")))
              .setValueType(decodeJson(object.get("valueType")))
              .setValueContainsNull(object.get("valueContainsNull").getAsBoolean());
      case "struct" ->
          type.getStructBuilder()
              .addAllFields(
                  Lists.map(
                      object.getAsJsonArray("fields").asList(),
                      field -> decodeField(field.getAsJsonObject())));
      default -> throw Refusals.createUnsupported("A user-defined type");
    }
    return type.build();
  }

  private static DataType.StructField decodeField(JsonObject json) {
    var field =
        DataType.StructField.newBuilder()
            .setName(json.get("name").getAsString())
            .setDataType(decodeJson(json.get("type")))
            .setNullable(!json.has("nullable") || json.get("nullable").getAsBoolean());
    if (json.get("metadata") instanceof JsonObject metadata && !metadata.isEmpty()) {
      if (metadata.has("__COLLATIONS")) {
        throw Refusals.createUnsupported("A collation");
      }
      field.setMetadata(metadata.toString());
    }
    return field.build();
  }
}
