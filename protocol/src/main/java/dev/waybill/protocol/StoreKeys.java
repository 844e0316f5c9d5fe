package dev.waybill.protocol;

import dev.waybill.metadata.StageId;
import java.util.UUID;

/** The keys in the store that both the coordinator and the workers use. */
public final class StoreKeys {
  /** Holds a random UTF-8 id, by which a worker proves that it sees the coordinator's store. */
  public static final String CLUSTER_ID = "cluster-id";

  public static final String RESULTS_DIRECTORY = "results";
  public static final String SHUFFLE_DIRECTORY = "shuffle";
  public static final String OUTPUTS_DIRECTORY = "outputs";

  /** The id of the crash report that every coordinator uses. Each worker process has its own. */
  public static final String COORDINATOR_CRASH_REPORT_ID = "coordinator";

  /** The system property that holds the id of a process's crash report. */
  public static final String CRASH_REPORT_ID_PROPERTY = "waybill.crash-report";

  private static final int TASK_INDEX_DIGITS = 7;

  private StoreKeys() {}

  /** Returns the empty object that a process leaves if it ends for memory or a fatal JVM error. */
  public static String getCrashReportKey(String reportId) {
    return "crash-reports/" + reportId;
  }

  /** Returns the directory of the shuffle files for which a worker had no disk space. */
  public static String getShuffleDirectory(UUID incarnation) {
    return SHUFFLE_DIRECTORY + "/" + incarnation;
  }

  /** Returns the directory of the uploaded outputs of one shuffle. */
  public static String getOutputDirectory(StageId shuffleId) {
    return OUTPUTS_DIRECTORY + "/" + shuffleId;
  }

  /** Returns the directory to which only {@code incarnation} uploads its outputs of a shuffle. */
  public static String getOutputDirectory(StageId shuffleId, UUID incarnation) {
    return getOutputDirectory(shuffleId) + "/" + incarnation;
  }

  public static String getResultDirectory(String queryId) {
    return RESULTS_DIRECTORY + "/" + queryId;
  }

  public static String getResultKey(String queryId, AttemptId id) {
    return getResultDirectory(queryId) + "/" + getResultFileName(id);
  }

  public static String getResultFileName(AttemptId id) {
    return getAttemptName(id) + ".parquet";
  }

  /** Returns a name that no other attempt uses. The names of one stage sort in task order. */
  public static String getAttemptName(AttemptId id) {
    String taskIndex = Integer.toString(id.taskIndex());
    String padding = "0".repeat(Math.max(0, TASK_INDEX_DIGITS - taskIndex.length()));
    return String.join(
        "-",
        "part",
        padding + taskIndex,
        Long.toHexString(id.stageId().value()),
        Integer.toString(id.attempt()));
  }
}
