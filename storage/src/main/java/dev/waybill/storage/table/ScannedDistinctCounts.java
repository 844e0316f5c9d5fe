package dev.waybill.storage.table;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.waybill.common.encoding.ColumnSketches;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.ByteReader;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The distinct counts that scans of all files of a table have measured. The store keeps them for
 * later snapshots, which use them while their row count is nearly the same. Thread-safe.
 */
final class ScannedDistinctCounts {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScannedDistinctCounts.class);

  static final String OBJECT_NAME = "distinct-counts";

  /** Leaves room for the error of a sketch within a total of 20%. */
  private static final double MAX_ROW_COUNT_CHANGE = 0.1;

  private final String tableUri;
  private final FileList files;
  private final IndexServices services;
  private final Map<List<String>, PartialScan> scansByColumnNames = new HashMap<>();
  private final Map<String, Count> newCounts = new ConcurrentHashMap<>();
  private final Supplier<Map<String, Count>> storedCounts = Suppliers.memoize(this::readCounts);

  private record PartialScan(BitSet fileIndexes, ColumnSketches sketches) {}

  private record Count(String columnName, long distinctCount, long rowCount) {}

  ScannedDistinctCounts(String tableUri, FileList files, IndexServices services) {
    this.tableUri = tableUri;
    this.files = files;
    this.services = services;
  }

  /** Reads the store, so that {@link #findCount} does not block. */
  void loadCounts() {
    var _ = storedCounts.get();
  }

  OptionalDouble findCount(String columnName) {
    Count count = newCounts.getOrDefault(columnName, storedCounts.get().get(columnName));
    return count != null
            && Math.abs((double) files.getRowCount() / (double) count.rowCount() - 1)
                <= MAX_ROW_COUNT_CHANGE
        ? OptionalDouble.of((double) Math.min(count.distinctCount(), files.getRowCount()))
        : OptionalDouble.empty();
  }

  synchronized void addSketches(List<String> columnNames, BitSet fileIndexes, byte[] sketches) {
    PartialScan scan =
        scansByColumnNames.computeIfAbsent(
            columnNames, _ -> new PartialScan(new BitSet(), new ColumnSketches()));
    scan.fileIndexes().or(fileIndexes);
    scan.sketches().addEncoded(sketches);
    if (scan.fileIndexes().cardinality() < files.getFileCount()) {
      return;
    }
    scansByColumnNames.remove(columnNames);
    for (int index = 0; index < columnNames.size(); index++) {
      var count =
          new Count(
              columnNames.get(index), scan.sketches().estimateCount(index), files.getRowCount());
      if (count.distinctCount() > 0) {
        newCounts.put(count.columnName(), count);
      }
    }
    LOGGER.info(
        "{} has the distinct counts {}",
        tableUri,
        new TreeMap<>(Maps.transformValues(newCounts, Count::distinctCount)));
    services.startWrite(store -> store.writeObject(tableUri, OBJECT_NAME, encodeCounts()));
  }

  private byte[] encodeCounts() {
    Map<String, Count> counts = new TreeMap<>(storedCounts.get());
    counts.putAll(newCounts);
    var output = new ByteOutput();
    ListCodec.writeList(
        List.copyOf(counts.values()),
        output,
        count -> {
          output.writeString(count.columnName());
          output.writeVarLong(count.distinctCount());
          output.writeVarLong(count.rowCount());
        });
    return output.toByteArray();
  }

  private Map<String, Count> readCounts() {
    return services.readObject(tableUri, OBJECT_NAME).map(ByteReader::new).stream()
        .flatMap(input ->
            ListCodec.readList(
                input,
                () -> new Count(input.readString(), input.readVarLong(), input.readVarLong()))
                .stream())
        .collect(Collectors.toMap(Count::columnName, count -> count));
  }
}
