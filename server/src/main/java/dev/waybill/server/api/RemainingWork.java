package dev.waybill.server.api;

import com.google.common.primitives.Doubles;
import dev.waybill.coordinator.profile.ProfileNumbers;
import dev.waybill.coordinator.query.PlannedWork;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.StageInfo;
import dev.waybill.coordinator.query.StagePhase;
import dev.waybill.coordinator.query.StatementInfo;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates when a run ends: its remaining slot time, divided by the rate at which it has recently
 * received slot time, plus the tail of its last stage. A stage with finished tasks is extrapolated.
 * Other work is priced by its planned work at the costs of this run so far, or by the baseline's
 * statement with the same name. The options and their errors are in journal/remaining-time.md.
 */
public final class RemainingWork {
  /** The rate is that of this last part of the elapsed time. */
  private static final double RATE_WINDOW_FRACTION = 0.5;

  /**
   * Prices count only in part until they rest on this fraction of the work that they apply to. The
   * first tasks of a stage load what all of them share, and the first stages of a phase are small.
   */
  private static final double CONCLUSIVE_PROGRESS = 0.1;

  /** Without a baseline, a longer time than this multiple of the elapsed time is not reported. */
  private static final int MAX_EXTRAPOLATION_FACTOR = 100;

  /** The weighted sums of a value and of the size that it belongs to. */
  private static final class Ratio {
    private double valueSum;
    private double sizeSum;

    void addSample(double weight, double value, double size) {
      valueSum += weight * value;
      sizeSum += weight * size;
    }

    boolean isKnown() {
      return sizeSum > 0;
    }

    double predictValue(double size) {
      return isKnown() ? size * valueSum / sizeSum : 0;
    }
  }

  /** The costs of the stages of one phase, and how much of their planned work has run. */
  private static final class PhaseCosts {
    private final LinearCosts seconds = new LinearCosts();
    private double doneSize;
    private double totalSize;
  }

  private final RunInfo run;
  private final Map<String, Double> baselineSecondsByName = new HashMap<>();
  private final double elapsedSeconds;
  private final Map<StagePhase, PhaseCosts> costsByPhase = new EnumMap<>(StagePhase.class);
  private final LinearCosts stageCosts = new LinearCosts();
  private final Ratio secondsPerStatement = new Ratio();
  private final Ratio secondsPerValue = new Ratio();
  private final LinearCosts statementCosts = new LinearCosts();
  private final Ratio secondsPerFilledValue = new Ratio();
  private final Ratio secondsPerBaselineSecond = new Ratio();

  /** The mean over the stages, weighted by their slot time. */
  private final Ratio longestTaskSeconds = new Ratio();

  private double recentSeconds;
  private double filledValueCount;
  private boolean hasFinishedTask;

  private RemainingWork(RunInfo run, @Nullable RunSummary baseline) {
    this.run = run;
    elapsedSeconds = run.elapsedTime().toMillis() / 1e3;
    if (baseline != null) {
      baseline.statements().stream()
          .filter(statement -> statement.hasComputedResult() && statement.slotSeconds() > 0)
          .forEach(
              statement -> baselineSecondsByName.put(statement.name(), statement.slotSeconds()));
    }
    List<StatementInfo> started =
        run.statements().stream().filter(statement -> statement.startTime() != null).toList();
    started.forEach(statement -> statement.stages().forEach(stage -> addStage(statement, stage)));
    started.forEach(this::addStatement);
  }

  /**
   * Returns nothing until a task of {@code run}, which has all its statements, has finished, while
   * too little of it has run, and while the cluster's {@code slotCount} is 0.
   */
  public static Optional<Duration> estimateTime(
      RunInfo run, @Nullable RunSummary baseline, int slotCount) {
    var work = new RemainingWork(run, baseline);
    if (!work.hasFinishedTask || work.recentSeconds == 0 || slotCount == 0) {
      return Optional.empty();
    }
    // A stage does most of its work early, so spreading it evenly overstates the recent part.
    double rate =
        Math.min(slotCount, work.recentSeconds / (RATE_WINDOW_FRACTION * work.elapsedSeconds));
    double slotSeconds = work.estimateRun();
    double tailSeconds =
        Math.min(
            work.longestTaskSeconds.predictValue(1), slotSeconds * (1 - 1 / Math.max(1, rate)));
    double seconds = slotSeconds / rate + tailSeconds;
    return baseline == null && seconds > MAX_EXTRAPOLATION_FACTOR * work.elapsedSeconds
        ? Optional.empty()
        : Optional.of(Duration.ofMillis(Math.round(1e3 * seconds)));
  }

