package dev.waybill.sql.frontend.binder;

import com.google.common.primitives.Longs;
import com.google.gson.Gson;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.frontend.parser.TableReferences;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.table.FileListing;
import dev.waybill.storage.table.TableHistory;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.table.TableVersion;
import dev.waybill.storage.table.TimeTravel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The tables such as {@code schema.table.snapshots}, as constants. */
record MetadataTables(BindingState state) {
  private static final String ROW_LIMIT_NAME = "number of rows in a metadata table";
  private static final int MAX_ROW_COUNT = 100_000;
  private static final Gson GSON = new Gson();

  Optional<Relation> findTable(String writtenName) {
    return TableReferences.findMetadataSource(writtenName)
        .filter(_ ->
            state.listObjectNames().stream()
                .noneMatch(state.resolveName(writtenName)::equalsIgnoreCase))
        .map(state::resolveName)
        // The first two of three parts may be a catalog and a namespace.
        .filter(name ->
            name.split("\\.", -1).length > 2
                || state.listObjectNames().stream().anyMatch(name::equalsIgnoreCase))
        .flatMap(
            name -> createTable(name, writtenName.substring(writtenName.lastIndexOf('.') + 1)));
  }

  private Optional<Relation> createTable(String name, String kind) {
    if (!kind.matches("(tag|branch|snapshot_id)_.*")) {
      return state.findTable(name).map(table -> createTable(table, kind));
    }
    Long snapshotId = Longs.tryParse(kind.replace("snapshot_id_", ""));
    TimeTravel target =
        snapshotId == null
            ? new TimeTravel.Reference(kind.substring(kind.indexOf('_') + 1))
            : new TimeTravel.Version(snapshotId);
    return state.findTable(name, target).map(new FromBinder(new QueryBinder(state))::createScan);
  }

  private Relation createTable(TableSnapshot table, String kind) {
    if (!kind.matches("snapshots|history|refs|partitions|(data_|delete_)?files")) {
      throw FileOptions.createRefusal("The metadata table " + kind);
    }
    Optional<FileListing> listing =
        Optional.ofNullable(table.version())
            .filter(_ -> kind.matches("partitions|.*files"))
            .flatMap(TableVersion::openFileListing);
    if (listing.isPresent()) {
      return kind.equals("partitions")
          ? createPartitions(listing.get())
          : createFiles(listing.get(), kind);
    } else if (kind.matches("(data_)?files")) {
      SqlLimits.checkLimit(ROW_LIMIT_NAME, table.files().getFileCount(), MAX_ROW_COUNT);
      List<List<@Nullable Object>> rows = new ArrayList<>();
      table
          .files()
          .forEach(file ->
              rows.add(
                  createRow(
                      ObjectStores.joinPath(table.uri(), file.path()),
                      file.rowCount(),
                      file.size())));
      return createRelation(
          "file_path STRING, record_count BIGINT, file_size_in_bytes BIGINT", rows);
    }
    TableHistory history =
        findHistory(table)
            .orElseThrow(() ->
                new WaybillException(
                    ErrorCode.INVALID_QUERY,
                    "%s requires an Iceberg table, which %s is not".formatted(kind, table.name())));
    return switch (kind) {
      case "snapshots" -> createSnapshots(history);
      case "history" ->
          createRelation(
              "made_current_at TIMESTAMP, snapshot_id BIGINT, parent_id BIGINT, is_current_ancestor BOOLEAN",
              Lists.map(
                  history.log(),
                  entry ->
                      createRow(
                          entry.time(),
                          entry.snapshotId(),
                          entry.parentId(),
                          entry.isCurrentAncestor())));
      default ->
          createRelation(
              "name STRING, type STRING, snapshot_id BIGINT, max_reference_age_in_ms BIGINT",
              Lists.map(
                  history.references(),
                  reference ->
                      createRow(
                          reference.name(),
                          reference.isBranch() ? "BRANCH" : "TAG",
                          reference.snapshotId(),
                          reference.maxAgeMillis())));
    };
  }

  static Optional<TableHistory> findHistory(TableSnapshot table) {
    return Optional.ofNullable(table.version()).flatMap(TableVersion::readHistory);
  }

