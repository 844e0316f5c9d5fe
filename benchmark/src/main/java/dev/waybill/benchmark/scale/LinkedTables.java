package dev.waybill.benchmark.scale;

import dev.waybill.benchmark.data.Workload;
import dev.waybill.cli.support.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;

/**
 * Creates the tables of the wide query from hard links, so that many files need little disk space.
 */
public final class LinkedTables {
  private static final int EVENTS_PER_SCALE = 10_000_000;

  /** Below the limit of ext4, which is 65,000. */
  private static final int MAX_LINK_COUNT = 50_000;

  private LinkedTables() {}

  /**
   * Writes two tables whose files repeat the same {@code eventsPerFile} events and their shipments.
   */
  public static void writeTables(
      Path outputDirectory, int eventFileCount, int shipmentFileCount, int eventsPerFile)
      throws IOException {
    Map<String, Integer> fileCounts =
        Map.of("shipment_events", eventFileCount, "shipments", shipmentFileCount);
    Workload.WIDE
        .createGenerator((double) eventsPerFile / EVENTS_PER_SCALE)
        .writeTables(outputDirectory, fileCounts::containsKey);
    for (Map.Entry<String, Integer> table : fileCounts.entrySet()) {
      addLinks(outputDirectory.resolve(table.getKey()), table.getValue());
    }
  }

  private static void addLinks(Path tableDirectory, int fileCount) throws IOException {
    Path sourceFile = LocalFiles.listEntries(tableDirectory).getFirst();
    for (int fileIndex = 1; fileIndex < fileCount; fileIndex++) {
      // The random part prevents prefix compression from making the file list unrealistically
      // small.
      Path file =
          tableDirectory.resolve("part-%06d-%s.parquet".formatted(fileIndex, UUID.randomUUID()));
      if (fileIndex % MAX_LINK_COUNT == 0) {
        sourceFile = Files.copy(sourceFile, file);
      } else {
        Files.createLink(file, sourceFile);
      }
    }
  }
}