  /** Returns nothing until a task of {@code run} has finished, unless it has a baseline. */
  public static Optional<Double> estimateSlotSeconds(RunInfo run, @Nullable RunSummary baseline) {
    var work = new RemainingWork(run, baseline);
    return !work.hasFinishedTask && baseline == null
        ? Optional.empty()
        : Optional.of(work.estimateRun());
  }

  /** Returns the slot time of the stages that serve only {@code statement}. */
  static double sumOwnSeconds(StatementInfo statement) {
    return listOwnStages(statement).stream().mapToDouble(RemainingWork::getSeconds).sum();
  }

  private double estimateRun() {
    double valueCount = (double) run.unfilledValueCount();
    return run.statements().stream().mapToDouble(this::estimateStatement).sum()
        + interpolateByProgress(
            secondsPerValue.predictValue(valueCount),
            secondsPerFilledValue.predictValue(valueCount),
            secondsPerValue.isKnown()
                ? filledValueCount / Math.max(1, filledValueCount + valueCount)
                : 1);
  }

  private void addStage(StatementInfo statement, StageInfo stage) {
    double endSeconds = getEndSeconds(statement, stage);
    double windowStart = (1 - RATE_WINDOW_FRACTION) * elapsedSeconds;
    recentSeconds +=
        getSeconds(stage)
            * Math.clamp(
                (endSeconds - windowStart) * 1e3 / Math.max(1, stage.elapsedMillis()), 0, 1);
    if (stage.phase() == null) {
      return;
    }
    PhaseCosts phaseCosts = costsByPhase.computeIfAbsent(stage.phase(), _ -> new PhaseCosts());
    double size = 1.0 + (double) stage.plannedWork().cost();
    phaseCosts.totalSize += size;
    if (stage.completedTaskCount() == 0) {
      return;
    }
    hasFinishedTask = true;
    double weight = computeWeight(endSeconds);
    double progress = computeProgress(stage);
    double valueCount = progress * (double) stage.plannedWork().valueCount();
    if (stage.phase() == StagePhase.FILL) {
      secondsPerFilledValue.addSample(weight, getSeconds(stage), valueCount);
      filledValueCount += valueCount;
      return;
    }
    double[] sizes = listSizes(statement, stage, progress);
    phaseCosts.doneSize += progress * size;
    phaseCosts.seconds.addSample(weight, getSeconds(stage), sizes);
    stageCosts.addSample(weight, getSeconds(stage), sizes);
    secondsPerValue.addSample(weight, getSeconds(stage), valueCount);
    longestTaskSeconds.addSample(weight * getSeconds(stage), stage.maxTaskNanos() / 1e9, 1);
  }

  private void addStatement(StatementInfo statement) {
    List<StageInfo> stages = listOwnStages(statement);
    double doneSeconds = sumOwnSeconds(statement);
    double totalSeconds = doneSeconds + sumRemainingStages(statement);
    // The first statements to finish are the smallest, so those that are only planned count too.
    if (totalSeconds > 0 && statement.plannedWork().valueCount() > 0) {
      statementCosts.addSample(1, totalSeconds, listSizes(statement.plannedWork(), 1));
    }
    if (doneSeconds == 0) {
      return;
    }
    double meanEndSeconds =
        stages.stream()
                .mapToDouble(stage -> getSeconds(stage) * getEndSeconds(statement, stage))
                .sum()
            / doneSeconds;
    double weight = computeWeight(meanEndSeconds) * doneSeconds / totalSeconds;
    secondsPerStatement.addSample(weight, totalSeconds, 1);
    Double baselineSeconds = baselineSecondsByName.get(statement.name());
    if (baselineSeconds != null) {
      secondsPerBaselineSecond.addSample(weight, totalSeconds, baselineSeconds);
    }
  }

