package dev.waybill.storage.table;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import dev.waybill.storage.metastore.Metastore;
import dev.waybill.storage.metastore.MetastoreTable;
import dev.waybill.storage.metastore.MetastoreTable.Partition;
import dev.waybill.storage.scan.HivePartitions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A table of a metastore that is no Iceberg table. Its rows are those of the files at its location,
 * or if it is partitioned, at the locations of its registered partitions. Thread-safe.
 */
public final class HiveTable {
  /**
   * @param conventionalDirectories the paths below the table's location of the partitions that have
   *     the table's format, and whose paths state their values as {@code key=value}
   */
  private record Partitions(Set<String> conventionalDirectories, List<Partition> others) {}

  private final MetastoreTable entry;
  private final Supplier<Partitions> partitions;

  public HiveTable(MetastoreTable entry, Metastore metastore) {
    this.entry = entry;
    partitions = Suppliers.memoize(() -> classifyPartitions(metastore.listPartitions(entry)));
  }

  public MetastoreTable getEntry() {
    return entry;
  }

  /** Spark stores the location of a table that Hive cannot read as a parameter. */
  public String getLocation() {
    return entry.parameters().containsKey(MetastoreTable.SPARK_PROVIDER)
        ? entry.storage().serdeParameters().getOrDefault("path", entry.storage().location())
        : entry.storage().location();
  }

  /** Returns the partitions that {@link #containsFile} omits. It blocks. */
  public List<Partition> listIrregularPartitions() {
    return partitions.get().others();
  }

  /** Returns whether the file {@code key} below the location is in a conventional partition. */
  public boolean containsFile(String key) {
    String directory =
        Splitter.on('/')
            .splitToStream(key)
            .limit(entry.partitionColumns().size())
            .collect(Collectors.joining("/"));
    return partitions.get().conventionalDirectories().contains(directory);
  }

  private Partitions classifyPartitions(List<Partition> registered) {
    String prefix = normalizeUri(getLocation()) + "/";
    var result = new Partitions(new HashSet<>(), new ArrayList<>());
    for (Partition partition : registered) {
      String uri = normalizeUri(partition.storage().location());
      if (uri.startsWith(prefix)
          && hasSameFormat(partition.storage(), entry.storage())
          && statesValues(uri.substring(prefix.length()), partition.values())) {
        result.conventionalDirectories().add(uri.substring(prefix.length()));
      } else {
        result.others().add(partition);
      }
    }
    result.others().sort(Comparator.comparing(partition -> partition.values().toString()));
    return result;
  }

  private boolean statesValues(String directory, List<String> values) {
    var stated = List.copyOf(HivePartitions.parsePath(directory + "/", null).entrySet());
    return directory.split("/", -1).length == values.size()
        && stated.size() == values.size()
        && values.size() == entry.partitionColumns().size()
        && IntStream.range(0, values.size())
            .allMatch(index ->
                stated
                        .get(index)
                        .getKey()
                        .equalsIgnoreCase(entry.partitionColumns().get(index).name())
                    && stated
                        .get(index)
                        .getValue()
                        .orElse(HivePartitions.NULL_VALUE)
                        .equals(values.get(index)));
  }

  private static boolean hasSameFormat(
      MetastoreTable.Storage partition, MetastoreTable.Storage table) {
    return partition.serde().isEmpty()
        || (partition.serde().equals(table.serde())
            && partition.inputFormat().equals(table.inputFormat())
            && partition.serdeParameters().entrySet().stream()
                .filter(parameter -> parameter.getKey().matches("(?i).*(delim|char|null\\.format)"))
                .allMatch(table.serdeParameters().entrySet()::contains));
  }

  private static String normalizeUri(String uri) {
    return new PathTable(uri, Map.of()).uri();
  }
}
