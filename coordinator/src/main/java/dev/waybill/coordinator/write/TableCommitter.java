package dev.waybill.coordinator.write;

import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.CommitAttempt;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.Submission;
import org.jspecify.annotations.Nullable;

/** Performs the I/O of table commits for the scheduler. Thread-safe; methods block. */
public interface TableCommitter {
  /** The result of {@link #prepareCommit}. */
  sealed interface Preparation {}

  /** The query's terminal record with {@code outcome} commits the write. */
  record Complete(QuerySummary outcome) implements Preparation {}

  /** {@code attempt} must be durable in the log before {@link #applyAttempt} receives it. */
  record Pending(CommitAttempt attempt) implements Preparation {}

  /** Why the written files cannot be committed to the current version of the table. */
  enum Conflict implements Preparation {
    /** They remain valid if a new plan reads the same files of the table. */
    NEW_SNAPSHOT,
    /** The statement must run again. */
    INVALID_FILES
  }

  /** Writes the metadata that adds the files of {@code request} to the table's current version. */
  Preparation prepareCommit(CommitRequest request);

  /**
   * Throws if the commit of {@code plan} would be refused as a repetition, whatever its rows are.
   */
  void verifyRepetition(Submission submission, PlanRecord plan, @Nullable CatalogEntry entry);

  /**
   * Sends {@code attempt} unless its outcome is decided. Returns true if the catalog has applied
   * it, and false if it never will. After a retryable error the caller repeats the call. After any
   * other error but COMMIT_STATE_UNKNOWN, the attempt is not applied. An attempt that creates a
   * table is applied twice: first as it is, and again once it is logged with {@code is_staged}.
   */
  boolean applyAttempt(Submission submission, CommitAttempt attempt, boolean mayHaveBeenSent);

  /**
   * Drops the table that fences the applied DROP {@code attempt}, and returns whether it existed.
   * No copy of the attempt's request may be in flight or be sent later.
   */
  boolean dropTombstone(Submission submission, CommitAttempt attempt);
}
