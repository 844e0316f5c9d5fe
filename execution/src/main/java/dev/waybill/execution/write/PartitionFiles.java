package dev.waybill.execution.write;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.plan.stage.TableOutput;
import dev.waybill.storage.writer.DataFileWriter;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one partition to consecutive files of the target size. */
final class PartitionFiles implements BatchSink {
  private final TableOutput output;
  private final AttemptFiles files;
  private final List<Optional<byte[]>> partition;
  private @Nullable DataFileWriter file;

  /** {@code keys} hold the partition's values in their first row. */
  PartitionFiles(TableOutput output, AttemptFiles files, Vector[] keys) {
    this.output = output;
    this.files = files;
    partition =
        Arrays.stream(keys)
            .map(key -> key.isNull(0) ? Optional.<byte[]>empty() : Optional.of(encodeKey(key)))
            .toList();
  }

  @Override
  public void addBatch(Batch batch) {
    if (file == null) {
      file = files.createFile(output.schema());
    }
    file.addBatch(batch);
    if (file.getWrittenBytes() >= output.targetFileBytes()) {
      finishFile();
    }
  }

  void finishFile() {
    if (file != null) {
      files.commitFile(file, file.finishFile().withPartition(partition));
      file = null;
    }
  }

  private static byte[] encodeKey(Vector key) {
    return switch (key) {
      case LongVector longs -> BigInteger.valueOf(longs.values()[0]).toByteArray();
      case Int128Vector words ->
          Values.toBigInteger(words.getHigh(0), words.low()[0]).toByteArray();
      case StringVector strings ->
          Arrays.copyOfRange(strings.data(), strings.getStart(0), strings.getEnd(0));
    };
  }
}
