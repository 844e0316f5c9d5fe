package dev.waybill.sql.stage;

import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanFuser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The stages of a query during planning. Started stages are immutable. */
final class StageGraph {
  private final Map<PlanStageId, Stage> stages = new TreeMap<>();
  private final Set<PlanStageId> startedStageIds = new TreeSet<>();
  private final Map<List<Object>, List<PlanStageId>> stageIdsBySignature = new HashMap<>();
  private int nextStageNumber;

  /** The outputs of {@code releasedStageIds}, a subset of the started stages, may be deleted. */
  StageGraph(List<Stage> startedStages, Set<PlanStageId> releasedStageIds) {

    for (Stage stage : startedStages) {
      stages.put(stage.id(), stage);
      startedStageIds.add(stage.id());
      if (!releasedStageIds.contains(stage.id())) {
        indexStage(stage.id());
      }
    }
  }

  /** Returns a live view of the stages by id. */
  Map<PlanStageId, Stage> getStages() {
    return Collections.unmodifiableMap(stages);
  }

  Stage getStage(PlanStageId stageId) {
    return Objects.requireNonNull(stages.get(stageId));
  }

  boolean isStarted(PlanStageId stageId) {
    return startedStageIds.contains(stageId);
  }

  /** Returns the readable stages that may write the same rows as {@code root}. */
  List<Stage> findFusionCandidates(PlanNode root) {
    return Lists.map(
        stageIdsBySignature.getOrDefault(PlanFuser.computeSignature(root), List.of()),
        this::getStage);
  }

  List<Stage> listUnstartedStages() {
    return Lists.filter(stages.values(), stage -> !isStarted(stage.id()));
  }

  /** Returns the stages that more than one read of the unstarted stages refers to. */
  Set<PlanStageId> findSharedStageIds() {
    Set<PlanStageId> readStageIds = new HashSet<>();
    Set<PlanStageId> sharedStageIds = new HashSet<>();
    for (Stage stage : listUnstartedStages()) {
      for (ShuffleRead read : stage.findNodes(ShuffleRead.class)) {
        if (!readStageIds.add(read.stageId())) {
          sharedStageIds.add(read.stageId());
        }
      }
    }
    return sharedStageIds;
  }

  /** Adds a stage that writes {@code pipeline}, and returns its id. */
  PlanStageId addStage(Pipeline pipeline, StageOutput output) {
    while (stages.containsKey(new PlanStageId(nextStageNumber))) {
      nextStageNumber++;
    }
    var stageId = new PlanStageId(nextStageNumber);
    stages.put(
        stageId,
        new Stage(stageId, pipeline.root(), output, List.of(), false, pipeline.isSingleTaskScan()));
    indexStage(stageId);
    return stageId;
  }

  /** Replaces the unstarted stage that has the id of {@code stage}. */
  void replaceStage(Stage stage) {
    if (isStarted(stage.id())) {
      throw new IllegalStateException("Stage " + stage.id() + " has started and cannot change");
    }
    stages.put(stage.id(), stage);
  }

  /** Returns whether {@code stageId} is {@code dependencyId} or must run after it. */
  boolean dependsOn(PlanStageId stageId, PlanStageId dependencyId) {
    Set<PlanStageId> stageIds = new LinkedHashSet<>();
    collectInDependencyOrder(stageId, stageIds);
    return stageIds.contains(dependencyId);
  }

  /** Returns the started stages and those that the result needs, each after its dependencies. */
  List<Stage> listInDependencyOrder(PlanStageId resultStageId) {
    Set<PlanStageId> stageIds = new LinkedHashSet<>();
    collectInDependencyOrder(resultStageId, stageIds);
    stageIds.remove(resultStageId);
    startedStageIds.forEach(stageId -> collectInDependencyOrder(stageId, stageIds));
    stageIds.add(resultStageId);
    return Lists.map(stageIds, this::getStage);
  }

  private void collectInDependencyOrder(PlanStageId stageId, Set<PlanStageId> stageIds) {
    if (!stageIds.contains(stageId)) {
      getStage(stageId)
          .getDependencyIds()
          .forEach(dependencyId -> collectInDependencyOrder(dependencyId, stageIds));
      stageIds.add(stageId);
    }
  }

  private void indexStage(PlanStageId stageId) {
    stageIdsBySignature
        .computeIfAbsent(
            PlanFuser.computeSignature(getStage(stageId).root()), _ -> new ArrayList<>())
        .add(stageId);
  }
}