  /** Returns the remaining slot time of {@code statement}. */
  private double estimateStatement(StatementInfo statement) {
    if (statement.state().isTerminal()) {
      return 0;
    }
    double seconds;
    if (!statement.stages().isEmpty()) {
      seconds = sumRemainingStages(statement);
    } else if (statement.plannedWork().valueCount() > 0 && statementCosts.hasSamples()) {
      seconds = statementCosts.predictCost(listSizes(statement.plannedWork(), 1));
    } else {
      seconds = secondsPerStatement.predictValue(1);
    }
    Double baselineSeconds = baselineSecondsByName.get(statement.name());
    if (baselineSeconds == null) {
      return seconds;
    }
    // The baseline counts less as the statement's own progress grows.
    double doneSeconds = sumOwnSeconds(statement);
    double progress = doneSeconds == 0 ? 0 : doneSeconds / (doneSeconds + seconds);
    double expectedSeconds =
        secondsPerBaselineSecond.isKnown()
            ? secondsPerBaselineSecond.predictValue(baselineSeconds)
            : baselineSeconds;
    return progress * seconds + (1 - progress) * Math.max(0, expectedSeconds - doneSeconds);
  }

  private double sumRemainingStages(StatementInfo statement) {
    return statement.state().isTerminal()
        ? 0
        : listOwnStages(statement).stream()
            .mapToDouble(stage -> estimateStage(statement, stage))
            .sum();
  }

  /** Returns the remaining slot time of {@code stage}. */
  private double estimateStage(StatementInfo statement, StageInfo stage) {
    PhaseCosts phaseCosts = costsByPhase.get(stage.phase());
    if (phaseCosts == null) {
      return 0;
    }
    double[] sizes = listSizes(statement, stage, 1);
    double totalSeconds =
        interpolateByProgress(
            stageCosts.predictCost(sizes),
            phaseCosts.seconds.predictCost(sizes),
            phaseCosts.doneSize / phaseCosts.totalSize);
    double doneSeconds = getSeconds(stage);
    // A stage that has exceeded its estimate is not about to end.
    double seconds = Math.max(totalSeconds - doneSeconds, doneSeconds / 2);
    if (stage.completedTaskCount() == 0) {
      return seconds;
    }
    double progress = computeProgress(stage);
    return interpolateByProgress(seconds, doneSeconds * (1 / progress - 1), progress);
  }

  /** {@code specificEstimate} is extrapolated from the fraction {@code progress} of its work. */
  private static double interpolateByProgress(
      double generalEstimate, double specificEstimate, double progress) {
    return generalEstimate
        + Math.min(1, progress / CONCLUSIVE_PROGRESS) * (specificEstimate - generalEstimate);
  }

  /** Early work counts less, because it ran with cold code and caches. */
  private double computeWeight(double endSeconds) {
    return Math.pow(Math.clamp(endSeconds / elapsedSeconds, 0, 1), 2);
  }

  private double getEndSeconds(StatementInfo statement, StageInfo stage) {
    Duration offset =
        Duration.between(run.submissionTime(), Objects.requireNonNull(statement.startTime()));
    return (offset.toMillis() + stage.startOffsetMillis() + stage.elapsedMillis()) / 1e3;
  }

  /** A running task whose time is included in the stage's counters counts as half done. */
  private static double computeProgress(StageInfo stage) {
    int runningCount =
        Math.clamp(
            (long) stage.timedAttemptCount()
                - stage.completedTaskCount()
                - stage.recomputedTaskCount(),
            0,
            stage.taskCount() - stage.completedTaskCount());
    return (stage.completedTaskCount() + runningCount / 2.0) / stage.taskCount();
  }

  /**
   * A stage has a fixed cost, and one for each partitioned input, which every task requests from
   * every worker however small it is.
   */
  private static double[] listSizes(StatementInfo statement, StageInfo stage, double progress) {
    long partitionedInputCount =
        statement.stages().stream()
            .filter(input ->
                input.outputPartitionCount() > 1 && stage.inputStageIds().contains(input.stageId()))
            .count();
    return Doubles.concat(
        new double[] {progress, progress * (double) partitionedInputCount},
        listSizes(stage.plannedWork(), progress));
  }

  private static double[] listSizes(PlannedWork work, double progress) {
    return LongStream.of(work.valueCount(), work.cost(), work.sortedRowCount())
        .mapToDouble(size -> progress * (double) size)
        .toArray();
  }

  private static List<StageInfo> listOwnStages(StatementInfo statement) {
    return statement.stages().stream().filter(stage -> stage.phase() != StagePhase.FILL).toList();
  }

  private static double getSeconds(StageInfo stage) {
    return ProfileNumbers.sumSeconds(stage.slotSeconds());
  }
}
