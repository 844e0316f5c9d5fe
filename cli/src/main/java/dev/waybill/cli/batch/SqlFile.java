package dev.waybill.cli.batch;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.UsageException;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.sql.frontend.SqlFrontend;
import dev.waybill.sql.frontend.StatementNames;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a batch.
 *
 * @param error present if the file is unreadable or has a syntax error, which fails only this query
 */
record SqlFile(
    String name, Path path, String sql, StatementNames names, @Nullable QueryError error) {
  private static final String EXTENSION = ".sql";
  private static final long MAX_FILE_BYTES = 8 << 20;
  private static final StatementNames NO_NAMES = new StatementNames(null, null, Set.of());
  private static final Pattern DEFINITION_KEYWORD = Pattern.compile("(?i)\\b(create|drop)\\b");

  /** Loads the given files and the {@code *.sql} files directly in the given directories. */
  static List<SqlFile> loadFiles(List<Path> paths) {
    Map<String, SqlFile> files = new LinkedHashMap<>();
    for (Path path : paths.stream().flatMap(SqlFile::expandPath).toList()) {
      SqlFile file = readFile(path);
      SqlFile other = files.put(file.name().toLowerCase(Locale.ROOT), file);
      if (other != null) {
        throw new UsageException(
            "%s and %s have the same name, so they would write the same output"
                .formatted(other.path(), path));
      }
    }
    if (files.isEmpty()) {
      throw new UsageException("No SQL files found in " + paths);
    }
    // Only CREATE and DROP cause dependencies, so other batches do not pay for loading the parser.
    boolean mayHaveDependencies =
        files.values().stream().anyMatch(file -> DEFINITION_KEYWORD.matcher(file.sql()).find());
    return files.values().stream()
        .map(file -> mayHaveDependencies && file.error() == null ? file.parseNames() : file)
        .toList();
  }

  /** Returns whether the statement creates or drops a table or view, and so has no result file. */
  boolean isDefinition() {
    return names.createdName() != null || names.droppedName() != null;
  }

  private static Stream<Path> expandPath(Path path) {
    if (!Files.exists(path)) {
      throw new UsageException("No such SQL file or directory: " + path);
    }
    return Files.isDirectory(path)
        ? LocalFiles.listEntries(path).stream()
            .filter(entry ->
                hasExtension(entry)
                    && Files.isRegularFile(entry)
                    && !entry.getFileName().toString().startsWith("."))
        : Stream.of(path);
  }

  private static boolean hasExtension(Path path) {
    return path.getFileName().toString().toLowerCase(Locale.ROOT).endsWith(EXTENSION);
  }

  private static SqlFile readFile(Path path) {
    String fileName = path.getFileName().toString();
    String name =
        hasExtension(path)
            ? fileName.substring(0, fileName.length() - EXTENSION.length())
            : fileName;
    try {
      return new SqlFile(name, path, readSql(path), NO_NAMES, null);
    } catch (WaybillException e) {
      return new SqlFile(
          name, path, "", NO_NAMES, new QueryError(ErrorCode.INVALID_ARGUMENT, e.getMessage()));
    }
  }

  private static String readSql(Path path) {
    long sizeBytes = path.toFile().length();
    if (sizeBytes > MAX_FILE_BYTES) {
      throw new UsageException(
          "%s has %d bytes; the limit is %d".formatted(path, sizeBytes, MAX_FILE_BYTES));
    }
    return LocalFiles.readText(path);
  }

  private SqlFile parseNames() {
    try {
      return new SqlFile(name, path, sql, SqlFrontend.findNames(sql), null);
    } catch (WaybillException e) {
      // The dependents of an unparsable CREATE must be canceled, or they would read an old table.
      var names = new StatementNames(SqlFrontend.findCreatedName(sql), null, Set.of());
      return new SqlFile(name, path, sql, names, new QueryError(e.getCode(), e.getMessage()));
    }
  }
}
