package dev.waybill.coordinator.run;

import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RepeatedWrite;
import dev.waybill.coordinator.record.TableState;
import dev.waybill.coordinator.record.TableWrite;
import java.util.Comparator;
import java.util.stream.Stream;

/** Describes what the commit of a repeated write must verify. */
final class RepeatedWrites {
  private RepeatedWrites() {}

  static RepeatedWrite describeRepetition(
      ActiveStatement statement,
      InputComparison inputs,
      WriteTarget target,
      QuerySummary committed) {
    boolean isUndone = target.isUndone(committed);
    RepeatedWrite.Builder repetition =
        RepeatedWrite.newBuilder()
            .setSnapshotId(committed.getCatalogChange().getState().getSnapshotId())
            .setWriteSeriesId(committed.getCatalogChange().getState().getWriteSeriesId())
            .setIsTableRecreated(isUndone)
            .setPrecedesRemoval(target.streamLaterRemovals().findAny().isPresent())
            .setDiscardsOwnWrites(statement.awaitsRerun())
            .putAllContentIdsByInput(inputs.deriveDefiningInputIds(committed));
    statement.run.getWriters(target.getName()).stream()
        .flatMap(writer -> Stream.ofNullable(writer.lastCommit))
        .map(commit -> commit.getCatalogChange().getState())
        .max(Comparator.comparingLong(TableState::getSequenceNumber))
        .ifPresent(state -> repetition.setOwnFileCount(state.getOwnFileCount()));
    RepeatedWrite previous = committed.getSubmission().getRepeatedWrite();
    if (!isUndone
        && committed.getSubmission().hasRepeatedWrite()
        && !previous.getIsTableRecreated()
        && !(statement.record.getWrite().getKind() == TableWrite.Kind.MODIFY
            && Version3Records.hasReplacedOwnVersion(committed, target::isQueryOfStatement))) {
      repetition.setFirstSnapshotId(
          previous.hasFirstSnapshotId() ? previous.getFirstSnapshotId() : previous.getSnapshotId());
      repetition.setWriteSeriesId(previous.getWriteSeriesId());
    }
    if (committed.getCatalogChange().getIsBlindOverwrite()
        && !isUndone
        && !statement.awaitsRerun()) {
      target
          .streamPrecedingWritersSince(committed)
          .forEach(writer -> repetition.addPrecedingRunKeys(writer.record.getRunKey()));
    }
    PlanRecord plan = inputs.plan();
    boolean advancesClock =
        target.isRemovedByStatement()
            && (inputs.hasOtherClock(committed)
                || (statement.precedesRerun(committed)
                    && plan != null
                    && plan.getWrite().getReadsClock()));
    repetition.setClockKey(
        advancesClock
            ? Version3Records.getOrderKey(statement.run.logged.getRecord())
            : previous.getClockKey());
    return repetition.build();
  }
}
