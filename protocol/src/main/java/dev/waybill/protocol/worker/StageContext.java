package dev.waybill.protocol.worker;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.metadata.StageId;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.Subdivision;
import java.util.List;
import java.util.Map;

/**
 * What the tasks of one stage share on a worker. A result stage writes each task's file to {@code
 * StoreKeys.getResultKey(queryId, attemptId)}.
 *
 * @param stageId the cluster-wide id of the stage and its shuffle, unlike {@code stage.id()}
 * @param inputBytes the total encoded bytes of each {@code ShuffleRead.stageId()} of the stage
 * @param pageGroupEnds the partitions of the output at which its readers are expected to end
 */
public record StageContext(
    StageId stageId,
    String queryId,
    Stage stage,
    QuerySettings settings,
    Map<PlanStageId, Long> inputBytes,
    Subdivision subdivision,
    int taskCount,
    List<Integer> pageGroupEnds) {
  public StageContext(
      StageId stageId,
      String queryId,
      Stage stage,
      QuerySettings settings,
      Map<PlanStageId, Long> inputBytes) {
    this(stageId, queryId, stage, settings, inputBytes, Subdivision.NONE, 1, List.of());
  }
}
