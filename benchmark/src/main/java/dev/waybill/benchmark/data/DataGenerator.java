package dev.waybill.benchmark.data;

import dev.waybill.benchmark.reference.DuckDb;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Predicate;

/** Writes a data set as Parquet, with one directory per table. */
public interface DataGenerator {
  /** One file. {@code source} prepares a private database and returns the query for the rows. */
  record GeneratedFile(String tableName, int fileIndex, Function<DuckDb, String> source) {}

  List<GeneratedFile> listFiles();

  default void writeTables(Path outputDirectory) {
    writeTables(outputDirectory, _ -> true);
  }

  /** Writes, on all processors, the tables whose names {@code tableFilter} accepts. */
  default void writeTables(Path outputDirectory, Predicate<String> tableFilter) {
    try (ExecutorService executor =
        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      listFiles().stream()
          .filter(file -> tableFilter.test(file.tableName()))
          .map(file -> CompletableFuture.runAsync(() -> writeFile(file, outputDirectory), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static void writeFile(GeneratedFile file, Path outputDirectory) {
    try (var database = new DuckDb(1)) {
      database.writeParquet(
          file.source().apply(database),
          outputDirectory.resolve(
              file.tableName(), "part-%05d.parquet".formatted(file.fileIndex())));
    }
  }
}
