package dev.waybill.benchmark.data;

import dev.waybill.benchmark.reference.DuckDb;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;

/** Loads the text rows of the TPC generators into DuckDB. */
final class DelimitedRows {
  private DelimitedRows() {}

  record ColumnDefinition(String name, String sqlType) {}

  /** Loads {@code lines} of fields separated by '|', and returns a query for the typed rows. */
  static String loadRows(DuckDb database, List<ColumnDefinition> columns, Stream<String> lines) {
    database.execute("CREATE TABLE lines (line VARCHAR)");
    try (DuckDBAppender appender = database.getConnection().createAppender("main", "lines")) {
      for (Iterator<String> iterator = lines.iterator(); iterator.hasNext(); ) {
        appender.beginRow().append(iterator.next()).endRow();
      }
    } catch (SQLException e) {
      throw new DuckDb.DuckDbException(e);
    }
    return IntStream.range(0, columns.size())
        .mapToObj(index ->
            "nullif(fields[%d], '')::%s AS %s"
                .formatted(index + 1, columns.get(index).sqlType(), columns.get(index).name()))
        .collect(
            Collectors.joining(
                ", ", "SELECT ", " FROM (SELECT string_split(line, '|') AS fields FROM lines)"));
  }
}
