package dev.waybill.storage.metastore;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One version of the entry of a table in a {@link Metastore}.
 *
 * @param kind such as {@code EXTERNAL_TABLE} or {@code VIRTUAL_VIEW}
 * @param version empty unless the metastore is writable
 */
public record MetastoreTable(
    String database,
    String name,
    String kind,
    Map<String, String> parameters,
    List<Column> columns,
    List<Column> partitionColumns,
    Storage storage,
    String version) {
  public static final String METADATA_LOCATION = "metadata_location";

  /** The parameter with the format of a table that Spark created with USING. */
  public static final String SPARK_PROVIDER = "spark.sql.sources.provider";

  /** {@code type} has Hive's notation. */
  public record Column(String name, String type) {}

  /** The files of a table or partition. {@code inputFormat} and {@code serde} are class names. */
  public record Storage(
      String location, String inputFormat, String serde, Map<String, String> serdeParameters) {}

  /** {@code values} has the text of each partition column. */
  public record Partition(List<String> values, Storage storage) {}

  /** Returns the current metadata file, if this is an Iceberg table. */
  public Optional<String> findIcebergMetadata() {
    return Optional.ofNullable(parameters.get(METADATA_LOCATION))
        .filter(_ -> "iceberg".equalsIgnoreCase(parameters.get("table_type")));
  }
}
