package dev.waybill.benchmark.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.fault.CheckReport.Promise;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.ResultFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class HistoryCheckerTest {
  private static final String REQUEST_ID = "request";
  private static final ResultDigest EXPECTED = new ResultDigest(2, "rows", "order");
  private static final ResultDigest REORDERED = new ResultDigest(2, "rows", "other order");
  private static final HistoryEvent REQUEST = new HistoryEvent.Request(REQUEST_ID, "unordered");
  private static final HistoryEvent RUNNING =
      new HistoryEvent.Response(REQUEST_ID, "query", QueryState.RUNNING, null, List.of());
  private static final HistoryEvent SUCCESS = createSuccess("query", "part-0");
  private static final HistoryEvent DOWNLOAD = createDownload(EXPECTED);
  private static final HistoryEvent FINAL_READ = new HistoryEvent.FinalRead();

  @TempDir Path directory;

  @Test
  void acceptsAnyOrderOfAnUnorderedResultAndTransientCallFailures() {
    assertThat(
            findViolatedPromises(
                REQUEST,
                RUNNING,
                SUCCESS,
                createCallFailure(ErrorCode.COORDINATOR_UNAVAILABLE),
                createDownload(REORDERED),
                new HistoryEvent.MetadataSample(100, 400),
                FINAL_READ,
                SUCCESS,
                createDownload(REORDERED)))
        .isEmpty();
  }

  @Test
  void acceptsAnErrorThatAFaultExplains() {
    HistoryEvent failure = createFailure(ErrorCode.RETRIES_EXHAUSTED);
    assertThat(findViolatedPromises(REQUEST, failure, FINAL_READ, failure)).isEmpty();
  }

  @Test
  void rejectsAnEmptyHistory() {
    var report = new CheckReport();
    HistoryChecker.checkEvents(List.of(), Map.of(), report);
    assertThat(report.getViolations())
        .extracting(CheckReport.Violation::promise)
        .containsExactly(Promise.TERMINATION, Promise.DURABLE_RESULTS);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listInvalidHistories")
  void reportsTheViolatedPromise(
      String description, Promise expectedPromise, HistoryEvent[] events) {
    assertThat(findViolatedPromises(events)).as(description).containsExactly(expectedPromise);
  }

  static List<Arguments> listInvalidHistories() {
    HistoryEvent wrongRows = createDownload(new ResultDigest(2, "other rows", "order"));
    HistoryEvent reordered = createDownload(REORDERED);
    HistoryEvent timeout = createCallFailure(ErrorCode.QUERY_TIMEOUT);
    HistoryEvent missingTable = createFailure(ErrorCode.TABLE_NOT_FOUND);
    return List.of(
        createCase(
            "wrong rows", Promise.CORRECT_ROWS, REQUEST, SUCCESS, FINAL_READ, SUCCESS, wrongRows),
        createCase(
            "wrong order",
            Promise.CORRECT_ROWS,
            new HistoryEvent.Request(REQUEST_ID, "ordered"),
            SUCCESS,
            FINAL_READ,
            SUCCESS,
            reordered),
        createCase(
            "changed download",
            Promise.DURABLE_RESULTS,
            REQUEST,
            SUCCESS,
            DOWNLOAD,
            FINAL_READ,
            SUCCESS,
            reordered),
        createCase(
            "second commit",
            Promise.DURABLE_RESULTS,
            REQUEST,
            SUCCESS,
            FINAL_READ,
            createSuccess("query", "part-1"),
            DOWNLOAD),
        createCase(
            "second query id",
            Promise.DURABLE_RESULTS,
            REQUEST,
            RUNNING,
            FINAL_READ,
            createSuccess("other", "part-0"),
            DOWNLOAD),
        createCase(
            "reverted state",
            Promise.DURABLE_RESULTS,
            REQUEST,
            SUCCESS,
            RUNNING,
            SUCCESS,
            FINAL_READ,
            SUCCESS,
            DOWNLOAD),
        createCase(
            "temporarily unknown query",
            Promise.DURABLE_RESULTS,
            REQUEST,
            RUNNING,
            createCallFailure(ErrorCode.QUERY_NOT_FOUND),
            FINAL_READ,
            SUCCESS,
            DOWNLOAD),
        createCase(
            "lost file",
            Promise.DURABLE_RESULTS,
            REQUEST,
            SUCCESS,
            DOWNLOAD,
            FINAL_READ,
            SUCCESS,
            createCallFailure(ErrorCode.IO_ERROR)),
        createCase("no response", Promise.TERMINATION, REQUEST, FINAL_READ),
        createCase("no terminal state", Promise.TERMINATION, REQUEST, RUNNING, FINAL_READ, RUNNING),
        createCase(
            "timeout",
            Promise.TERMINATION,
            REQUEST,
            RUNNING,
            timeout,
            FINAL_READ,
            SUCCESS,
            DOWNLOAD),
        createCase(
            "error of a valid query",
            Promise.TERMINATION,
            REQUEST,
            missingTable,
            FINAL_READ,
            missingTable),
        createCase(
            "metadata size",
            Promise.BOUNDED_MEMORY,
            new HistoryEvent.MetadataSample(100, 401),
            FINAL_READ));
  }

  /** Checks {@code events} and one correct request, after a round trip through the history file. */
  private List<Promise> findViolatedPromises(HistoryEvent... events) {
    var history = new History(directory.resolve("history.log"));
    Arrays.stream(events).forEach(history::appendEvent);
    history.appendEvent(new HistoryEvent.Request("correct", "ordered"));
    history.appendEvent(
        new HistoryEvent.Response("correct", "correct", QueryState.SUCCEEDED, null, List.of()));
    history.appendEvent(new HistoryEvent.Download("correct", EXPECTED));
    var report = new CheckReport();
    HistoryChecker.checkEvents(
        history.readEvents(),
        Map.of(
            new FaultQuery("unordered", "SELECT rank() OVER (ORDER BY a) FROM t"),
            EXPECTED,
            new FaultQuery("ordered", "SELECT a FROM t ORDER BY a\n"),
            EXPECTED),
        report);
    return report.getViolations().stream().map(CheckReport.Violation::promise).distinct().toList();
  }

  private static Arguments createCase(
      String description, Promise expectedPromise, HistoryEvent... events) {
    return Arguments.of(description, expectedPromise, events);
  }

  private static HistoryEvent createSuccess(String queryId, String fileKey) {
    return new HistoryEvent.Response(
        REQUEST_ID, queryId, QueryState.SUCCEEDED, null, List.of(new ResultFile(fileKey, 100, 2)));
  }

  private static HistoryEvent createFailure(ErrorCode code) {
    return new HistoryEvent.Response(
        REQUEST_ID,
        "query",
        QueryState.FAILED,
        new QueryError(code, "line 1\n\tline 2"),
        List.of());
  }

  private static HistoryEvent createCallFailure(ErrorCode code) {
    return new HistoryEvent.CallFailure(REQUEST_ID, new QueryError(code, "message"));
  }

  private static HistoryEvent createDownload(ResultDigest digest) {
    return new HistoryEvent.Download(REQUEST_ID, digest);
  }
}
