package dev.waybill.cli.batch;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.StatementInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Derives the copies of tables in an output directory from the catalog after a run. */
record TableCopies(WaybillClient client, OutputDirectory output, Executor executor) {
  /**
   * Exports the live rows of the batch's built-in tables if {@code exportsTables}, and retires the
   * copies of all other names that {@code statements} write. Returns the error of each failed
   * export.
   */
  Map<String, QueryError> reconcileTables(List<StatementInfo> statements, boolean exportsTables) {
    Set<String> submittedNames =
        statements.stream().map(OutputManifest::getOutputName).collect(Collectors.toSet());
    List<StatementInfo> writes =
        statements.stream()
            .filter(statement -> statement.isWrite() && statement.state() == QueryState.SUCCEEDED)
            .toList();
    Set<String> candidateNames = new TreeSet<>();
    if (exportsTables) {
      candidateNames.addAll(output.getBatchOutputNames());
      candidateNames.removeAll(submittedNames);
      writes.forEach(write -> candidateNames.add(OutputManifest.getOutputName(write)));
    }

    Map<String, QueryError> errorsByName = new TreeMap<>();
    Set<String> exportedNames = new HashSet<>();
    startExports(candidateNames)
        .forEach((name, export) -> {
          try {
            if (export.join()) {
              exportedNames.add(name);
            }
          } catch (CompletionException e) {
            errorsByName.put(name, QueryError.of(WaybillException.from(e)));
          }
        });
    output
        .listTables(name ->
            !exportedNames.contains(name)
                && (submittedNames.contains(name)
                    || (candidateNames.contains(name) && !errorsByName.containsKey(name))
                    || writes.stream().anyMatch(write -> write.removesName(name))))
        .forEach(output::retireTable);
    return errorsByName;
  }

  /** Each future tells whether its name is a built-in table, which is then exported. */
  private Map<String, CompletableFuture<Boolean>> startExports(Set<String> names) {
    if (names.isEmpty()) {
      return Map.of();
    }
    CompletableFuture<Set<String>> tableNames =
        CompletableFuture.supplyAsync(client::listBuiltInTableNames, executor);
    Map<String, CompletableFuture<Boolean>> exports = new TreeMap<>();
    for (String name : names) {
      exports.put(
          name,
          tableNames.thenApplyAsync(
              existingNames -> {
                if (existingNames.contains(name)) {
                  exportTable(name);
                }
                return existingNames.contains(name);
              },
              executor));
    }
    return exports;
  }

  private void exportTable(String tableName) {
    QueryInfo query =
        client.runQuery(
            QueryRequest.of(
                "FROM \"%s\"".formatted(tableName.replace("\"", "\"\"")), QuerySettings.DEFAULTS),
            _ -> {});
    try {
      output.writeTable(
          tableName,
          directory ->
              client.downloadResultFiles(
                  query,
                  index -> directory.resolve(OutputDirectory.formatPartName(index, "")),
                  LocalFiles::syncPath));
    } finally {
      client.deleteQuery(query.queryId());
    }
  }
}
