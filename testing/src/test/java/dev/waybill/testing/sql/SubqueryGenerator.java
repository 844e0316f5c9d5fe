package dev.waybill.testing.sql;

import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Generates deterministic queries in which any operator can lie between a subquery and its outer
 * references. Every relation has the integer columns {@code x} and {@code y}.
 */
final class SubqueryGenerator {
  private static final List<Integer> TABLE_ROW_COUNTS = List.of(7, 6, 5, 4, 0);
  private static final int VALUE_COUNT = 4;
  private static final int MAX_NESTED_QUERY_COUNT = 4;

  private final Random random;
  private int aliasCount;
  private int remainingQueryCount;

  /** The columns that an expression can reference. */
  private record Columns(List<String> local, List<String> outer) {
    List<String> getAll() {
      return Lists.union(local, outer);
    }
  }

  SubqueryGenerator(long seed) {
    random = new Random(seed);
  }

  List<String> generateTables() {
    List<String> statements = new ArrayList<>();
    for (int tableIndex = 0; tableIndex < TABLE_ROW_COUNTS.size(); tableIndex++) {
      statements.add("CREATE TABLE t%d (x INTEGER, y BIGINT)".formatted(tableIndex));
      for (int rowIndex = 0; rowIndex < TABLE_ROW_COUNTS.get(tableIndex); rowIndex++) {
        statements.add(
            "INSERT INTO t%d VALUES (%s, %s)"
                .formatted(tableIndex, generateCell(), generateCell()));
      }
    }
    return statements;
  }

  String generateQuery() {
    aliasCount = 0;
    remainingQueryCount = random.nextInt(MAX_NESTED_QUERY_COUNT);
    var columns = new Columns(List.of("r.x", "r.y"), List.of());
    String table = "t" + random.nextInt(2) + " r";
    return switch (random.nextInt(4)) {
      case 0 -> "SELECT *, %s FROM %s".formatted(generateScalarSubquery(columns), table);
      case 1 -> "SELECT *, %s FROM %s".formatted(generateSubqueryCondition(columns), table);
      case 2 -> "SELECT * FROM %s WHERE %s".formatted(table, generateSubqueryCondition(columns));
      default ->
          "SELECT * FROM %s %s JOIN LATERAL (%s) s ON true"
              .formatted(table, pickText("INNER", "LEFT"), generateRows(columns.local()));
    };
  }

  private String generateRows(List<String> outer) {
    if (shouldNest()) {
      return "(%s) %s %s (%s)"
          .formatted(
              generateRows(outer),
              pickText("UNION", "INTERSECT", "EXCEPT"),
              pickText("ALL", ""),
              generateRows(outer));
    }
    var columns = new Columns(new ArrayList<>(), outer);
    String input = generateFromAndWhere(columns);
    String key = pickElement(columns.local());
    return switch (random.nextInt(8)) {
      case 0 -> "SELECT DISTINCT %s AS x, %s AS y %s".formatted(key, generateValue(columns), input);
      case 1 ->
          "SELECT %s AS x, %s AS y %s %s"
              .formatted(
                  generateAggregate(columns),
                  generateAggregate(columns),
                  input,
                  pickText("", "HAVING count(*) < 2"));
      case 2 ->
          "SELECT %s AS x, %s AS y %s GROUP BY %s"
              .formatted(key, generateAggregate(columns), input, key);
      case 3 ->
          "SELECT %s AS x, %s AS y %s ORDER BY 1 DESC, 2 LIMIT 2 OFFSET %d"
              .formatted(key, generateValue(columns), input, random.nextInt(2));
      case 4 ->
          "SELECT %s AS x, %s OVER (%s BY %s) AS y %s"
              .formatted(
                  key,
                  pickText("rank()", "count(*)"),
                  pickText("ORDER", "PARTITION"),
                  pickElement(columns.local()),
                  input);
      default ->
          "SELECT %s AS x, %s AS y %s"
              .formatted(generateValue(columns), generateValue(columns), input);
    };
  }

