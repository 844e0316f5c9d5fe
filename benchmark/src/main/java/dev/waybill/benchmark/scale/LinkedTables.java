package dev.waybill.benchmark.scale;

import dev.waybill.benchmark.data.Workload;
import dev.waybill.cli.support.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;

/**
 * The tables of the wide query as hard links, so that many files need little disk space.
 *
 * @param hasRandomNames whether each name contains a UUID, which prefix compression cannot shorten
 */
record LinkedTables(int eventFileCount, int shipmentFileCount, boolean hasRandomNames) {
  private static final int EVENTS_PER_SCALE = 10_000_000;

  /** Below the limit of ext4, which is 65,000. */
  private static final int MAX_LINK_COUNT = 50_000;

  /**
   * Writes two tables whose files repeat the same {@code eventsPerFile} events and their shipments.
   */
  void writeTables(Path outputDirectory, int eventsPerFile) throws IOException {
    Map<String, Integer> fileCounts =
        Map.of("shipment_events", eventFileCount, "shipments", shipmentFileCount);
    Workload.WIDE
        .createGenerator((double) eventsPerFile / EVENTS_PER_SCALE)
        .writeTables(outputDirectory, fileCounts::containsKey);
    for (Map.Entry<String, Integer> table : fileCounts.entrySet()) {
      addLinks(outputDirectory.resolve(table.getKey()), table.getValue());
    }
  }

  private void addLinks(Path tableDirectory, int fileCount) throws IOException {
    Path sourceFile = LocalFiles.listEntries(tableDirectory).getFirst();
    for (int fileIndex = 1; fileIndex < fileCount; fileIndex++) {
      Path file =
          tableDirectory.resolve(
              "part-%06d%s.parquet"
                  .formatted(fileIndex, hasRandomNames ? "-" + UUID.randomUUID() : ""));
      if (fileIndex % MAX_LINK_COUNT == 0) {
        sourceFile = Files.copy(sourceFile, file);
      } else {
        Files.createLink(file, sourceFile);
      }
    }
  }
}
