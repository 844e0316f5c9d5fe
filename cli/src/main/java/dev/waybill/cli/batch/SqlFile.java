package dev.waybill.cli.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.UsageException;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.query.RunRequest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One statement of a batch. An unreadable file has an error, which fails only its statement. */
record SqlFile(Path path, RunRequest.Statement statement) {
  private static final Pattern EXTENSION = Pattern.compile("(?i)\\.[sh]ql$");
  private static final long MAX_FILE_BYTES = 8 << 20;
  private static final int PREFIX_BYTES = 16 << 10;

  /**
   * Loads the given files and the {@code *.sql} and {@code *.hql} files directly in the given
   * directories.
   */
  static List<SqlFile> loadFiles(List<Path> paths) {
    return readFiles(paths, /* isRecursive= */ false);
  }

  /** Also searches subdirectories. The statement of {@code a/b.sql} has the name {@code a:b}. */
  static List<SqlFile> loadFilesRecursively(List<Path> paths) {
    return readFiles(paths, /* isRecursive= */ true);
  }

  private static List<SqlFile> readFiles(List<Path> paths, boolean isRecursive) {
    Map<String, SqlFile> files = new LinkedHashMap<>();
    for (SqlFile file : paths.stream().flatMap(path -> readPath(path, isRecursive)).toList()) {
      SqlFile other = files.put(file.statement().name().toLowerCase(Locale.ROOT), file);
      if (other != null) {
        throw new UsageException(
            "%s and %s have the same name, so they would write the same output"
                .formatted(other.path(), file.path()));
      }
    }
    if (files.isEmpty()) {
      throw new UsageException("No SQL files found in " + paths);
    }
    return List.copyOf(files.values());
  }

  /** Returns the path of each file by the name of its statement. */
  static Map<String, Path> getPathsByName(List<SqlFile> files) {
    return files.stream().collect(Collectors.toMap(file -> file.statement().name(), SqlFile::path));
  }

  private static Stream<SqlFile> readPath(Path path, boolean isRecursive) {
    if (!Files.exists(path)) {
      throw new UsageException("No such SQL file or directory: " + path);
    }
    return Files.isDirectory(path)
        ? readDirectory(path, "", isRecursive).stream()
        : Stream.of(readFile(path, ""));
  }

  private static List<SqlFile> readDirectory(
      Path directory, String namePrefix, boolean isRecursive) {
    List<SqlFile> files = new ArrayList<>();
    for (Path entry : LocalFiles.listEntries(directory)) {
      String entryName = entry.getFileName().toString();
      if (entryName.startsWith(".")) {
        continue;
      }
      if (isRecursive && Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
        files.addAll(readDirectory(entry, namePrefix + entryName + ":", isRecursive));
      } else if (hasExtension(entry) && Files.isRegularFile(entry)) {
        files.add(readFile(entry, namePrefix));
      }
    }
    return files;
  }

  private static boolean hasExtension(Path path) {
    return EXTENSION.matcher(path.getFileName().toString()).find();
  }

  private static SqlFile readFile(Path path, String namePrefix) {
    String fileName = path.getFileName().toString();
    String name = namePrefix + EXTENSION.matcher(fileName).replaceFirst("");
    try {
      return new SqlFile(path, new RunRequest.Statement(name, readSql(path), null));
    } catch (WaybillException e) {
      return new SqlFile(path, new RunRequest.Statement(name, readPrefix(path), e.getMessage()));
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

  /** Returns the start of an invalid file, so that the readers of a table that it creates wait. */
  private static String readPrefix(Path path) {
    try (InputStream input = Files.newInputStream(path)) {
      return new String(input.readNBytes(PREFIX_BYTES), UTF_8).replace("\uFEFF", "");
    } catch (IOException _) {
      return "";
    }
  }
}
