package dev.waybill.protocol;

/**
 * Identifies one execution of a task, across queries and leader epochs.
 *
 * @param stageId also the id of the shuffle that the stage writes
 * @param taskIndex also the map index of the task's output
 */
public record AttemptId(long stageId, int taskIndex, int attempt) {}