  /** Adds the columns of the generated tables to {@code columns}. */
  private String generateFromAndWhere(Columns columns) {
    String from = "FROM " + generateTable(columns);
    if (random.nextInt(4) == 0) {
      String type = pickText("INNER", "LEFT", "RIGHT", "FULL");
      String right = generateTable(columns);
      // DuckDB refuses outer references in the condition of an outer join.
      String condition =
          type.equals("INNER")
              ? generateCondition(columns)
              : columns.local().get(random.nextInt(2))
                  + " = "
                  + columns.local().get(2 + random.nextInt(2));
      from += " %s JOIN %s ON %s".formatted(type, right, condition);
    }
    return random.nextInt(5) == 0 ? from : from + " WHERE " + generateCondition(columns);
  }

  private String generateTable(Columns columns) {
    String table =
        shouldNest()
            ? "(" + generateRows(columns.outer()) + ")"
            : "t" + random.nextInt(4 * TABLE_ROW_COUNTS.size() - 3) / 4;
    String alias = "a" + aliasCount++;
    columns.local().addAll(List.of(alias + ".x", alias + ".y"));
    return table + " " + alias;
  }

  private String generateCondition(Columns columns) {
    if (shouldNest()) {
      return generateSubqueryCondition(columns);
    }
    String local = pickElement(columns.local());
    return switch (random.nextInt(8)) {
      case 0, 1 ->
          "(%s %s %s)"
              .formatted(
                  generateCondition(columns),
                  pickText("AND", "AND", "OR"),
                  generateCondition(columns));
      case 2 ->
          "(%s IS %s DISTINCT FROM %s)"
              .formatted(local, pickText("NOT", ""), generateValue(columns));
      case 3, 4 ->
          "%s %s %s".formatted(generateValue(columns), pickOperator(), generateValue(columns));
      default -> local + " = " + pickElement(columns.outer());
    };
  }

  private String generateSubqueryCondition(Columns columns) {
    String rows =
        "(SELECT q.%s FROM (%s) q)".formatted(pickText("x", "y"), generateRows(columns.getAll()));
    return switch (random.nextInt(3)) {
      case 0 -> pickText("EXISTS ", "NOT EXISTS ") + rows;
      case 1 -> generateValue(columns) + pickText(" IN ", " NOT IN ") + rows;
      default ->
          "%s %s %s %s"
              .formatted(generateValue(columns), pickOperator(), pickText("ANY", "ALL"), rows);
    };
  }

  private String generateScalarSubquery(Columns enclosing) {
    var columns = new Columns(new ArrayList<>(), enclosing.getAll());
    String input = generateFromAndWhere(columns);
    return switch (random.nextInt(8)) {
      case 0 ->
          "(SELECT DISTINCT %s %s)".formatted(pickText("1", pickElement(columns.outer())), input);
      case 1, 2 -> "(SELECT %s %s ORDER BY 1 LIMIT 1)".formatted(generateValue(columns), input);
      case 3 ->
          "(SELECT %s + %s %s)"
              .formatted(generateAggregate(columns), pickElement(columns.outer()), input);
      default -> "(SELECT %s %s)".formatted(generateAggregate(columns), input);
    };
  }

  private String generateAggregate(Columns columns) {
    if (random.nextInt(4) == 0) {
      return "count(*)";
    }
    return "%s(%s%s)"
        .formatted(
            pickText("count", "sum", "min", "max"),
            pickElement(columns.local()),
            random.nextInt(4) == 0 ? " + " + generateValue(columns) : "");
  }

  private String generateValue(Columns columns) {
    if (shouldNest()) {
      return generateScalarSubquery(columns);
    }
    String column = pickElement(columns.getAll());
    return switch (random.nextInt(8)) {
      case 0 -> column + " + 1";
      case 1 -> "coalesce(%s, %d)".formatted(column, random.nextInt(VALUE_COUNT));
      case 2 -> String.valueOf(random.nextInt(VALUE_COUNT));
      case 3, 4 -> pickElement(columns.local());
      default -> column;
    };
  }

  private String generateCell() {
    return random.nextInt(5) == 0 ? "NULL" : String.valueOf(random.nextInt(VALUE_COUNT));
  }

  private boolean shouldNest() {
    return random.nextInt(4) == 0 && remainingQueryCount-- > 0;
  }

  private String pickOperator() {
    return pickText("=", "<>", "<", "<=", ">", ">=");
  }

  private String pickText(String... choices) {
    return pickElement(List.of(choices));
  }

  private String pickElement(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
