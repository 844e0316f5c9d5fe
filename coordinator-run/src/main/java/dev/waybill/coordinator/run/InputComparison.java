package dev.waybill.coordinator.run;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.migration.Version1Records;
import dev.waybill.coordinator.migration.Version3InputIds;
import dev.waybill.coordinator.query.InputIdentity;
import dev.waybill.coordinator.record.CatalogVersion;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.state.ClockKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The current inputs of a statement, for comparison with those of its earlier queries.
 *
 * @param plan null if planning failed or was unnecessary
 * @param tableIds the {@link InputIdentity#tableId} of each earlier input that {@code plan} lacks,
 *     that a write before format version 4 read, or that maintenance may have changed
 * @param maintenanceEffects the inputs after whose maintenance equal ids prove less than equality,
 *     or different ids no change
 */
record InputComparison(
    InputVersions versions,
    SupersededInputs superseded,
    @Nullable PlanRecord plan,
    @Nullable WaybillException planningError,
    Map<String, String> tableIds,
    Map<String, Difference> maintenanceEffects) {
  enum Difference {
    NONE,
    /**
     * The same statements computed the input from the same rows, with another now() or an added
     * column.
     */
    CLOCK,
    CHANGED,
    UNKNOWN
  }

  /** Returns whether every input exists in the version that the statement must read. */
  boolean isReadable() {
    return superseded.missingNames().isEmpty() && superseded.rewrittenNames().isEmpty();
  }

  /** Returns a copy in which {@code names} can be neither read nor compared. */
  InputComparison withoutInputs(Set<String> names) {
    PlanRecord reducedPlan =
        plan == null
            ? null
            : plan.toBuilder()
                .clearContentIdsByInput()
                .putAllContentIdsByInput(
                    Maps.filterKeys(plan.getContentIdsByInputMap(), name -> !names.contains(name)))
                .build();
    return new InputComparison(
        versions,
        new SupersededInputs(
            superseded.missingNames(), Sets.union(superseded.rewrittenNames(), names)),
        reducedPlan,
        planningError,
        Maps.filterKeys(tableIds, name -> !names.contains(name)),
        maintenanceEffects);
  }

  InputComparison withPlan(PlanRecord assumedPlan) {
    return new InputComparison(
        versions, superseded, assumedPlan, null, tableIds, maintenanceEffects);
  }

  /**
   * Applies the row digests of the inputs that {@code write} read, and those of the current ones.
   */
  InputComparison withRowDigests(
      QuerySummary write, Map<String, String> earlier, Map<String, String> current) {
    Map<String, String> equalIds = new HashMap<>(tableIds);
    Map<String, Difference> effects = new HashMap<>(maintenanceEffects);
    earlier.forEach((name, digest) -> {
      String currentDigest = current.getOrDefault(name, InputRowDigests.UNKNOWN);
      if (List.of(digest, currentDigest).contains(InputRowDigests.UNKNOWN)) {
        effects.put(name, Difference.UNKNOWN);
      } else if (digest.equals(currentDigest)) {
        equalIds.put(
            name, InputIdentity.parseText(write.getContentIdsByInputOrThrow(name)).tableId());
      }
    });
    return new InputComparison(versions, superseded, plan, planningError, equalIds, effects);
  }

  boolean isPendingOrMissing(String name) {
    return superseded.isMissing(name)
        || PendingVersions.isPending(
            versions.versionsByName().getOrDefault(name, CatalogVersion.getDefaultInstance()));
  }

  boolean hasPendingInput() {
    return versions.versionsByName().values().stream().anyMatch(PendingVersions::isPending);
  }

  /** Returns the inputs that are not known to be those of {@code committed}, sorted by name. */
  Map<String, Difference> compareInputs(QuerySummary committed) {
    Map<String, Difference> differences = new TreeMap<>();
    if (Version1Records.hasVersion1(committed.getSubmission())
        || (plan == null && planningError == null)) {
      return differences;
    }
    Map<String, String> earlierIds = committed.getContentIdsByInputMap();
    Map<String, String> plannedIds = plan == null ? Map.of() : plan.getContentIdsByInputMap();
    Stream.concat(earlierIds.keySet().stream(), plannedIds.keySet().stream())
        .forEach(name ->
            differences.put(
                name, compareInput(committed, name, earlierIds.get(name), plannedIds.get(name))));
    differences.values().removeIf(difference -> difference == Difference.NONE);
    return differences;
  }

  /**
   * Returns the {@linkplain Catalog#getDefiningInputIds defining ids} for a repetition of {@code
   * committed}. That of a compacted input has the earlier selection id but identifies the current
   * files, so the written table keeps its content id.
   */
  Map<String, String> deriveDefiningInputIds(QuerySummary committed) {
    Map<String, String> plannedIds = plan == null ? Map.of() : plan.getContentIdsByInputMap();
    Map<String, String> inputIds = new TreeMap<>(Catalog.getDefiningInputIds(committed));
    inputIds.replaceAll((name, definingId) -> {
      String plannedId = plannedIds.get(name);
      InputIdentity earlier = InputIdentity.parseText(committed.getContentIdsByInputOrThrow(name));
      if (plannedId == null
          || InputIdentity.areEquivalent(definingId, plannedId)
          || !earlier.tableId().equals(tableIds.get(name))) {
        return definingId;
      }
      return InputIdentity.parseText(plannedId)
          .withSelectionId(InputIdentity.parseText(definingId).selectionId())
          .formatText();
    });
    return inputIds;
  }

  boolean hasOtherClock(QuerySummary committed) {
    return compareInputs(committed).containsValue(Difference.CLOCK);
  }

  /** Classifies an input whose table, now with {@code tableId}, differs from {@code earlier}. */
  private static Difference classifyChange(InputIdentity earlier, String tableId) {
    return ClockKeys.removeKey(earlier.selectionId()).equals(ClockKeys.removeKey(tableId))
        ? Difference.CLOCK
        : Difference.CHANGED;
  }

  private Difference compareInput(
      QuerySummary committed, String name, @Nullable String earlierId, @Nullable String plannedId) {
    boolean hasPendingInput = hasPendingInput();
    // Another version of a view may have given the plan other inputs.
    boolean isPlanExact = plan != null && superseded.missingNames().isEmpty() && !hasPendingInput;
    if (earlierId == null) {
      return isPlanExact ? Difference.CHANGED : Difference.NONE;
    }
    InputIdentity earlier = InputIdentity.parseText(earlierId);
    CatalogVersion version =
        versions.versionsByName().getOrDefault(name, CatalogVersion.getDefaultInstance());
    if (isPendingOrMissing(name)) {
      boolean hasOtherContent =
          earlier.coversWholeTable()
              && !version.getContentId().isEmpty()
              && !earlier.hasTableId(version.getContentId());
      return hasOtherContent || PendingVersions.isChanged(version)
          ? classifyChange(earlier, version.getContentId())
          : Difference.NONE;
    } else if (plannedId != null) {
      if (earlier.hasTableId(tableIds.getOrDefault(name, ""))) {
        return maintenanceEffects.get(name) == Difference.CLOCK
            ? Difference.CLOCK
            : Difference.NONE;
      }
      Difference difference = compareFiles(committed, earlierId, plannedId);
      return difference == Difference.CHANGED
          ? maintenanceEffects.getOrDefault(name, difference)
          : difference;
    } else if (isPlanExact) {
      return Difference.CHANGED;
    }
    // Once a pending input exists, the admission of the statement compares its plan.
    return hasPendingInput || earlier.hasTableId(tableIds.getOrDefault(name, ""))
        ? Difference.NONE
        : Difference.UNKNOWN;
  }

  private static Difference compareFiles(
      QuerySummary committed, String earlierId, String plannedId) {
    InputIdentity earlier = InputIdentity.parseText(earlierId);
    InputIdentity planned = InputIdentity.parseText(plannedId);
    boolean isEquivalent = InputIdentity.areEquivalent(earlierId, plannedId);
    if (Version3InputIds.hasSameSelection(earlier, planned)) {
      return Difference.NONE;
    } else if (Version3InputIds.isContradictedByChangeTimes(
        committed, earlier, planned, isEquivalent)) {
      return Difference.UNKNOWN;
    }
    return isEquivalent ? Difference.NONE : classifyChange(earlier, planned.tableId());
  }
}
