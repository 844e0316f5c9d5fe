package dev.waybill.cli.query;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.session.RunningClusterOptions;
import dev.waybill.cli.support.Converters;
import dev.waybill.cli.support.ListPrinter;
import dev.waybill.cli.support.Terminals;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.server.api.ApiJson;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code waybill query}. */
@Command(name = "query", description = "Lists, shows, cancels or deletes queries.")
public final class QueryCommand {
  private static final int DEFAULT_MATCH_COUNT = 100;

  @Command(name = "list", description = "Lists the unfinished and recent queries.")
  void listQueries(
      @Mixin RunningClusterOptions cluster,
      @Option(names = "--json", description = "Prints JSON") boolean isJson,
      @Option(
              names = "--history",
              paramLabel = "N",
              converter = Converters.PositiveInteger.class,
              description = "Lists the last N finished queries instead, of any age")
          @Nullable Integer historyCount,
      @Option(
              names = "--search",
              paramLabel = "TEXT",
              description =
                  "Lists the finished queries of any age whose name, run id, user, tables, error code or SQL contain TEXT")
          @Nullable String searchText) {
    WaybillClient client = cluster.createClient();
    List<QueryInfo> queries =
        historyCount != null || searchText != null
            ? client
                .streamQueryHistory(Objects.toString(searchText, ""))
                .limit(Objects.requireNonNullElse(historyCount, DEFAULT_MATCH_COUNT))
                .toList()
            : isJson ? client.listQueries() : client.listBriefQueries();
    ListPrinter.printList(
        queries,
        isJson,
        List.of("query_id", "name", "state", "submitted", "elapsed", "user"),
        query ->
            List.of(
                query.queryId().value(),
                query.name(),
                query.state().name(),
                query.submissionTime().toString(),
                Terminals.formatDuration(query.elapsedTime()),
                query.principal()));
  }

  @Command(name = "show", description = "Prints a query with its stages, error and result as JSON.")
  void showQuery(
      @Mixin RunningClusterOptions cluster, @Parameters(paramLabel = "ID") String queryId) {
    System.out.println(
        ApiJson.formatIndented(cluster.createClient().getQuery(new QueryId(queryId))));
  }

  @Command(name = "cancel", description = "Cancels a query unless it has finished.")
  void cancelQuery(
      @Mixin RunningClusterOptions cluster, @Parameters(paramLabel = "ID") String queryId) {
    System.out.println(
        queryId + " " + cluster.createClient().cancelQuery(new QueryId(queryId)).state());
  }

  @Command(name = "delete", description = "Deletes a finished query and its saved result.")
  void deleteQuery(
      @Mixin RunningClusterOptions cluster, @Parameters(paramLabel = "ID") String queryId) {
    cluster.createClient().deleteQuery(new QueryId(queryId));
  }
}
