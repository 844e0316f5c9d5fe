package dev.waybill.coordinator.simulation;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.ResultFile;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.run.RunRecords;
import dev.waybill.coordinator.scheduler.Scheduler;
import dev.waybill.coordinator.scheduler.lifecycle.ClientRequests;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Follows one query on all coordinators, repeating its request, and checks every response. */
final class SimulatedClient {
  private static final long POLL_INTERVAL_MILLIS = 1000;

  final QueryId queryId;
  final RunRecord run;

  /** The first terminal response. */
  QueryInfo outcome;

  long outcomeMillis;
  boolean isCancelRequested;
  boolean isDeleteRequested;

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final SyntheticQuery query;

  /** The epoch of the leader that first acknowledged the submission. */
  private long acknowledgedEpoch = Long.MAX_VALUE;

  private Instant acknowledgedSubmissionTime;
  private boolean isDeleted;
  private int verifiedResponseCount;

  SimulatedClient(SimulatedCluster cluster, SyntheticQuery query) {
    this.cluster = cluster;
    this.query = query;
    events = cluster.events;
    String text = cluster.planner.registerQuery(query);
    var request =
        new QueryRequest(text, "", text, Map.of(), new QuerySettings(query.settings), Map.of(), "");
    run = RunRecords.encodeQuery(request, Principal.ADMINISTRATOR);
    queryId = RunRecords.deriveQueryId(run, 0);
    pollQuery();
  }

  boolean isFinished() {
    return outcome != null;
  }

  CompletableFuture<QueryInfo> submitQuery(Scheduler scheduler) {
    return scheduler
        .getRunRequests()
        .submitRun(run)
        .thenCompose(_ -> scheduler.getClientRequests().getQuery(queryId));
  }

  void cancelQuery() {
    isCancelRequested = true;
    callCoordinators(requests -> requests.cancelQuery(queryId), this::checkResponse);
  }

  void deleteQuery() {
    isDeleteRequested = true;
    callCoordinators(
        requests -> requests.deleteQuery(queryId, () -> {}), (_, _) -> isDeleted = true);
  }

  /** Returns the keys that must exist in the store. */
  List<String> getSavedKeys() {
    return outcome == null || outcome.result() == null || isDeleteRequested
        ? List.of()
        : outcome.result().files().stream().map(ResultFile::key).toList();
  }

  /** Verifies that the current leader reports the outcome that this client was told. */
  void verifyOutcomeIsDurable() {
    int previousCount = verifiedResponseCount;
    callCoordinators(
        requests -> requests.getQuery(queryId).exceptionally(_ -> null),
        (response, _) -> {
          events.checkInvariant(
              response == null ? isDeleteRequested : !isDeleted && response.equals(outcome),
              "the acknowledged outcome %s became %s",
              outcome,
              response);
          isDeleteRequested = response == null;
          verifiedResponseCount++;
        });
    events.runUntil(() -> verifiedResponseCount > previousCount, POLL_INTERVAL_MILLIS);
  }

  private void pollQuery() {
    if (isFinished()) {
      return;
    }
    callSchedulers(
        this::submitQuery,
        (response, epoch) -> {
          checkResponse(response, epoch);
          callCoordinators(requests -> requests.getCompletion(queryId), this::checkResponse);
        });
    events.schedule(POLL_INTERVAL_MILLIS, this::pollQuery);
  }

  private <T> void callCoordinators(
      Function<ClientRequests, CompletableFuture<T>> call, BiConsumer<T, Long> responseHandler) {
    callSchedulers(call.compose(Scheduler::getClientRequests), responseHandler);
  }

  private <T> void callSchedulers(
      Function<Scheduler, CompletableFuture<T>> call, BiConsumer<T, Long> responseHandler) {
    for (SimulatedCoordinator coordinator : cluster.coordinators) {
      coordinator.process.execute(() ->
          coordinator.deliverEvent(scheduler -> {
            long epoch = coordinator.getEpoch();
            boolean mustExist = epoch >= acknowledgedEpoch;
            var _ =
                CompletableFuture.completedFuture(scheduler)
                    .thenCompose(call)
                    .whenComplete((response, failure) ->
                        coordinator.process.schedule(
                            1,
                            () -> {
                              if (failure == null) {
                                responseHandler.accept(response, epoch);
                              } else {
                                checkFailure(WaybillException.from(failure), mustExist);
                              }
                            }));
          }));
    }
  }

  private void checkFailure(WaybillException error, boolean mustExist) {
    events.checkInvariant(
        error.getCode() != ErrorCode.INTERNAL_ERROR, "a request failed with %s", error);
    events.checkInvariant(
        error.getCode() != ErrorCode.QUERY_NOT_FOUND || !mustExist || isDeleteRequested,
        "the acknowledged query %s is lost",
        queryId);
  }

  private void checkResponse(QueryInfo response, long epoch) {
    if (acknowledgedSubmissionTime == null) {
      acknowledgedEpoch = epoch;
      acknowledgedSubmissionTime = response.submissionTime();
    }
    events.checkInvariant(
        acknowledgedSubmissionTime.equals(response.submissionTime()),
        "the acknowledged query %s was created twice",
        queryId);
    if (!response.state().isTerminal()) {
      return;
    }
    if (outcome == null) {
      outcome = response;
      outcomeMillis = events.getNowMillis();
      if (response.result() != null) {
        checkResultFiles();
      }
    }
    events.checkInvariant(
        outcome.equals(response), "the acknowledged outcome %s became %s", outcome, response);
  }

  private void checkResultFiles() {
    List<String> keys = getSavedKeys();
    long actualValue =
        keys.stream()
            .mapToLong(key ->
                ByteBuffer.wrap(cluster.store.objects.getOrDefault(key, new byte[Long.BYTES]))
                    .getLong())
            .sum();
    events.checkInvariant(
        cluster.store.objects.keySet().containsAll(keys),
        "the acknowledged result %s lacks a file",
        outcome);
    events.checkInvariant(
        actualValue == query.computeExpectedValue(), "wrong result of %s", outcome);
    events.checkInvariant(
        keys.equals(keys.stream().sorted().toList()), "the files %s are not in task order", keys);
  }
}