  private Relation createFiles(FileListing listing, String kind) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    listing.visitFiles(file -> {
      if (!kind.equals(
          file.content() == FileListing.DATA_CONTENT ? "delete_files" : "data_files")) {
        SqlLimits.checkLimit(ROW_LIMIT_NAME, rows.size() + 1, MAX_ROW_COUNT);
        rows.add(
            createRow(
                (long) file.content(),
                file.uri(),
                file.format(),
                (long) file.specId(),
                file.partition(),
                file.rowCount(),
                file.sizeBytes()));
      }
    });
    return createRelation(
        "content INT, file_path STRING, file_format STRING, spec_id INT, partition STRUCT, record_count BIGINT, file_size_in_bytes BIGINT",
        listing.listPartitionFields(),
        rows);
  }

  private Relation createPartitions(FileListing listing) {
    record Totals(long specId, long rowCount, long fileCount, long sizeBytes) {
      Totals addTotals(Totals other) {
        return new Totals(
            Math.max(specId, other.specId),
            rowCount + other.rowCount,
            fileCount + other.fileCount,
            sizeBytes + other.sizeBytes);
      }
    }
    Map<List<@Nullable Object>, Totals> totals = new LinkedHashMap<>();
    listing.visitFiles(file -> {
      if (file.content() == FileListing.DATA_CONTENT) {
        totals.merge(
            file.partition(),
            new Totals(file.specId(), file.rowCount(), 1, file.sizeBytes()),
            Totals::addTotals);
        SqlLimits.checkLimit(ROW_LIMIT_NAME, totals.size(), MAX_ROW_COUNT);
      }
    });
    List<List<@Nullable Object>> rows = new ArrayList<>();
    totals.forEach((partition, sum) ->
        rows.add(
            createRow(partition, sum.specId(), sum.rowCount(), sum.fileCount(), sum.sizeBytes())));
    return createRelation(
        "partition STRUCT, spec_id INT, record_count BIGINT, file_count INT, total_data_file_size_in_bytes BIGINT",
        listing.listPartitionFields(),
        rows);
  }

  private Relation createSnapshots(TableHistory history) {
    Relation rows =
        createRelation(
            "committed_at TIMESTAMP, snapshot_id BIGINT, parent_id BIGINT, operation STRING, manifest_list STRING, summary STRING",
            Lists.map(
                history.snapshots(),
                commit ->
                    createRow(
                        commit.time(),
                        commit.id(),
                        commit.parentId(),
                        commit.operation(),
                        commit.manifestList(),
                        GSON.toJson(commit.summary()))));
    List<NamedColumn> columns = new ArrayList<>(rows.columns());
    Expression summary =
        PathBinder.createSparkDialect(state)
            .resolveCall(
                "from_json",
                columns.removeLast().getValue(),
                Literal.of(new MapType(Type.VARCHAR, Type.VARCHAR), null));
    columns.add(NamedColumn.of("summary", summary));
    return new Relation(rows.plan(), columns, List.of());
  }

  private Relation createRelation(String columnList, List<List<@Nullable Object>> rows) {
    return createRelation(columnList, List.of(), rows);
  }

  /** A column of the type STRUCT has {@code structFields}, and is omitted if there are none. */
  private Relation createRelation(
      String columnList, List<Field> structFields, List<List<@Nullable Object>> rows) {
    List<String[]> definitions =
        Lists.map(List.of(columnList.split(", ", -1)), text -> text.split(" ", -1));
    List<Integer> indexes =
        IntStream.range(0, definitions.size())
            .filter(index -> !structFields.isEmpty() || !definitions.get(index)[1].equals("STRUCT"))
            .boxed()
            .toList();
    IntFunction<Type> getType =
        index ->
            switch (definitions.get(index)[1]) {
              case "STRING" -> Type.VARCHAR;
              case "INT" -> Type.INTEGER;
              case "BOOLEAN" -> Type.BOOLEAN;
              case "TIMESTAMP" -> Type.TIMESTAMPTZ;
              case "STRUCT" -> new StructType(structFields);
              default -> Type.BIGINT;
            };
    return Relation.of(
        new ConstantRows(
            Lists.map(
                rows,
                row ->
                    Lists.map(indexes, index -> Literal.of(getType.apply(index), row.get(index)))),
            Lists.map(
                indexes, index -> state.getColumnFactory().createColumn(getType.apply(index)))),
        Lists.map(indexes, index -> definitions.get(index)[0]));
  }

  private static List<@Nullable Object> createRow(@Nullable Object... values) {
    return Arrays.asList(values);
  }
}
