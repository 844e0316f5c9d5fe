package dev.waybill.coordinator.write;

import com.google.protobuf.ByteString;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.WritePlan;
import dev.waybill.plan.PlanCodec;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.plan.stage.TableChange;
import dev.waybill.plan.stage.TableOutput;
import dev.waybill.plan.stage.TableRows;
import dev.waybill.storage.listing.PublicationMarkers;
import dev.waybill.storage.store.ObjectStores;
import java.util.List;
import org.apache.iceberg.TableProperties;

/**
 * Directs the tasks of a write to a hidden directory inside its target. Each execution has its own
 * subdirectory of {@code stagingName}, so one deletion also covers those of earlier leaders.
 */
record DirectoryPlanner(
    String uri, TableChange.WriteDirectory change, String stagingName, String writeId)
    implements OutputPlanner {
  /** Text is rolled late, because its readers often expect one file. S3 copies at most 5 GiB. */
  private static final long TARGET_TEXT_BYTES = 4L << 30;

  static DirectoryPlanner of(
      String name,
      TableChange.WriteDirectory change,
      Submission submission,
      String writeId,
      ProtectedLocations protectedLocations) {
    return new DirectoryPlanner(
        DirectoryCommit.openDirectory(name, protectedLocations).getUri(),
        change,
        getStagingName(submission),
        writeId);
  }

  static String getStagingName(Submission submission) {
    return PublicationMarkers.STAGING_PREFIX + Version3Records.getCommitId(submission);
  }

  @Override
  public StageOutput.Result createOutput(TableRows rows) {
    return new StageOutput.Result(
        TableOutput.RESULT_FIELDS,
        new TableOutput(
            ObjectStores.joinPath(getStagingUri(), writeId),
            /* isInResultDirectory= */ false,
            /* hashesDirectory= */ false,
            change.schema(),
            List.of(),
            rows,
            change.textFormat() == null
                ? TableProperties.WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT
                : TARGET_TEXT_BYTES,
            change.textFormat()));
  }

  @Override
  public WritePlan.Builder describeWrite() {
    return WritePlan.newBuilder()
        .setChange(ByteString.copyFrom(PlanCodec.encodeChange(change)))
        .setWriteId(writeId)
        .setRootUri(uri)
        .addDirectoryUris(getStagingUri());
  }

  private String getStagingUri() {
    return ObjectStores.joinPath(uri, stagingName);
  }
}
