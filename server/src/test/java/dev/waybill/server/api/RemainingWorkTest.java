package dev.waybill.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.waybill.coordinator.query.PlannedWork;
import dev.waybill.coordinator.query.RunInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The model runs one statement at a time on 10 slots: a scan, and a shuffle stage as long. */
class RemainingWorkTest {
  private static final int SLOT_COUNT = 10;
  private static final int TASK_COUNT = 1000;

  /** Each stage of the statement takes {@code stageSeconds}. */
  private record Statement(double stageSeconds, PlannedWork work) {}

  /** One measure of the planned work is proportional to the time, and the others are random. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 0", "1, 1", "2, 1", "3, 1", "1, 2", "2, 2", "3, 2"})
  void pricesStatementsByTheirPlannedWork(long seed, int measureIndex) {
    var random = new Random(seed + 100);
    List<Statement> night = new ArrayList<>();
    for (double seconds : drawSeconds(seed)) {
      long[] sizes = random.longs(3, 1, 1000).toArray();
      sizes[measureIndex] = (long) (seconds * 1e6);
      night.add(new Statement(seconds, new PlannedWork(sizes[0], sizes[1], sizes[2])));
    }

    assertEstimates(night, null);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void scalesTheBaselineWhereInputsDoNotPredictCosts(long seed) {
    List<Double> stageSeconds = drawSeconds(seed);
    List<Statement> previous =
        stageSeconds.stream()
            .map(seconds -> new Statement(seconds, new PlannedWork(1000, 0, 0)))
            .toList();
    List<Statement> night =
        stageSeconds.stream()
            .map(seconds -> new Statement(3 * seconds, new PlannedWork(1000, 0, 0)))
            .toList();

    assertEstimates(night, RunSummary.of(describeRun(previous, sumSeconds(previous) + 1)));
  }

  @Test
  void doesNotChargeTheRunningTasksToTheFirstFinishedOne() {
    // 9 of 10 slots have been busy with their first task for 100 s.
    RunInfo run =
        ApiJson.GSON.fromJson(
            """
            {submission_time: "1970-01-01T00:00:00Z", elapsed_time: 100, statements: [{
              name: "q", planned_work: {}, state: "RUNNING", start_time: "1970-01-01T00:00:00Z", stages: [{
                phase: "SCAN", input_stage_ids: [], planned_work: {value_count: 1}, task_count: 20, completed_task_count: 1,
                timed_attempt_count: 10, elapsed_millis: 100000, slot_seconds: {cpu: 1000}}]}]}
            """,
            RunInfo.class);

    assertThat(RemainingWork.estimateTime(run, null, SLOT_COUNT).orElseThrow().toSeconds())
        .isBetween(100L, 300L);
  }

  @Test
  void pricesUnfilledBucketsLikeTheFilledOnes() {
    RunInfo run =
        ApiJson.GSON.fromJson(
            """
            {submission_time: "1970-01-01T00:00:00Z", elapsed_time: 100, unfilled_value_count: 3000, statements: [{
              name: "q", planned_work: {}, state: "RUNNING", start_time: "1970-01-01T00:00:00Z", stages: [{
                phase: "FILL", planned_work: {value_count: 1000}, task_count: 20, completed_task_count: 20,
                elapsed_millis: 100000, slot_seconds: {cpu: 1000}}]}]}
            """,
            RunInfo.class);

    assertThat(RemainingWork.estimateTime(run, null, SLOT_COUNT)).contains(Duration.ofSeconds(300));
  }

  /** The small stage's time is a fixed cost, which a million times as many rows do not multiply. */
  @ParameterizedTest
  @ValueSource(strings = {"BUCKET", "SHUFFLE", "FILL"})
  void doesNotPriceAPhaseByItsFirstSmallStage(String phase) {
    RunInfo run =
        ApiJson.GSON.fromJson(
            """
            {submission_time: "1970-01-01T00:00:00Z", elapsed_time: 100, unfilled_value_count: %d, statements: [{
              name: "q", planned_work: {}, state: "RUNNING", start_time: "1970-01-01T00:00:00Z", stages: [
                {phase: "SCAN", input_stage_ids: [], planned_work: {value_count: 1e9, cost: 1e9}, task_count: 20,
                  completed_task_count: 20, elapsed_millis: 100000, slot_seconds: {cpu: 1000}},
                {phase: "%2$s", input_stage_ids: [], planned_work: {value_count: 1000, cost: 1000}, task_count: 1,
                  completed_task_count: 1, elapsed_millis: 100000, slot_seconds: {cpu: 1}},
                {phase: "%2$s", input_stage_ids: [], planned_work: {value_count: 1e9, cost: 1e9}, slot_seconds: {}}]}]}
            """
                .formatted(phase.equals("FILL") ? 1_000_000_000 : 0, phase),
            RunInfo.class);

    assertThat(RemainingWork.estimateTime(run, null, SLOT_COUNT).orElseThrow().toMillis() / 1e3)
        .isCloseTo(100, withinPercentage(5));
  }

