package dev.waybill.coordinator.planning;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.WaveRecord;
import dev.waybill.coordinator.state.DurableState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logged plans that a new leader continues. Restoring one reads the metadata of its tables,
 * which may be unreachable, so all are restored concurrently and under one deadline.
 */
public final class RestoredPlans {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoredPlans.class);

  private final Map<String, ExecutablePlan> plansByQueryId = new HashMap<>();

  private RestoredPlans() {}

  /** Restores the plans of the build {@code buildId}, and blocks for at most {@code timeout}. */
  public static RestoredPlans restorePlans(
      DurableState state, Planner planner, String buildId, Executor executor, Duration timeout) {
    Map<String, Supplier<InputTable>> tablesByDigest = new HashMap<>();
    state
        .getInputSnapshots()
        .forEach((digest, content) ->
            tablesByDigest.put(
                digest, Suppliers.memoize(() -> planner.restoreInput(content, digest))));
    Function<String, InputTable> tableOfDigest =
        digest -> Objects.requireNonNull(tablesByDigest.get(digest)).get();
    Map<String, Future<ExecutablePlan>> pendingPlans = new HashMap<>();
    for (WaveRecord wave : state.getWaves().listWaves()) {
      if (wave.getPlan().getBuildId().equals(buildId)) {
        pendingPlans.put(
            wave.getPlan().getQueryId(),
            CompletableFuture.supplyAsync(
                () ->
                    ExecutablePlan.restore(
                        wave.getPlan(), tableOfDigest, new QuerySettings(wave.getSettingsMap())),
                executor));
      }
    }
    for (DurableState.LoggedQuery query : state.getUnfinishedQueries()) {
      PlanRecord record = query.plan();
      if (record != null
          && record.getBuildId().equals(buildId)
          && state.findCommitAttempt(new QueryId(record.getQueryId())).isEmpty()) {
        pendingPlans.put(
            query.submission().getQueryId(),
            CompletableFuture.supplyAsync(
                () ->
                    ExecutablePlan.restore(
                        record.hasWrite() ? planner.getCommitter().adoptPlan(record) : record,
                        tableOfDigest,
                        new QuerySettings(query.submission().getSettingsMap())),
                executor));
      }
    }
    var plans = new RestoredPlans();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    pendingPlans.forEach((queryId, plan) -> plans.awaitPlan(queryId, plan, deadlineNanos));
    return plans;
  }

  /** Returns and releases the plan of {@code submission}, or empty if it must be planned again. */
  public Optional<ExecutablePlan> takePlan(Submission submission) {
    return Optional.ofNullable(plansByQueryId.remove(submission.getQueryId()));
  }

  /** Returns and releases the plan of {@code wave}, or empty if it cannot continue. */
  public Optional<ExecutablePlan> takePlan(WaveRecord wave) {
    return Optional.ofNullable(plansByQueryId.remove(wave.getPlan().getQueryId()));
  }

  private void awaitPlan(String queryId, Future<ExecutablePlan> plan, long deadlineNanos) {
    try {
      plansByQueryId.put(
          queryId,
          Uninterruptibles.getUninterruptibly(
              plan, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
    } catch (ExecutionException e) {
      LOGGER.warn("Query {} restarts from the beginning", queryId, e.getCause());
    } catch (TimeoutException _) {
      LOGGER.warn(
          "Query {} restarts from the beginning: reading the metadata of its tables timed out",
          queryId);
    }
  }
}
