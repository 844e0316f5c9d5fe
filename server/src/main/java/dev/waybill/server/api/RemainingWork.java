package dev.waybill.server.api;

import dev.waybill.coordinator.profile.ProfileNumbers;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.StageInfo;
import dev.waybill.coordinator.query.StagePhase;
import dev.waybill.coordinator.query.StatementInfo;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Estimates when a run ends: its remaining slot time, divided by the rate at which it has recently
 * received slot time. A stage with finished tasks is extrapolated. Other work is priced by its
 * input size at the costs of this run so far, or by the baseline's statement with the same name.
 * The options and their errors are in journal/remaining-time.md.
 */
public final class RemainingWork {
  /** Larger inputs cost less per value, because fixed costs and filters matter more. */
  private static final double SIZE_EXPONENT = 0.7;

  /** The rate is that of this last part of the elapsed time. */
  private static final double RATE_WINDOW_FRACTION = 0.5;

  /** Sums of a value and of the size that it belongs to. */
  private static final class Ratio {
    double valueSum;
    double sizeSum;

    void addSample(double weight, double value, double size) {
      valueSum += weight * value;
      sizeSum += weight * size;
    }

    double predictValue(double size) {
      return sizeSum == 0 ? 0 : size * valueSum / sizeSum;
    }
  }

  /** The slot time and the output of stages by their input size. */
  private record StageCosts(Ratio seconds, Ratio outputBytes) {
    StageCosts() {
      this(new Ratio(), new Ratio());
    }
  }

  private final RunInfo run;
  private final double elapsedSeconds;
  private final Map<StagePhase, StageCosts> costsByPhase = new EnumMap<>(StagePhase.class);
  private final StageCosts tableCosts = new StageCosts();
  private double recentSeconds;

  private RemainingWork(RunInfo run) {
    this.run = run;
    elapsedSeconds = run.elapsedTime().toMillis() / 1e3;
    for (StagePhase phase : StagePhase.values()) {
      costsByPhase.put(phase, new StageCosts());
    }
    for (StatementInfo statement : run.statements()) {
      if (statement.startTime() != null) {
        long offsetMillis =
            Duration.between(run.submissionTime(), statement.startTime()).toMillis();
        statement.stages().forEach(stage -> addStage(stage, offsetMillis));
      }
    }
  }

  /** Returns nothing until a task of {@code run}, which has all its statements, has finished. */
  public static Optional<Duration> estimateTime(RunInfo run, @Nullable RunSummary baseline) {
    Map<String, Double> baselineSeconds = new HashMap<>();
    if (baseline != null) {
      baseline.statements().stream()
          .filter(statement -> statement.hasComputedResult() && statement.slotSeconds() > 0)
          .forEach(statement -> baselineSeconds.put(statement.name(), statement.slotSeconds()));
    }
    var work = new RemainingWork(run);
    double slotsInUse = work.recentSeconds / (RATE_WINDOW_FRACTION * work.elapsedSeconds);
    double seconds = work.sumRemainingSeconds(baselineSeconds) / slotsInUse;
    return Double.isFinite(seconds)
            && work.costsByPhase.values().stream().anyMatch(costs -> costs.seconds.valueSum > 0)
        ? Optional.of(Duration.ofMillis(Math.round(seconds * 1e3)))
        : Optional.empty();
  }

  /** Returns the slot time of the stages that serve only {@code statement}. */
  static double sumOwnSeconds(StatementInfo statement) {
    return listOwnStages(statement).stream().mapToDouble(RemainingWork::getSeconds).sum();
  }

  private void addStage(StageInfo stage, long offsetMillis) {
    double lengthSeconds = Math.max(1, stage.elapsedMillis()) / 1e3;
    double endSeconds = (offsetMillis + stage.startOffsetMillis()) / 1e3 + lengthSeconds;
    double windowStart = (1 - RATE_WINDOW_FRACTION) * elapsedSeconds;
    recentSeconds +=
        getSeconds(stage) * Math.clamp((endSeconds - windowStart) / lengthSeconds, 0, 1);
    if (stage.completedTaskCount() == 0) {
      return;
    }
    // Early stages ran with cold code and caches.
    double weight = Math.pow(Math.min(1, endSeconds / elapsedSeconds), 2);
    boolean readsTable = stage.plannedValueCount() > 0;
    double size =
        readsTable
            ? computeSize(stage.plannedValueCount())
                * stage.completedTaskCount()
                / stage.taskCount()
            : stage.shuffleReadBytes();
    for (StageCosts costs :
        readsTable && stage.phase() != StagePhase.FILL
            ? List.of(getCosts(stage), tableCosts)
            : List.of(getCosts(stage))) {
      costs.seconds.addSample(weight, getSeconds(stage), size);
      costs.outputBytes.addSample(weight, (double) stage.outputBytes(), size);
    }
  }

