package dev.waybill.protocol;

import dev.waybill.common.io.FileSplit;
import dev.waybill.metadata.StageId;
import dev.waybill.protocol.message.Split;
import dev.waybill.protocol.message.TaskLaunch;
import dev.waybill.protocol.message.TaskReport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Converts task inputs to and from launch messages. */
public final class TaskMessages {
  private TaskMessages() {}

  public static TaskLaunch encodeLaunch(int taskIndex, int attempt, TaskInput input) {
    var launch =
        TaskLaunch.newBuilder()
            .setTaskIndex(taskIndex)
            .setAttempt(attempt)
            .setPartitionStart(input.partitionStart())
            .setPartitionCount(input.partitionEnd() - input.partitionStart())
            .setPartitionsPerSlice(input.partitionsPerSlice())
            .setMapStart(input.mapStart())
            .setMapEnd(input.mapEnd());
    String previousUri = "";
    Map<String, Integer> attributeIndexes = new LinkedHashMap<>();
    for (FileSplit split : input.splits()) {
      int prefixLength = computeSharedPrefixLength(previousUri, split.uri());
      split
          .attributes()
          .forEach(attribute -> attributeIndexes.putIfAbsent(attribute, attributeIndexes.size()));
      launch.addSplits(
          Split.newBuilder()
              .setSharedPrefixLength(prefixLength)
              .setUriSuffix(split.uri().substring(prefixLength))
              .setFileSize(split.fileSize())
              .setVersion(split.version())
              .setFileIndex(split.fileIndex())
              .setOffset(split.offset())
              .setLength(split.length())
              .addAllAttributeIndexes(
                  split.attributes().stream().map(attributeIndexes::get).toList()));
      previousUri = split.uri();
    }
    return launch.addAllSplitAttributes(attributeIndexes.keySet()).build();
  }

  public static AttemptId decodeAttemptId(TaskReport report) {
    return new AttemptId(
        new StageId(report.getStageId()), report.getTaskIndex(), report.getAttempt());
  }

  public static TaskInput decodeInput(TaskLaunch launch) {
    List<FileSplit> splits = new ArrayList<>(launch.getSplitsCount());
    String uri = "";
    for (Split split : launch.getSplitsList()) {
      uri = uri.substring(0, split.getSharedPrefixLength()) + split.getUriSuffix();
      splits.add(
          new FileSplit(
              uri,
              split.getFileSize(),
              split.getVersion(),
              split.getFileIndex(),
              split.getOffset(),
              split.getLength(),
              split.getAttributeIndexesList().stream().map(launch::getSplitAttributes).toList()));
    }
    return new TaskInput(
        splits,
        launch.getPartitionStart(),
        launch.getPartitionStart() + launch.getPartitionCount(),
        launch.getPartitionsPerSlice(),
        launch.getMapStart(),
        launch.getMapEnd(),
        launch.getBucketPeersList().stream().map(MetadataMessages::decodeEntry).toList());
  }

  /** The prefix ends before any surrogate, because UTF-8 cannot encode half of a pair. */
  private static int computeSharedPrefixLength(String left, String right) {
    int limit = Math.min(left.length(), right.length());
    int length = 0;
    while (length < limit
        && left.charAt(length) == right.charAt(length)
        && !Character.isSurrogate(left.charAt(length))) {
      length++;
    }
    return length;
  }
}
