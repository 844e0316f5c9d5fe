package dev.waybill.testing.write;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A generated statement, with its SQL text and its effect on rows.
 *
 * @param target the written table, or empty for a query
 * @param source the table that the statement reads or renames, or empty
 * @param partition the partition of an {@link Kind#OVERWRITE_PARTITION}
 * @param constant a positive number that the statement adds to each value. An edit changes it
 */
record ModelStatement(
    int fileIndex, Kind kind, String target, String source, int partition, int constant) {
  static final String COLUMNS = "(id BIGINT, p BIGINT, v BIGINT)";
  static final Set<Long> ALL_PARTITIONS = Set.of(0L, 1L);

  /** A row. Only the rows that other writers insert have the value 0. */
  record Row(long id, long partition, long value) {
    @Override
    public String toString() {
      return "(%d, %d, %d)".formatted(id, partition, value);
    }
  }

  enum Kind {
    CREATE("CREATE TABLE {target}{layout} AS {rows}"),
    REPLACE("CREATE OR REPLACE TABLE {target}{layout} AS {rows}"),
    CREATE_IF_ABSENT("CREATE TABLE IF NOT EXISTS {target} " + COLUMNS + "{layout}"),
    REPLACE_FROM_ITSELF(
        "CREATE OR REPLACE TABLE {target}{layout} AS SELECT * FROM {target} UNION ALL {rows}"),
    INSERT("INSERT INTO {target} {rows}"),
    OVERWRITE("INSERT OVERWRITE {target} {rows}"),
    OVERWRITE_PARTITION(
        "INSERT OVERWRITE {target} PARTITION (p = {partition})"
            + " SELECT id, v + {constant} FROM {source}"),
    DELETE(
        "DELETE FROM {target} WHERE v > 0"
            + " AND id IN (SELECT id FROM {source} WHERE (v + {constant}) % 3 > 0)"),
    UPDATE(
        "UPDATE {target} SET v = v + {constant} WHERE v > 0 AND id IN (SELECT id FROM {source})"),
    MERGE(
        "MERGE INTO {target} t"
            + " USING (SELECT id, min(p) AS p, min(v) + {constant} AS v FROM {source} GROUP BY id) s"
            + " ON t.id = s.id WHEN MATCHED AND t.v > 0 THEN UPDATE SET v = s.v"
            + " WHEN NOT MATCHED THEN INSERT *"),
    TRUNCATE("TRUNCATE {target}"),
    OPTIMIZE("OPTIMIZE {target}"),
    DROP("DROP TABLE {target}"),
    DROP_IF_PRESENT("DROP TABLE IF EXISTS {target}"),
    DROP_SCHEMA("DROP SCHEMA {schema} CASCADE"),
    RENAME("ALTER TABLE {source} RENAME TO {target}"),
    QUERY("{rows}");

    private final String template;

    Kind(String template) {
      this.template = template;
    }

    boolean hasSource() {
      return template.contains("{source}") || template.contains("{rows}");
    }

    boolean isPlainCreation() {
      return this == CREATE || this == REPLACE || this == CREATE_IF_ABSENT;
    }

    boolean isOverwrite() {
      return this == OVERWRITE || this == OVERWRITE_PARTITION;
    }

    boolean isRowChange() {
      return this == DELETE || this == UPDATE || this == MERGE;
    }

    boolean isDrop() {
      return template.startsWith("DROP");
    }

    boolean changesCatalog() {
      return template.startsWith("CREATE") || isDrop() || this == RENAME;
    }
  }

  /** Returns SQL with {@code @name} for a table, {@code $name} for its schema, and {layout}. */
  String formatSql() {
    return kind.template
        .replace("{rows}", "SELECT id, p, v + {constant} AS v FROM {source}")
        .replace("{target}", "@" + target)
        .replace("{schema}", "$" + target)
        .replace("{source}", "@" + source)
        .replace("{partition}", Integer.toString(partition))
        .replace("{constant}", Integer.toString(constant));
  }

  ModelStatement withConstant(int newConstant) {
    return new ModelStatement(fileIndex, kind, target, source, partition, newConstant);
  }

  boolean writesTable(String name) {
    return !name.isEmpty() && (target.equals(name) || (kind == Kind.RENAME && source.equals(name)));
  }

  /** Returns whether one of the two statements must run before the other. */
  boolean isOrderedWith(ModelStatement other) {
    return fileIndex == other.fileIndex
        || writesTable(other.target)
        || writesTable(other.source)
        || other.writesTable(source);
  }

  /** Returns the partitions of the target whose rows the statement discards without reading. */
  Set<Long> findReplacedPartitions(List<Row> sourceRows, boolean isPartitioned) {
    return switch (kind) {
      case CREATE, REPLACE, TRUNCATE, DROP, DROP_IF_PRESENT, DROP_SCHEMA, RENAME -> ALL_PARTITIONS;
      case OVERWRITE_PARTITION -> Set.of((long) partition);
      case OVERWRITE ->
          isPartitioned
              ? sourceRows.stream().map(Row::partition).collect(Collectors.toSet())
              : ALL_PARTITIONS;
      default -> Set.of();
    };
  }

  /** Returns the rows of the target after the statement, or the result of a query. */
  List<Row> computeRows(List<Row> targetRows, List<Row> sourceRows, boolean isPartitioned) {
    Set<Long> replacedPartitions = findReplacedPartitions(sourceRows, isPartitioned);
    List<Row> rows = new ArrayList<>(targetRows);
    rows.removeIf(row -> replacedPartitions.contains(row.partition));
    List<Row> input =
        sourceRows.stream()
            .map(row ->
                new Row(
                    row.id,
                    kind == Kind.OVERWRITE_PARTITION ? partition : row.partition,
                    row.value + constant))
            .toList();
    switch (kind) {
      case RENAME -> rows.addAll(sourceRows);
      case DELETE ->
          rows.removeIf(row -> findMatches(row, input).anyMatch(match -> match.value % 3 > 0));
      case UPDATE ->
          rows.replaceAll(row ->
              findMatches(row, input).findAny().isPresent()
                  ? new Row(row.id, row.partition, row.value + constant)
                  : row);
      case MERGE -> mergeRows(rows, input);
      default -> rows.addAll(input);
    }
    return rows;
  }

  private static Stream<Row> findMatches(Row row, List<Row> input) {
    return input.stream().filter(match -> row.value > 0 && match.id == row.id);
  }

  private static void mergeRows(List<Row> rows, List<Row> input) {
    Map<Long, Row> groups =
        input.stream()
            .collect(
                Collectors.toMap(
                    Row::id,
                    row -> row,
                    (left, right) ->
                        new Row(
                            left.id,
                            Math.min(left.partition, right.partition),
                            Math.min(left.value, right.value))));
    rows.replaceAll(row ->
        row.value > 0 && groups.containsKey(row.id)
            ? new Row(row.id, row.partition, groups.get(row.id).value)
            : row);
    Set<Long> targetIds = rows.stream().map(Row::id).collect(Collectors.toSet());
    groups.values().stream().filter(row -> !targetIds.contains(row.id)).forEach(rows::add);
  }
}
