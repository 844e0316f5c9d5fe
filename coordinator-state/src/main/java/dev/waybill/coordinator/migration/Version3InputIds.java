package dev.waybill.coordinator.migration;

import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.query.InputIdentity;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunTable;
import java.util.Optional;
import java.util.function.Function;

/** Compares the input ids of format versions 2 and 3, which cover only the selected files. */
public final class Version3InputIds {
  private Version3InputIds() {}

  /** Such an id does not name the version of its table either. */
  public static boolean lacksTableId(InputIdentity identity) {
    return identity.tableId().isEmpty();
  }

  /** Returns whether {@code planned} selects the files of the old id {@code earlier}. */
  public static boolean hasSameSelection(InputIdentity earlier, InputIdentity planned) {
    return lacksTableId(earlier) && earlier.selectionId().equals(planned.filteredId());
  }

  /**
   * The old id of a join's input omits the files that the bounds of other tables excluded. Returns
   * whether the change times of the files contradict {@code isEquivalent} for a modification.
   */
  public static boolean isContradictedByChangeTimes(
      QuerySummary committed, InputIdentity earlier, InputIdentity planned, boolean isEquivalent) {
    CatalogChange change = committed.getCatalogChange();
    if (!lacksTableId(earlier)
        || planned.changeMillis().isEmpty()
        || change.getBaseQueryId().isEmpty()
        || change.getIsBlindOverwrite()) {
      return false;
    }
    boolean hasLateFile =
        Long.parseLong(planned.changeMillis()) > committed.getSubmission().getTimeMillis();
    return hasLateFile == isEquivalent;
  }

  /**
   * Only the archived run of {@code latest} has the id of the whole source table {@code name}. If
   * that is {@code tableId}, returns the id by which {@code latest} knows the input.
   */
  public static String translateTableId(
      QuerySummary latest,
      String name,
      String tableId,
      Function<SubmissionId, Optional<RunTable>> tableOfRun) {
    InputIdentity earlier = InputIdentity.parseText(latest.getContentIdsByInputOrDefault(name, ""));
    String submissionId = latest.getSubmission().getSubmissionId();
    boolean isUnchanged =
        lacksTableId(earlier)
            && !submissionId.isEmpty()
            && tableOfRun
                .apply(new SubmissionId(submissionId))
                .filter(
                    table -> table.getRefreshCount() == 0 && table.getContentId().equals(tableId))
                .isPresent();
    return isUnchanged ? earlier.selectionId() : tableId;
  }
}
