package dev.waybill.benchmark.reference;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** An in-memory DuckDB database with unchecked exceptions. Not thread-safe. */
public final class DuckDb implements AutoCloseable {
  private final DuckDBConnection connection;

  /** An error that DuckDB reported. */
  public static final class DuckDbException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DuckDbException(SQLException cause) {
      super(cause.getMessage(), cause);
    }
  }

  public DuckDb(int threadCount) {
    var properties = new Properties();
    properties.setProperty("autoinstall_known_extensions", "false");
    properties.setProperty("threads", Integer.toString(threadCount));
    properties.setProperty(
        "temp_directory",
        Path.of(System.getProperty("java.io.tmpdir"), "duckdb-" + UUID.randomUUID()).toString());
    try {
      connection = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:", properties);
    } catch (SQLException e) {
      throw new DuckDbException(e);
    }
    execute("SET TimeZone = 'UTC'");
  }

  public static String quoteLiteral(Object value) {
    return "'" + value.toString().replace("'", "''") + "'";
  }

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public DuckDBConnection getConnection() {
    return connection;
  }

  /** Creates one view for each table directory and each Parquet file in {@code dataDirectory}. */
  public void registerTables(Path dataDirectory) {
    try (Stream<Path> entries = Files.list(dataDirectory)) {
      for (Path entry : entries.toList()) {
        String name = entry.getFileName().toString();
        boolean isDirectory = Files.isDirectory(entry);
        if (!name.matches("[_.].*") && (isDirectory || name.endsWith(".parquet"))) {
          execute(
              "CREATE OR REPLACE VIEW %s AS FROM read_parquet(%s)"
                  .formatted(
                      quoteIdentifier(name.replaceFirst("\\.parquet$", "")),
                      quoteLiteral(isDirectory ? entry + "/**/*.parquet" : entry)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void execute(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new DuckDbException(e);
    }
  }

  /** Returns the rows of {@code sql} as the JDBC driver boxes them. */
  public List<List<@Nullable Object>> queryRows(String sql) {
    try (Statement statement = connection.createStatement();
        ResultSet resultSet = statement.executeQuery(sql)) {
      int columnCount = resultSet.getMetaData().getColumnCount();
      List<List<@Nullable Object>> rows = new ArrayList<>();
      while (resultSet.next()) {
        List<@Nullable Object> row = new ArrayList<>(columnCount);
        for (int ordinal = 1; ordinal <= columnCount; ordinal++) {
          row.add(resultSet.getObject(ordinal));
        }
        rows.add(row);
      }
      return rows;
    } catch (SQLException e) {
      throw new DuckDbException(e);
    }
  }

  /** Writes the rows of {@code sql} to {@code file}, and creates its parent directories. */
  public void writeParquet(String sql, Path file) {
    try {
      Files.createDirectories(file.toAbsolutePath().getParent());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    execute("COPY (%s\n) TO %s (FORMAT parquet)".formatted(sql, quoteLiteral(file)));
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new DuckDbException(e);
    }
  }
}