  private double sumRemainingSeconds(Map<String, Double> baselineSeconds) {
    var perStatement = new Ratio();
    var perSize = new Ratio();
    var perBaselineSecond = new Ratio();
    Map<String, Double> remainingByName = new HashMap<>();
    for (StatementInfo statement : run.statements()) {
      double doneSeconds = sumOwnSeconds(statement);
      double remainingSeconds = statement.state().isTerminal() ? 0 : sumRemainingStages(statement);
      double totalSeconds = doneSeconds + remainingSeconds;
      if (totalSeconds > 0 && !statement.isReused()) {
        remainingByName.put(statement.name(), remainingSeconds);
        perStatement.addSample(1, totalSeconds, 1);
        perSize.addSample(
            1,
            totalSeconds,
            computeSize(
                listOwnStages(statement).stream().mapToLong(StageInfo::plannedValueCount).sum()));
        Optional.ofNullable(baselineSeconds.get(statement.name()))
            .ifPresent(seconds ->
                perBaselineSecond.addSample(doneSeconds / totalSeconds, totalSeconds, seconds));
      }
    }
    double sum = 0;
    for (StatementInfo statement : run.statements()) {
      if (statement.state().isTerminal()) {
        continue;
      }
      Double previousSeconds = baselineSeconds.get(statement.name());
      double doneSeconds = sumOwnSeconds(statement);
      double remainingSeconds =
          remainingByName.getOrDefault(
              statement.name(),
              statement.plannedValueCount() > 0
                  ? perSize.predictValue(computeSize(statement.plannedValueCount()))
                  : perStatement.predictValue(1));
      if (previousSeconds != null && perBaselineSecond.sizeSum > 0) {
        // The baseline counts less as the statement's own progress grows.
        double progress = doneSeconds == 0 ? 0 : doneSeconds / (doneSeconds + remainingSeconds);
        remainingSeconds =
            progress * remainingSeconds
                + (1 - progress)
                    * Math.max(0, perBaselineSecond.predictValue(previousSeconds) - doneSeconds);
      }
      sum += remainingSeconds;
    }
    return sum;
  }

  /** The stages of a statement follow their inputs. */
  private double sumRemainingStages(StatementInfo statement) {
    Map<Integer, Double> outputBytesByStageId = new HashMap<>();
    double sum = 0;
    for (StageInfo stage : listOwnStages(statement)) {
      double doneSeconds = getSeconds(stage);
      if (stage.completedTaskCount() > 0) {
        double factor = (double) stage.taskCount() / stage.completedTaskCount();
        sum += doneSeconds * (factor - 1);
        outputBytesByStageId.put(stage.stageId(), stage.outputBytes() * factor);
        continue;
      }
      boolean readsTable = stage.plannedValueCount() > 0;
      StageCosts costs =
          readsTable && getCosts(stage).seconds.sizeSum == 0 ? tableCosts : getCosts(stage);
      double size =
          readsTable
              ? computeSize(stage.plannedValueCount())
              : stage.inputStageIds().stream()
                  .mapToDouble(stageId -> outputBytesByStageId.getOrDefault(stageId, 0.0))
                  .sum();
      // A stage that has exceeded its estimate is not about to end.
      sum += Math.max(costs.seconds.predictValue(size) - doneSeconds, doneSeconds / 2);
      outputBytesByStageId.put(stage.stageId(), costs.outputBytes.predictValue(size));
    }
    return sum;
  }

  private StageCosts getCosts(StageInfo stage) {
    StagePhase phase =
        stage.phase() == StagePhase.FILL || (stage.plannedValueCount() > 0 && stage.phase() != null)
            ? stage.phase()
            : StagePhase.SHUFFLE;
    return costsByPhase.computeIfAbsent(phase, _ -> new StageCosts());
  }

  private static List<StageInfo> listOwnStages(StatementInfo statement) {
    return statement.stages().stream().filter(stage -> stage.phase() != StagePhase.FILL).toList();
  }

  private static double getSeconds(StageInfo stage) {
    return ProfileNumbers.sumSeconds(stage.slotSeconds());
  }

  private static double computeSize(long valueCount) {
    return Math.pow((double) valueCount, SIZE_EXPONENT);
  }
}
