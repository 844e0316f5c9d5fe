package dev.waybill.protocol;

/** The keys in the store that both the coordinator and the workers use. */
public final class StoreKeys {
  /** Holds a random UTF-8 id, by which a worker proves that it sees the coordinator's store. */
  public static final String CLUSTER_ID = "cluster-id";

  public static final String RESULTS_PREFIX = "results/";

  private StoreKeys() {}

  public static String getResultPrefix(String queryId) {
    return RESULTS_PREFIX + queryId + "/";
  }

  /** Returns a key that no other attempt uses. The keys of one stage sort in task order. */
  public static String getResultKey(String queryId, AttemptId id) {
    String taskIndex = Integer.toString(id.taskIndex());
    return getResultPrefix(queryId)
        + "part-"
        + "0".repeat(Math.max(0, 7 - taskIndex.length()))
        + taskIndex
        + "-"
        + Long.toHexString(id.stageId())
        + "-"
        + id.attempt()
        + ".parquet";
  }
}
