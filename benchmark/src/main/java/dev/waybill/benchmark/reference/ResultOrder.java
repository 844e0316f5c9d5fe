package dev.waybill.benchmark.reference;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * The top-level ORDER BY of a query, according to DuckDB's parser.
 *
 * @param columnIndexes the result columns of the leading sort keys
 * @param isComplete whether every sort key is a result column
 */
record ResultOrder(List<Integer> columnIndexes, boolean isComplete) {
  static ResultOrder parse(DuckDb database, String sql, List<String> columnNames) {
    Object json =
        database
            .queryRows("SELECT json_serialize_sql(%s)::VARCHAR".formatted(DuckDb.quoteLiteral(sql)))
            .getFirst()
            .getFirst();
    // Without locations, equal expressions have equal trees.
    JsonObject query =
        JsonParser.parseString(
                String.valueOf(json).replaceAll("\"query_location\":\\d+", "\"query_location\":0"))
            .getAsJsonObject()
            .getAsJsonArray("statements")
            .get(0)
            .getAsJsonObject()
            .getAsJsonObject("node");
    List<Integer> columnIndexes = new ArrayList<>();
    for (JsonElement modifier : query.getAsJsonArray("modifiers")) {
      JsonArray orders = modifier.getAsJsonObject().getAsJsonArray("orders");
      for (JsonElement order : orders == null ? new JsonArray() : orders) {
        JsonObject key = order.getAsJsonObject().getAsJsonObject("expression");
        if (key.get("class").getAsString().equals("STAR")) {
          return new ResultOrder(IntStream.range(0, columnNames.size()).boxed().toList(), true);
        }
        int columnIndex = findColumnIndex(key, query, columnNames);
        if (columnIndex < 0) {
          return new ResultOrder(columnIndexes, false);
        }
        columnIndexes.add(columnIndex);
      }
    }
    return new ResultOrder(columnIndexes, true);
  }

  private static int findColumnIndex(JsonObject key, JsonObject query, List<String> columnNames) {
    if (key.get("class").getAsString().equals("CONSTANT")) {
      return key.getAsJsonObject("value").get("value").getAsInt() - 1;
    }
    JsonArray nameParts = key.getAsJsonArray("column_names");
    if (nameParts != null && nameParts.size() == 1) {
      int columnIndex =
          columnNames.indexOf(nameParts.get(0).getAsString().toLowerCase(Locale.ROOT));
      if (columnIndex >= 0) {
        return columnIndex;
      }
    }
    JsonArray selectList = query.getAsJsonArray("select_list");
    if (selectList == null || selectList.size() != columnNames.size()) {
      return -1;
    }
    selectList.forEach(item -> item.getAsJsonObject().addProperty("alias", ""));
    return selectList.asList().indexOf(key);
  }
}
