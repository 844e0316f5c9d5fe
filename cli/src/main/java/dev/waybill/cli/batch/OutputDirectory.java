package dev.waybill.cli.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.cli.support.DirectoryLock;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.UsageException;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.server.Locations;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The locked output directory of a run. No reader sees a partial output in it. */
final class OutputDirectory implements AutoCloseable {
  private static final String SUCCESS_MARKER = "_SUCCESS";
  private static final String PREVIOUS_DIRECTORY = "_previous";
  private static final String STORE_DIRECTORY = "_store";
  private static final String TABLE_MARKER = "_WAYBILL_TABLE";

  private final Path directory;
  private final DirectoryLock lock;

  OutputDirectory(Path directory) {
    this.directory = directory;
    lock = DirectoryLock.acquire(directory, "another run");
    LocalFiles.deleteRecursively(directory.resolve(SUCCESS_MARKER));
    LocalFiles.runAction("sync", directory, LocalFiles::syncPath);
    LocalFiles.listEntries(directory).stream()
        .filter(entry -> entry.getFileName().toString().startsWith(LocalFiles.TEMPORARY_PREFIX))
        .forEach(LocalFiles::deleteRecursively);
  }

  /** Refuses a {@code directory} whose files would become table input or could replace it. */
  static void checkNoOverlap(Path directory, Collection<String> sourceLocations) {
    for (String source :
        sourceLocations.stream().flatMap(OutputDirectory::addLinkedEntries).toList()) {
      if (Locations.contains(source, directory.toString())
          || Locations.contains(directory.toString(), source)) {
        throw new UsageException(
            "The output directory %s overlaps the source location %s".formatted(directory, source));
      }
    }
  }

  /** Returns {@code location} and its entries that are symbolic links, which may lead elsewhere. */
  private static Stream<String> addLinkedEntries(String location) {
    Path path = Path.of(Locations.toAbsolute(location));
    Stream<Path> entries =
        path.isAbsolute() && Files.isDirectory(path) && Files.isReadable(path)
            ? LocalFiles.listEntries(path).stream()
            : Stream.empty();
    return Stream.concat(
        Stream.of(location), entries.filter(Files::isSymbolicLink).map(Path::toString));
  }

  Path getResultFile(String queryName) {
    return directory.resolve(queryName + ".parquet");
  }

  /**
   * Returns the store that a temporary cluster keeps for {@code runId}, and deletes those of other
   * ids.
   */
  Path prepareStore(String runId) {
    Path stores = directory.resolve(STORE_DIRECTORY);
    Path store = stores.resolve(UUID.nameUUIDFromBytes(runId.getBytes(UTF_8)).toString());
    LocalFiles.listEntries(stores).stream()
        .filter(entry -> !entry.equals(store))
        .forEach(LocalFiles::deleteRecursively);
    return store;
  }

  /** Lets {@code writer} fill a new directory, which then replaces that of the table. */
  void writeTable(String tableName, Consumer<Path> writer) {
    Path tableDirectory =
        findTableDirectory(tableName)
            .orElseThrow(() ->
                new WaybillException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Cannot save table '%s' in %s: the name is not a valid directory name, or an entry with that name is not a created table"
                        .formatted(tableName, directory)));
    LocalFiles.writeAtomically(
        tableDirectory,
        temporaryDirectory -> {
          Files.createFile(Files.createDirectory(temporaryDirectory).resolve(TABLE_MARKER));
          writer.accept(temporaryDirectory);
          moveToPrevious(tableDirectory);
        });
  }

  /**
   * Moves what an earlier run wrote for {@code file}, so that it is not mistaken for current
   * output.
   */
  void retireOutput(SqlFile file) {
    moveToPrevious(getResultFile(file.name()));
    retireTable(file.names().createdName());
  }

  /** Moves the outputs that the successful CREATE or DROP in {@code file} has made obsolete. */
  void retireObsoleteOutput(SqlFile file) {
    moveToPrevious(getResultFile(file.name()));
    retireTable(file.names().droppedName());
  }

  void writeSuccessMarker() {
    LocalFiles.writeTextAtomically(directory.resolve(SUCCESS_MARKER), "");
  }

  @Override
  public void close() {
    lock.close();
  }

  private void retireTable(@Nullable String tableName) {
    Optional.ofNullable(tableName)
        .flatMap(this::findTableDirectory)
        .ifPresent(this::moveToPrevious);
  }

  private Optional<Path> findTableDirectory(String tableName) {
    return Optional.of(tableName)
        .filter(name -> name.matches("[^_./\\\\\\p{Cntrl}][^/\\\\\\p{Cntrl}]*"))
        .map(directory::resolve)
        .filter(path ->
            !Files.exists(path, LinkOption.NOFOLLOW_LINKS)
                || Files.exists(path.resolve(TABLE_MARKER)));
  }

  private void moveToPrevious(Path output) {
    if (Files.exists(output)) {
      LocalFiles.runAction(
          "move",
          output,
          _ -> {
            Path target =
                Files.createDirectories(directory.resolve(PREVIOUS_DIRECTORY))
                    .resolve(output.getFileName());
            LocalFiles.deleteRecursively(target);
            Files.move(output, target, StandardCopyOption.ATOMIC_MOVE);
            LocalFiles.syncPath(directory);
          });
    }
  }
}
