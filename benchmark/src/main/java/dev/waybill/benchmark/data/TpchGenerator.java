package dev.waybill.benchmark.data;

import dev.waybill.benchmark.data.DelimitedRows.ColumnDefinition;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Generates the TPC-H tables, with DECIMAL(15,2) amounts. */
public record TpchGenerator(double scale) implements DataGenerator {
  private static final Map<String, Double> FILES_PER_SCALE =
      Map.of("lineitem", 4.0, "orders", 1.0, "partsupp", 1.0, "part", 0.2, "customer", 0.2);

  @Override
  public List<GeneratedFile> listFiles() {
    return TpchTable.getTables().stream().flatMap(this::listTableFiles).toList();
  }

  private <E extends TpchEntity> Stream<GeneratedFile> listTableFiles(TpchTable<E> table) {
    int fileCount =
        (int)
            Math.max(1, Math.ceil(scale * FILES_PER_SCALE.getOrDefault(table.getTableName(), 0.0)));
    List<ColumnDefinition> columns =
        table.getColumns().stream()
            .map(column -> new ColumnDefinition(column.getColumnName(), getSqlType(column)))
            .toList();
    return IntStream.range(0, fileCount)
        .mapToObj(fileIndex ->
            new GeneratedFile(
                table.getTableName(),
                fileIndex,
                database ->
                    DelimitedRows.loadRows(
                        database, columns, generateLines(table, fileIndex, fileCount))));
  }

  private <E extends TpchEntity> Stream<String> generateLines(
      TpchTable<E> table, int fileIndex, int fileCount) {
    return StreamSupport.stream(
            table.createGenerator(scale, fileIndex + 1, fileCount).spliterator(), false)
        .map(row -> formatLine(table.getColumns(), row));
  }

  /** Replaces {@code TpchEntity.toLine}, which spends most of its time in {@code String.format}. */
  private static <E extends TpchEntity> String formatLine(List<TpchColumn<E>> columns, E row) {
    var line = new StringBuilder();
    for (TpchColumn<E> column : columns) {
      Object value =
          switch (column.getType().getBase()) {
            case INTEGER -> column.getInteger(row);
            case IDENTIFIER -> column.getIdentifier(row);
            case DATE -> LocalDate.ofEpochDay(column.getDate(row));
            case DOUBLE -> BigDecimal.valueOf(Math.round(column.getDouble(row) * 100), 2);
            case VARCHAR -> column.getString(row);
          };
      line.append(value).append('|');
    }
    return line.toString();
  }

  private static String getSqlType(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> "BIGINT";
      case DOUBLE -> "DECIMAL(15,2)";
      case INTEGER, DATE, VARCHAR -> column.getType().getBase().name();
    };
  }
}