  @Test
  void hasNoEstimateFromAThousandthOfTheRun() {
    List<Statement> night = Collections.nCopies(500, new Statement(1, new PlannedWork(1, 0, 0)));

    assertThat(RemainingWork.estimateTime(describeRun(night, 1), null, SLOT_COUNT)).isEmpty();
    assertThat(RemainingWork.estimateTime(describeRun(night, 20), null, SLOT_COUNT)).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"10, 0, 100", "20, 0, 100", "5, 0, 200", "10, 30, 130", "1, 30, 1000"})
  void addsTheLongestTaskAndUsesAtMostTheSlotsOfTheCluster(
      int slotCount, long longestTaskSeconds, long expectedSeconds) {
    RunInfo run =
        ApiJson.GSON.fromJson(
            """
            {submission_time: "1970-01-01T00:00:00Z", elapsed_time: 100, statements: [{
              name: "q", planned_work: {}, state: "RUNNING", start_time: "1970-01-01T00:00:00Z", stages: [{
                phase: "SCAN", input_stage_ids: [], planned_work: {}, task_count: 200, completed_task_count: 100,
                max_task_nanos: %d, elapsed_millis: 100000, slot_seconds: {cpu: 1000}}]}]}
            """
                .formatted(TimeUnit.SECONDS.toNanos(longestTaskSeconds)),
            RunInfo.class);

    assertThat(RemainingWork.estimateTime(run, null, slotCount))
        .contains(Duration.ofSeconds(expectedSeconds));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void separatesThePricesOfValuesAndBytes(long seed) {
    var random = new Random(seed);
    var costs = new LinearCosts();
    for (int index = 0; index < 100; index++) {
      double valueCount = random.nextDouble(1e9);
      double byteCount = random.nextBoolean() ? 0 : random.nextDouble(1e9);
      costs.addSample(1, 5 + 2e-8 * valueCount + 1e-7 * byteCount, 1, valueCount, byteCount);
    }

    assertThat(costs.predictCost(1, 1e9, 0)).isCloseTo(25, withinPercentage(10));
    assertThat(costs.predictCost(1, 0, 1e9)).isCloseTo(105, withinPercentage(10));
  }

  @Test
  void hasNoEstimateBeforeTheFirstTaskEnds() {
    assertThat(
            RemainingWork.estimateTime(
                describeRun(List.of(new Statement(1e4, new PlannedWork(1, 0, 0))), 1),
                null,
                SLOT_COUNT))
        .isEmpty();
  }

  private static void assertEstimates(List<Statement> night, RunSummary baseline) {
    double makespanSeconds = sumSeconds(night);
    for (double fraction : new double[] {0.3, 0.5, 0.7}) {
      RunInfo run = describeRun(night, fraction * makespanSeconds);
      assertThat(
              RemainingWork.estimateTime(run, baseline, SLOT_COUNT).orElseThrow().toMillis() / 1e3)
          .isCloseTo((1 - fraction) * makespanSeconds, withinPercentage(10));
    }
  }

  /** Later statements are larger, so that counting statements would not do. */
  private static List<Double> drawSeconds(long seed) {
    return new Random(seed).doubles(100, 0, 4).map(Math::exp).sorted().boxed().toList();
  }

  private static double sumSeconds(List<Statement> night) {
    return night.stream().mapToDouble(statement -> 2 * statement.stageSeconds()).sum();
  }

  private static RunInfo describeRun(List<Statement> night, double elapsedSeconds) {
    List<Map<String, Object>> statements = new ArrayList<>();
    double startSeconds = 0;
    for (Statement statement : night) {
      double runningSeconds = elapsedSeconds - startSeconds;
      Map<String, Object> json = new HashMap<>();
      json.put("name", "q" + statements.size());
      json.put("planned_work", statement.work());
      json.put("state", runningSeconds >= 2 * statement.stageSeconds() ? "SUCCEEDED" : "QUEUED");
      json.put("stages", List.of());
      if (runningSeconds > 0) {
        json.put("start_time", Instant.ofEpochMilli(Math.round(startSeconds * 1e3)));
        json.put(
            "stages",
            List.of(
                describeStage(statement, 0, runningSeconds),
                describeStage(statement, 1, runningSeconds - statement.stageSeconds())));
      }
      statements.add(json);
      startSeconds += 2 * statement.stageSeconds();
    }
    return ApiJson.GSON.fromJson(
        ApiJson.GSON.toJson(
            Map.of(
                "submission_time", Instant.EPOCH,
                "elapsed_time", elapsedSeconds,
                "statements", statements)),
        RunInfo.class);
  }

  private static Map<String, Object> describeStage(
      Statement statement, int stageId, double runningSeconds) {
    double seconds = Math.clamp(runningSeconds, 0, statement.stageSeconds());
    double progress = seconds / statement.stageSeconds();
    Map<String, Object> json = new HashMap<>();
    json.put("stage_id", stageId);
    json.put("input_stage_ids", stageId == 0 ? List.of() : List.of(0));
    json.put("phase", stageId == 0 ? "SCAN" : "SHUFFLE");
    json.put("planned_work", statement.work());
    json.put("task_count", TASK_COUNT);
    json.put("completed_task_count", (int) (progress * TASK_COUNT));
    json.put("start_offset_millis", Math.round(stageId * statement.stageSeconds() * 1e3));
    json.put("elapsed_millis", Math.round(seconds * 1e3));
    json.put("slot_seconds", Map.of("cpu", SLOT_COUNT * seconds));
    return json;
  }
}
