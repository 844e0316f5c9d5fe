package dev.waybill.connect.relation;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A column as a DataFrame program sees it.
 *
 * @param id identifies it through the operators that pass it on. An alias has a new id
 * @param column where the SQL has its values. Several attributes can share one
 * @param qualifier the parts of its table's name or alias
 * @param metadata a JSON object, or empty
 */
record Attribute(int id, Column column, String name, List<String> qualifier, String metadata) {
  private static final String DUPLICATE_KEY = "__is_duplicate";

  /** Marks a repetition of an attribute in a union, which does not make its name ambiguous. */
  Attribute markDuplicate() {
    JsonObject object =
        metadata.isEmpty() ? new JsonObject() : JsonParser.parseString(metadata).getAsJsonObject();
    object.add(DUPLICATE_KEY, JsonNull.INSTANCE);
    return withMetadata(object.toString());
  }

  boolean isDuplicate() {
    return metadata.contains('"' + DUPLICATE_KEY + '"');
  }

  Attribute withName(String newName) {
    return new Attribute(id, column, newName, qualifier, metadata);
  }

  Attribute withColumn(Column newColumn) {
    return new Attribute(id, newColumn, name, qualifier, metadata);
  }

  Attribute withQualifier(List<String> newQualifier) {
    return new Attribute(id, column, name, newQualifier, metadata);
  }

  Attribute withMetadata(String newMetadata) {
    return new Attribute(id, column, name, qualifier, newMetadata);
  }

  boolean hasName(String otherName) {
    return name.equalsIgnoreCase(otherName);
  }

  /** Returns whether the qualifier ends with {@code parts}. */
  boolean hasQualifier(List<String> parts) {
    int offset = qualifier.size() - parts.size();
    return offset >= 0
        && IntStream.range(0, parts.size())
            .allMatch(index -> qualifier.get(offset + index).equalsIgnoreCase(parts.get(index)));
  }

  String formatName() {
    return String.join(".", Lists.map(concatenate(qualifier, List.of(name)), SqlText::quoteName));
  }
}
