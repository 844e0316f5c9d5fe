package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.waybill.common.io.TableHandle;
import dev.waybill.common.type.DecimalType;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.coordinator.planning.InputTable;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.ColumnBounds;
import dev.waybill.storage.table.ColumnStatistics;
import dev.waybill.storage.table.DataFile;
import dev.waybill.storage.table.FileList;
import dev.waybill.storage.table.FileMetadata;
import dev.waybill.storage.table.FileSegment;
import dev.waybill.storage.table.TableCatalog;
import dev.waybill.storage.table.TableSchema;
import dev.waybill.storage.table.TableSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The tables of {@code benchmark/night} at any scale, as file lists and statistics without data.
 * Scale 1 has 0.3 GB.
 */
final class SyntheticLake implements TableCatalog {

  private static final LocalDate FIRST_DAY = LocalDate.of(2025, 9, 16);
  private static final LocalDate END_DAY = FIRST_DAY.plusYears(1);
  private static final long FILE_BYTES = 120 << 20;

  private static final Type MONEY = new DecimalType(12, 2);

  /** {@code storedBytes} is the size of one value in the files. */
  private record ColumnSpec(
      String name,
      Type type,
      double distinctCount,
      double storedBytes,
      double nullFraction,
      double topValueFraction) {
    ColumnSpec(String name, Type type, double distinctCount, double storedBytes) {
      this(name, type, distinctCount, storedBytes, 0, distinctCount < 100 ? 1 / distinctCount : 0);
    }

    ColumnStatistics describeColumn(long rowCount) {
      ColumnBounds bounds = computeBounds(FIRST_DAY, END_DAY);
      return new ColumnStatistics(
          Math.min(distinctCount, (double) rowCount),
          nullFraction,
          bounds.minimum(),
          bounds.maximum(),
          type.equals(Type.VARCHAR) ? Math.max(8, storedBytes) : Long.BYTES,
          (long) (storedBytes * (double) rowCount),
          topValueFraction,
          /* distinctCountErrorFactor= */ 1);
    }

    /** The files are sorted by time, so only the times have bounds. */
    ColumnBounds computeBounds(LocalDate startDay, LocalDate endDay) {
      if (type.equals(Type.DATE)) {
        return ColumnBounds.ofRange(startDay, endDay.minusDays(1), false, false);
      }
      return type.equals(Type.TIMESTAMP)
          ? ColumnBounds.ofRange(
              startDay.atStartOfDay(), endDay.atStartOfDay().minusSeconds(1), false, false)
          : ColumnBounds.UNKNOWN;
    }
  }

  private final Map<String, InputTable> tables = new TreeMap<>();

  SyntheticLake(long scale) {
    this(scale, /* topDeviceFraction= */ 0);
  }

  SyntheticLake(long scale, double topDeviceFraction) {
    double shipmentCount = 1_250_000.0 * (double) scale;
    double customerCount = 100_000.0 * (double) scale;
    addTable(
        "shipment_events",
        8 * shipmentCount,
        "event_date",
        new ColumnSpec("event_id", Type.BIGINT, 8 * shipmentCount, 3.3),
        new ColumnSpec("shipment_id", Type.BIGINT, shipmentCount, 4.4, 0.01, 0),
        new ColumnSpec("event_type", Type.VARCHAR, 8, 0.3),
        new ColumnSpec("event_time", Type.TIMESTAMP, 3e7, 1.1),
        new ColumnSpec("facility_id", Type.INTEGER, 2000, 1.3, 0.003, 0.09),
        new ColumnSpec("device_id", Type.VARCHAR, customerCount, 4.1, 0, topDeviceFraction),
        new ColumnSpec("temperature_c", Type.DOUBLE, 3000, 0.7, 0.69, 0),
        new ColumnSpec("delay_minutes", Type.INTEGER, 2880, 1.4),
        new ColumnSpec("note", Type.VARCHAR, 480, 0.1, 0.975, 0));
    addTable(
        "shipments",
        shipmentCount,
        "booking_month",
        new ColumnSpec("shipment_id", Type.BIGINT, shipmentCount, 5.1),
        new ColumnSpec("tracking_number", Type.VARCHAR, shipmentCount, 17.1),
        new ColumnSpec("customer_id", Type.BIGINT, 0.6 * customerCount, 3, 0.01, 0.3),
        new ColumnSpec("carrier_id", Type.INTEGER, 120, 0.9, 0.005, 0.14),
        new ColumnSpec("origin_facility_id", Type.INTEGER, 2000, 1.5, 0, 0.09),
        new ColumnSpec("destination_facility_id", Type.INTEGER, 2000, 1.5, 0, 0.09),
        new ColumnSpec("service_level", Type.VARCHAR, 5, 0.4),
        new ColumnSpec("booked_at", Type.TIMESTAMP, 3e7, 5.9),
        new ColumnSpec("promised_at", Type.TIMESTAMP, 3e7, 7),
        new ColumnSpec("weight_kg", Type.DOUBLE, 3e5, 4.8),
        new ColumnSpec("declared_value", MONEY, 4e6, 4.8),
        new ColumnSpec("piece_count", Type.INTEGER, 40, 0.8),
        new ColumnSpec("booking_channel", Type.VARCHAR, 4, 0.4),
        new ColumnSpec("customer_reference", Type.VARCHAR, 3e6, 6.2, 0.2, 0));
    addTable(
        "invoice_lines",
        2 * shipmentCount,
        "invoice_month",
        new ColumnSpec("invoice_line_id", Type.BIGINT, 2 * shipmentCount, 4.1),
        new ColumnSpec("tracking_number", Type.VARCHAR, shipmentCount, 12.1, 0.005, 0),
        new ColumnSpec("charge_type", Type.VARCHAR, 6, 0.3),
        new ColumnSpec("amount", MONEY, 2.5e5, 4.7),
        new ColumnSpec("invoice_date", Type.DATE, 365, 0.1),
        new ColumnSpec("payment_terms", Type.VARCHAR, 4, 0.4));
    addTable(
        "customers",
        customerCount,
        "",
        new ColumnSpec("customer_id", Type.BIGINT, customerCount, 4),
        new ColumnSpec("name", Type.VARCHAR, customerCount, 17.7),
        new ColumnSpec("segment", Type.VARCHAR, 6, 0.4),
        new ColumnSpec("country", Type.VARCHAR, 12, 0.5),
        new ColumnSpec("signup_date", Type.DATE, 3900, 1.6),
        new ColumnSpec("account_manager", Type.VARCHAR, 150, 1),
        new ColumnSpec("credit_limit", MONEY, 900, 1.3));
    addTable(
        "facilities",
        2000,
        "",
        new ColumnSpec("facility_id", Type.INTEGER, 2000, 4),
        new ColumnSpec("code", Type.VARCHAR, 2000, 4.3),
        new ColumnSpec("country", Type.VARCHAR, 12, 0.6),
        new ColumnSpec("region", Type.VARCHAR, 25, 0.7),
        new ColumnSpec("facility_type", Type.VARCHAR, 4, 0.4),
        new ColumnSpec("dock_count", Type.INTEGER, 86, 1.1));
    addTable(
        "carriers",
        120,
        "",
        new ColumnSpec("carrier_id", Type.INTEGER, 120, 4.3),
        new ColumnSpec("name", Type.VARCHAR, 120, 5.3),
        new ColumnSpec("transport_mode", Type.VARCHAR, 4, 1.1));
  }

