package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryPage;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.StatementInfo;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.testing.TestRuns;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryHistoryTest extends RunFixture {
  @Test
  void listsEachFinishedQueryOnceBeyondTheHistoryInMemory() {
    int queryCount = SchedulerOptions.DEFAULTS.historySize() + 100;
    RunInfo run =
        executeRun(
            TestRuns.createRequest(
                null,
                IntStream.range(0, queryCount)
                    .mapToObj(index -> "q" + index + ": SELECT absent")
                    .toArray(String[]::new)));
    List<QueryId> queryIds = run.statements().stream().map(StatementInfo::queryId).toList();
    service.deleteQuery(queryIds.getFirst());
    cluster.close();
    startCoordinator();

    List<QueryInfo> queries = new ArrayList<>();
    for (Long cursor = Long.MAX_VALUE; cursor != null; ) {
      QueryPage page = service.listQueryHistory(cursor, "");
      queries.addAll(page.queries());
      cursor = page.nextBefore();
    }

    assertThat(queries.removeLast().sql()).startsWith("CREATE TABLE history");
    assertThat(queries)
        .map(QueryInfo::queryId)
        .containsExactlyInAnyOrderElementsOf(queryIds.subList(1, queryCount));
    assertThat(service.listQueryHistory(Long.MAX_VALUE, "create table HISTORY").queries())
        .singleElement()
        .matches(query -> query.sql().startsWith("CREATE TABLE history"));
    assertThat(service.listQueryHistory(Long.MAX_VALUE, "q99").queries())
        .map(QueryInfo::name)
        .contains("q99")
        .allMatch(name -> name.startsWith("q99"));
  }
}
