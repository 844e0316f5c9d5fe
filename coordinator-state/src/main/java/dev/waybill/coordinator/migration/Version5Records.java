package dev.waybill.coordinator.migration;

import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.TableWrite;

/** Interprets the records of format versions up to 5, which lack rerun keys. */
public final class Version5Records {
  private Version5Records() {}

  /** Returns whether {@code commit} is a modification that does not show which command made it. */
  public static boolean isModificationWithoutRerunKey(QuerySummary commit) {
    TableWrite.Kind kind = commit.getSubmission().getWrite().getKind();
    boolean isModification =
        kind == TableWrite.Kind.MODIFY
            || kind == TableWrite.Kind.MODIFY_IN_PLACE
            || !commit.getCatalogChange().getBaseQueryId().isEmpty();
    return isModification && !commit.getSubmission().hasRerunKey();
  }
}
