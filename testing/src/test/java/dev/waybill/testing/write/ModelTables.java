package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.testing.write.ModelStatement.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the real tables of one seed, and applies changes from outside the run to both sides. */
final class ModelTables {
  private final ModelCluster cluster;
  private final RepetitionModel model;
  private final List<String> history;
  private final Random random;
  private final String namePrefix;
  private final boolean isPartitioned;
  private final boolean usesRestCatalog;
  private long rowCount;
  private String viewedTable = "none";

  ModelTables(
      ModelCluster cluster,
      RepetitionModel model,
      List<String> history,
      Random random,
      long seed,
      boolean isPartitioned,
      boolean usesRestCatalog) {
    this.cluster = cluster;
    this.model = model;
    this.history = history;
    this.random = random;
    this.isPartitioned = isPartitioned;
    this.usesRestCatalog = usesRestCatalog;
    namePrefix = "s" + seed + "_";
  }

  static Row parseRow(List<Object> values) {
    return new Row((Long) values.get(0), (Long) values.get(1), (Long) values.get(2));
  }

  static void assertEqualTables(
      String description, Map<String, List<Row>> actual, Map<String, List<Row>> expected) {
    assertThat(actual.keySet()).as("the tables after %s", description).isEqualTo(expected.keySet());
    expected.forEach((name, rows) ->
        assertThat(actual.get(name))
            .as("the rows of @%s after %s", name, description)
            .containsExactlyInAnyOrderElementsOf(rows));
  }

  /** Replaces the placeholders of {@link ModelStatement#formatSql}. */
  String qualifySql(String sql) {
    String name = namePrefix + "$1";
    return sql.replace("{layout}", isPartitioned ? " PARTITIONED BY (p)" : "")
        .replaceAll("(?<!DELETE|name) FROM @" + viewedTable, " FROM @v")
        .replaceAll("@([a-d])", usesRestCatalog ? ModelCluster.REST_PREFIX + name : name + ".t")
        .replaceAll("[@$](\\w)", name);
  }

  Path getFeedDirectory(String feed) {
    return cluster.getDataDirectory().resolve(namePrefix + feed);
  }

  void addFeedFile(String feed) {
    Row row = generateRow();
    history.add("add a file with %s to @%s".formatted(row, feed));
    cluster.writeParquet(formatQuery(List.of(row)), getFeedFile(feed, row));
    addModelRow(feed, row);
  }

  void replaceFeedFile(String feed) throws IOException {
    Row row = ModelRunGenerator.chooseElement(random, model.getRows(feed));
    history.add("remove the file with %s from @%s".formatted(row, feed));
    Files.delete(getFeedFile(feed, row));
    removeModelRow(feed, row);
    addFeedFile(feed);
  }

  void createTable(String table) {
    List<Row> rows = List.of(generateRow(), generateRow());
    executeWrite("CREATE OR REPLACE TABLE @%s{layout} AS %s".formatted(table, formatQuery(rows)));
    model.applyForeignCreation(table, rows);
  }

  /** Makes all later statements read {@code table} through a stored view. */
  void createView(String table) {
    executeWrite("CREATE VIEW @v AS SELECT * FROM @" + table);
    viewedTable = table;
  }

  void insertForeignRow(String table) {
    rowCount++;
    var row = new Row(-rowCount, random.nextInt(2), 0);
    executeWrite("INSERT INTO @%s VALUES %s".formatted(table, row));
    addModelRow(table, row);
  }

  /** Creates, replaces or compacts {@code table}, or inserts or deletes a row. */
  void writeForeignChange(String table) {
    if (!model.getTables().containsKey(table) || random.nextInt(8) == 0) {
      createTable(table);
    } else if (random.nextInt(8) == 0) {
      executeWrite("OPTIMIZE @" + table);
      executeWrite("VACUUM @%s RETAIN 0 DAYS".formatted(table));
      model.applyForeignWrite(table, model.getRows(table), Set.of());
    } else if (model.getRows(table).isEmpty() || random.nextInt(3) > 0) {
      insertForeignRow(table);
    } else {
      Row row = ModelRunGenerator.chooseElement(random, model.getRows(table));
      executeWrite(
          "DELETE FROM @%s WHERE id = %d AND p = %d AND v = %d"
              .formatted(table, row.id(), row.partition(), row.value()));
      removeModelRow(table, row);
    }
  }

  Map<String, List<Row>> readTables() {
    Map<String, List<Row>> tables = new TreeMap<>();
    ModelRunGenerator.TABLES.stream()
        .filter(name -> cluster.hasTable(qualifySql("@" + name)))
        .forEach(name -> tables.put(name, new ArrayList<>()));
    if (!tables.isEmpty()) {
      String sql =
          tables.keySet().stream()
              .map(name -> "SELECT id, p, v, '%s' AS name FROM @%s".formatted(name, name))
              .collect(Collectors.joining(" UNION ALL "));
      for (List<Object> values : cluster.readResult(cluster.executeSuccessfully(qualifySql(sql)))) {
        tables.get(values.getLast().toString()).add(parseRow(values));
      }
    }
    return tables;
  }

  private static String formatQuery(List<Row> rows) {
    return "SELECT id::BIGINT AS id, p::BIGINT AS p, v::BIGINT AS v FROM (VALUES %s) r(id, p, v)"
        .formatted(rows.stream().map(Row::toString).collect(Collectors.joining(", ")));
  }

  /** Returns a row with a unique value. Ids recur, so that DELETE, UPDATE and MERGE match rows. */
  private Row generateRow() {
    rowCount++;
    return new Row(1 + random.nextInt(3), random.nextInt(2), rowCount * 10_000);
  }

  private Path getFeedFile(String feed, Row row) {
    return getFeedDirectory(feed).resolve(row.value() + ".parquet");
  }

  private void executeWrite(String sql) {
    history.add("outside the run: " + sql);
    cluster.executeSuccessfully(qualifySql(sql));
  }

  private void addModelRow(String table, Row row) {
    List<Row> rows = Stream.concat(model.getRows(table).stream(), Stream.of(row)).toList();
    model.applyForeignWrite(table, rows, Set.of(row.partition()));
  }

  private void removeModelRow(String table, Row row) {
    List<Row> rows = model.getRows(table).stream().filter(other -> !other.equals(row)).toList();
    model.applyForeignWrite(table, rows, Set.of(row.partition()));
  }
}
