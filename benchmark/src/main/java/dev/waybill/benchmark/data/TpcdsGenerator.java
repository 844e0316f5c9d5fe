package dev.waybill.benchmark.data;

import dev.waybill.benchmark.data.DelimitedRows.ColumnDefinition;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.ColumnType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Generates the TPC-DS tables. */
public record TpcdsGenerator(double scale) implements DataGenerator {
  @Override
  public List<GeneratedFile> listFiles() {
    return Table.getBaseTables().stream()
        .filter(table -> table != Table.DBGEN_VERSION)
        .flatMap(this::listTableFiles)
        .toList();
  }

  private Stream<GeneratedFile> listTableFiles(Table table) {
    boolean isFactTable = table.hasChild() || table.isChild() || table == Table.INVENTORY;
    int fileCount = isFactTable ? (int) Math.ceil(2 * scale) : 1;
    List<ColumnDefinition> columns =
        Arrays.stream(table.getColumns())
            .map(column -> new ColumnDefinition(column.getName(), getSqlType(column.getType())))
            .toList();
    return IntStream.range(0, fileCount)
        .mapToObj(fileIndex ->
            new GeneratedFile(
                table.getName(),
                fileIndex,
                database ->
                    DelimitedRows.loadRows(
                        database, columns, generateLines(table, fileIndex, fileCount))));
  }

  private Stream<String> generateLines(Table table, int fileIndex, int fileCount) {
    Session session =
        Session.getDefaultSession()
            .withScale(scale)
            .withTable(table)
            .withParallelism(fileCount)
            .withChunkNumber(fileIndex + 1);
    return StreamSupport.stream(Results.constructResults(table, session).spliterator(), false)
        .filter(rows -> !rows.isEmpty())
        .map(rows ->
            rows.getFirst().stream()
                .map(field -> Objects.toString(field, ""))
                .collect(Collectors.joining("|")));
  }

  private static String getSqlType(ColumnType type) {
    return switch (type.getBase()) {
      case IDENTIFIER -> "BIGINT";
      case DECIMAL ->
          "DECIMAL(%d,%d)"
              .formatted(type.getPrecision().orElseThrow(), type.getScale().orElseThrow());
      case VARCHAR, CHAR -> "VARCHAR";
      case INTEGER, DATE, TIME -> type.getBase().name();
    };
  }
}
