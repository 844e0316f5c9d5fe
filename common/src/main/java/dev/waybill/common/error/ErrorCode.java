package dev.waybill.common.error;

/**
 * The cause of a failure. Names are stored in the log and returned to clients, so they are stable.
 */
public enum ErrorCode {
  SYNTAX_ERROR(false),
  INVALID_QUERY(false),
  UNSUPPORTED_FEATURE(false),
  TABLE_NOT_FOUND(false),
  TABLE_ALREADY_EXISTS(false),
  QUERY_NOT_FOUND(false),
  RUN_NOT_FOUND(false),
  INVALID_RUN(false),
  WRITE_ALREADY_COMMITTED(false),
  COMMIT_STATE_UNKNOWN(false),
  CONSTRAINT_VIOLATION(false),
  INVALID_ARGUMENT(false),
  INVALID_SETTING(false),
  INVALID_CAST(false),
  NUMERIC_OVERFLOW(false),
  CARDINALITY_VIOLATION(false),
  USER_ERROR(false),
  PYTHON_ERROR(false),
  SCHEMA_CONFLICT(false),
  CORRUPT_FILE(false),
  LIMIT_EXCEEDED(false),
  OUT_OF_MEMORY(false),
  UNAUTHENTICATED(false),
  PERMISSION_DENIED(false),
  ACCESS_VERSION_CHANGED(false),
  CANCELED(false),
  DEPENDENCY_FAILED(false),
  TASK_CRASHED_WORKERS(false),
  STATEMENT_CRASHED_COORDINATORS(false),
  INTERNAL_ERROR(false),
  QUERY_TIMEOUT(true),
  QUEUE_FULL(true),
  INPUT_CHANGED(true),
  /** Two attempts of a task received different results from a Python function. */
  PYTHON_RESULT_CHANGED(true),
  /** A cached bucket is missing. The coordinator builds it again, so no client sees this. */
  BUCKET_LOST(true),
  /** A shared shuffle or the caching of its buckets failed. The query then runs without it. */
  SHARED_SHUFFLE_FAILED(true),
  /** A plan assumed that one column determines another. The query then runs without that. */
  DEPENDENCY_VIOLATED(false),
  DISK_FULL(true),
  IO_ERROR(true),
  STORE_UNAVAILABLE(true),
  FETCH_FAILED(true),
  RETRIES_EXHAUSTED(true),
  NO_WORKERS(true),
  NOT_LEADER(true),
  COORDINATOR_UNAVAILABLE(true);

  private final boolean isRetryable;

  ErrorCode(boolean isRetryable) {
    this.isRetryable = isRetryable;
  }

  /** Returns whether submitting the same query again can succeed. */
  public boolean isRetryable() {
    return isRetryable;
  }
}
