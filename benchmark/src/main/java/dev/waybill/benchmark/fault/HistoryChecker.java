package dev.waybill.benchmark.fault;

import dev.waybill.benchmark.fault.CheckReport.Promise;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks the events that the clients recorded. */
final class HistoryChecker {
  private static final int MAX_BYTES_PER_LOCATION = 4;

  private final Map<FaultQuery, ResultDigest> referenceDigests;
  private final CheckReport report;
  private final Map<String, RequestState> requests = new LinkedHashMap<>();
  private final Map<String, Integer> eventCounts = new TreeMap<>();
  private final Map<String, Integer> outcomeCounts = new TreeMap<>();
  private HistoryEvent.MetadataSample widestSample = new HistoryEvent.MetadataSample(0, 0);

  /** What the clients know about one request so far. */
  private static final class RequestState {
    final HistoryEvent.Request request;
    HistoryEvent.@Nullable Response lastResponse;
    @Nullable ResultDigest firstDigest;
    boolean hasOutcome;
    boolean requiresResponse;
    boolean requiresDownload;

    RequestState(HistoryEvent.Request request) {
      this.request = request;
    }
  }

  private HistoryChecker(Map<FaultQuery, ResultDigest> referenceDigests, CheckReport report) {
    this.referenceDigests = referenceDigests;
    this.report = report;
  }

  /**
   * Checks {@code events}. {@code referenceDigests} has an entry for each query that returns rows.
   */
  static void checkEvents(
      List<HistoryEvent> events,
      Map<FaultQuery, ResultDigest> referenceDigests,
      CheckReport report) {
    var checker = new HistoryChecker(referenceDigests, report);
    events.forEach(checker::applyEvent);
    checker.requests.values().forEach(checker::checkFinalState);
    checker.checkMetadata();
    if (events.stream().noneMatch(HistoryEvent.Download.class::isInstance)) {
      report.addViolation(Promise.TERMINATION, "No query returned a result");
    }
    if (!events.contains(new HistoryEvent.FinalRead())) {
      report.addViolation(Promise.DURABLE_RESULTS, "The history has no final read");
    }
    report.addMeasurement("events", checker.eventCounts);
    report.addMeasurement("query_outcomes", checker.outcomeCounts);
  }

  private void applyEvent(HistoryEvent event) {
    eventCounts.merge(event.getClass().getSimpleName(), 1, Integer::sum);
    switch (event) {
      case HistoryEvent.Request request ->
          requests.put(request.requestId(), new RequestState(request));
      case HistoryEvent.Response response ->
          checkResponse(getState(response.requestId()), response);
      case HistoryEvent.Download(String requestId, ResultDigest digest) ->
          checkDownload(getState(requestId), digest);
      case HistoryEvent.CallFailure(String requestId, QueryError error) ->
          checkCallFailure(getState(requestId), error);
      case HistoryEvent.MetadataSample sample
          when sample.locationCount() > widestSample.locationCount() ->
          widestSample = sample;
      case HistoryEvent.FinalRead _ -> requests.values().forEach(this::requireFinalRead);
      case HistoryEvent.MetadataSample _, HistoryEvent.Fault _ -> {}
    }
  }

  private void checkResponse(RequestState state, HistoryEvent.Response response) {
    HistoryEvent.Response previous = state.lastResponse;
    boolean wasTerminal = previous != null && previous.state().isTerminal();
    if (previous != null
        && (wasTerminal
            ? !response.equals(previous)
            : !response.queryId().equals(previous.queryId()))) {
      addViolation(
          Promise.DURABLE_RESULTS, state, "%s changed to %s".formatted(previous, response));
    }
    if (response.state().isTerminal() && !wasTerminal) {
      QueryError error = response.error();
      outcomeCounts.merge(
          error == null ? response.state().name() : error.code().name(), 1, Integer::sum);
      if (response.state() != QueryState.SUCCEEDED && !isCausedByFault(error)) {
        addViolation(Promise.TERMINATION, state, "the query ended with " + error);
      }
      state.hasOutcome = true;
    }
    state.lastResponse = response;
    state.requiresResponse = false;
  }

  /** The workload is valid SQL, so any other error is a defect. */
  private static boolean isCausedByFault(@Nullable QueryError error) {
    return error != null && error.code().isRetryable();
  }

  private void checkDownload(RequestState state, ResultDigest digest) {
    findReference(state)
        .filter(
            reference -> !digest.hasSameRows(reference.getValue(), reference.getKey().isOrdered()))
        .ifPresent(reference ->
            addViolation(
                Promise.CORRECT_ROWS,
                state,
                "expected %s, but found %s".formatted(reference.getValue(), digest)));
    if (state.firstDigest == null) {
      state.firstDigest = digest;
    } else if (!digest.equals(state.firstDigest)) {
      addViolation(
          Promise.DURABLE_RESULTS, state, "%s changed to %s".formatted(state.firstDigest, digest));
    }
    state.requiresDownload = false;
  }

  private void checkCallFailure(RequestState state, QueryError error) {
    if (error.code() == ErrorCode.QUERY_TIMEOUT) {
      addViolation(Promise.TERMINATION, state, error.message());
    } else if (!error.code().isRetryable()) {
      addViolation(
          state.lastResponse == null ? Promise.TERMINATION : Promise.DURABLE_RESULTS,
          state,
          "a call failed with " + error);
    }
    state.hasOutcome = true;
  }

  private void requireFinalRead(RequestState state) {
    HistoryEvent.Response response = state.lastResponse;
    state.requiresResponse = response != null;
    state.requiresDownload =
        response != null
            && response.state() == QueryState.SUCCEEDED
            && findReference(state).isPresent();
  }

  private void checkFinalState(RequestState state) {
    HistoryEvent.Response response = state.lastResponse;
    if (!state.hasOutcome || (response != null && !response.state().isTerminal())) {
      addViolation(
          Promise.TERMINATION, state, "the request did not end; its last response is " + response);
    }
    if (state.requiresResponse || state.requiresDownload) {
      addViolation(Promise.DURABLE_RESULTS, state, "the final read did not succeed");
    }
  }

  /** A narrow shuffle has a fixed cost per task, so the bound applies to the widest sample. */
  private void checkMetadata() {
    if (widestSample.metadataBytes() > MAX_BYTES_PER_LOCATION * widestSample.locationCount()) {
      report.addViolation(
          Promise.BOUNDED_MEMORY,
          "%s exceeds %d bytes per location".formatted(widestSample, MAX_BYTES_PER_LOCATION));
    }
    report.addMeasurement("widest_sample", widestSample);
  }

  private Optional<Map.Entry<FaultQuery, ResultDigest>> findReference(RequestState state) {
    return referenceDigests.entrySet().stream()
        .filter(reference -> reference.getKey().name().equals(state.request.queryName()))
        .findFirst();
  }

  private RequestState getState(String requestId) {
    return Objects.requireNonNull(
        requests.get(requestId), () -> "The history has no Request event for " + requestId);
  }

  private void addViolation(Promise promise, RequestState state, String description) {
    report.addViolation(promise, state.request + ": " + description);
  }
}