  /** Returns the night's 300 statements, or skips the test if Python is not installed. */
  static List<RunStatement> generateStatements(Path directory)
      throws IOException, InterruptedException {
    Path checkout = Path.of(System.getProperty("waybill.checkout"));
    Path python = checkout.resolve(".tools/python/bin/python");
    assumeThat(python).as("testing/install-tools.sh installs it").exists();
    Process process =
        new ProcessBuilder(
                python.toString(),
                "-B",
                checkout.resolve("benchmark/night/queries.py").toString(),
                "--seed=1",
                "--night=0",
                "--output=" + directory)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(process.waitFor()).isZero();
    List<RunStatement> statements = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        statements.add(
            RunStatement.newBuilder()
                .setName(file.getFileName().toString())
                .setSql(Files.readString(file))
                .build());
      }
    }
    return statements;
  }

  @Override
  public Optional<TableSnapshot> findTable(String name) {
    return Optional.ofNullable(tables.get(name)).map(InputTable::snapshot);
  }

  @Override
  public List<String> listTableNames() {
    return List.copyOf(tables.keySet());
  }

  Map<String, InputTable> getTables() {
    return tables;
  }

  long getSizeBytes() {
    return tables.values().stream()
        .mapToLong(table -> table.snapshot().files().getSizeBytes())
        .sum();
  }

  /** {@code partitionName} is empty, or ends with the unit of the partitions. */
  private void addTable(String name, double rowCount, String partitionName, ColumnSpec... columns) {
    List<ColumnSpec> specs = new ArrayList<>(List.of(columns));
    double rowBytes = specs.stream().mapToDouble(ColumnSpec::storedBytes).sum();
    List<FileMetadata.FileColumn> fileColumns =
        Lists.map(specs, spec -> FileMetadata.FileColumn.of(new Field(spec.name(), spec.type())));
    List<FileMetadata> files = new ArrayList<>();
    long fileCount = (long) Math.ceil(rowCount * rowBytes / FILE_BYTES);
    long dayCount = ChronoUnit.DAYS.between(FIRST_DAY, END_DAY);
    for (long index = 0; index < fileCount; index++) {
      LocalDate day = FIRST_DAY.plusDays(index * dayCount / fileCount);
      LocalDate endDay = FIRST_DAY.plusDays(Math.ceilDiv((index + 1) * dayCount, fileCount));
      String partition = (partitionName.endsWith("month") ? day.withDayOfMonth(1) : day).toString();
      long fileRowCount = (long) rowCount / fileCount;
      files.add(
          new FileMetadata(
              new DataFile(
                  "%s=%s/part-%07d.parquet".formatted(partitionName, partition, index),
                  (long) (rowBytes * (double) fileRowCount),
                  "1",
                  fileRowCount),
              partitionName.isEmpty() ? Map.of() : Map.of(partitionName, Optional.of(partition)),
              fileColumns,
              Lists.map(specs, spec -> spec.computeBounds(day, endDay))));
    }
    if (!partitionName.isEmpty()) {
      specs.add(
          new ColumnSpec(partitionName, Type.DATE, partitionName.endsWith("month") ? 13 : 365, 0));
    }
    Map<String, ColumnStatistics> statistics =
        specs.stream()
            .collect(
                Collectors.toMap(ColumnSpec::name, spec -> spec.describeColumn((long) rowCount)));
    tables.put(
        name,
        InputTable.encodeSnapshot(
            new TableSnapshot(
                name,
                TableHandle.ofDirectory("s3://lake/" + name),
                new TableSchema(
                    Lists.map(specs, spec -> new Field(spec.name(), spec.type())),
                    specs.size() - columns.length,
                    Map.of(),
                    Map.of()),
                new FileList(
                    files.stream()
                        .gather(Gatherers.windowFixed(FileSegment.TYPICAL_FILE_COUNT))
                        .map(FileSegment::new)
                        .toList()),
                statistics::get)));
  }
}
