package dev.waybill.sql.stage;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.rewrite.ColumnRenamer;
import dev.waybill.sql.rewrite.Lists;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The stages of a query during planning. Started stages are immutable. */
final class StageGraph {
  private final Map<Integer, Stage> stages = new TreeMap<>();
  private final Set<Integer> startedStageIds = new TreeSet<>();
  private final Map<Signature, Integer> stageIdsBySignature = new HashMap<>();
  private final boolean reusesStages;
  private int nextStageId;

  /** Equal for stages that write the same rows to the same partitions. */
  private record Signature(PlanNode canonicalRoot, List<Integer> keyIndexes, int partitionCount) {
    static Signature of(PlanNode root, StageOutput output) {
      List<Column> keys = output instanceof StageOutput.Hash hash ? hash.keys() : List.of();
      return new Signature(
          ColumnRenamer.canonicalizePlan(root),
          Lists.map(keys, root.outputs()::indexOf),
          output.partitionCount());
    }
  }

  StageGraph(List<Stage> startedStages, boolean reusesStages) {
    this.reusesStages = reusesStages;
    for (Stage stage : startedStages) {
      stages.put(stage.id(), stage);
      startedStageIds.add(stage.id());
      stageIdsBySignature.put(Signature.of(stage.root(), stage.output()), stage.id());
    }
  }

  /** Returns a live view of the stages by id. */
  Map<Integer, Stage> getStages() {
    return Collections.unmodifiableMap(stages);
  }

  Stage getStage(int stageId) {
    return Objects.requireNonNull(stages.get(stageId));
  }

  boolean isStarted(int stageId) {
    return startedStageIds.contains(stageId);
  }

  List<Stage> listUnstartedStages() {
    return Lists.filter(stages.values(), stage -> !isStarted(stage.id()));
  }

  /** Returns the id of a stage that writes {@code pipeline}: an equivalent one or a new one. */
  int addStage(Pipeline pipeline, StageOutput output) {
    Signature signature = Signature.of(pipeline.root(), output);
    Integer existingId = reusesStages ? stageIdsBySignature.get(signature) : null;
    if (existingId != null) {
      return existingId;
    }
    while (stages.containsKey(nextStageId)) {
      nextStageId++;
    }
    boolean isSingleTask = pipeline.isSingleTask() && pipeline.hasScan();
    stages.put(
        nextStageId,
        new Stage(nextStageId, pipeline.root(), output, List.of(), false, isSingleTask));
    stageIdsBySignature.put(signature, nextStageId);
    return nextStageId;
  }

  /** Replaces the unstarted stage that has the id of {@code stage}. */
  void replaceStage(Stage stage) {
    if (isStarted(stage.id())) {
      throw new IllegalStateException("Stage " + stage.id() + " has started and cannot change");
    }
    stages.put(stage.id(), stage);
  }

  /** Returns whether {@code stageId} is {@code dependencyId} or must run after it. */
  boolean dependsOn(int stageId, int dependencyId) {
    Set<Integer> stageIds = new LinkedHashSet<>();
    collectInDependencyOrder(stageId, stageIds);
    return stageIds.contains(dependencyId);
  }

  /** Returns the started stages and those that the result needs, each after its dependencies. */
  List<Stage> listInDependencyOrder(int resultStageId) {
    Set<Integer> stageIds = new LinkedHashSet<>();
    collectInDependencyOrder(resultStageId, stageIds);
    stageIds.remove(resultStageId);
    startedStageIds.forEach(stageId -> collectInDependencyOrder(stageId, stageIds));
    stageIds.add(resultStageId);
    return Lists.map(stageIds, this::getStage);
  }

  private void collectInDependencyOrder(int stageId, Set<Integer> stageIds) {
    if (!stageIds.contains(stageId)) {
      getStage(stageId)
          .getDependencyIds()
          .forEach(dependencyId -> collectInDependencyOrder(dependencyId, stageIds));
      stageIds.add(stageId);
    }
  }
}
