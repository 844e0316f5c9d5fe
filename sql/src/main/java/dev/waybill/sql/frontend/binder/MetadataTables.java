package dev.waybill.sql.frontend.binder;

import com.google.gson.Gson;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.frontend.parser.TableReferences;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.table.TableHistory;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.table.TableVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The tables such as {@code schema.table.snapshots}, as constants. */
record MetadataTables(BindingState state) {
  private static final int MAX_FILE_COUNT = 100_000;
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
        .flatMap(state::findTable)
        .map(table -> createTable(table, writtenName.substring(writtenName.lastIndexOf('.') + 1)));
  }

  private Relation createTable(TableSnapshot table, String kind) {
    if (kind.endsWith("files")) {
      SqlLimits.checkLimit(
          "number of files in a metadata table", table.files().getFileCount(), MAX_FILE_COUNT);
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
    List<String[]> definitions =
        Lists.map(List.of(columnList.split(", ", -1)), text -> text.split(" ", -1));
    Map<String, Type> types =
        Map.of(
            "STRING",
            Type.VARCHAR,
            "BIGINT",
            Type.BIGINT,
            "BOOLEAN",
            Type.BOOLEAN,
            "TIMESTAMP",
            Type.TIMESTAMPTZ);
    List<Column> outputs =
        Lists.map(
            definitions,
            parts ->
                state.getColumnFactory().createColumn(Objects.requireNonNull(types.get(parts[1]))));
    return Relation.of(
        new ConstantRows(
            Lists.map(
                rows,
                row ->
                    IntStream.range(0, row.size())
                        .mapToObj(index -> Literal.of(outputs.get(index).type(), row.get(index)))
                        .toList()),
            outputs),
        Lists.map(definitions, parts -> parts[0]));
  }

  private static List<@Nullable Object> createRow(@Nullable Object... values) {
    return Arrays.asList(values);
  }
}
