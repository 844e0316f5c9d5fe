package dev.waybill.shuffle.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.Projection;
import dev.waybill.shuffle.read.ChunkSource;
import dev.waybill.shuffle.read.ReaderFactory;
import dev.waybill.shuffle.write.ShuffleWriter;
import dev.waybill.shuffle.write.WriterFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Failure case 13, with a sparse file and one run that a set repeats. */
class LargeRunSetTest {
  private final ArrayPool pool = new ArrayPool(16 << 20);
  private RunStorage storage;

  @BeforeEach
  void createStorageBeyondFourGibibytes(@TempDir Path directory) throws IOException {
    var file = new FileByteStore(directory.resolve("large.pages"), new DiskQuota(Long.MAX_VALUE));
    var _ = file.reserveRange(5L << 30);
    storage = new RunStorage(new MemoryByteStore(new BlockPool(0)), file, Runnable::run);
  }

  @AfterEach
  void releaseStorage() {
    storage.release();
  }

  @Test
  void streamsBlockAboveTwoGibibytesFromOffsetsAboveFour() throws IOException {
    var batch = new Batch(2000, new LongVector(new Random(1).longs(2000).toArray(), null));
    RunSet block = repeatRun(List.of(Type.BIGINT), batch, 9000);
    long[] byteCounts = new long[1];
    block.addPartitionTotals(new long[1], byteCounts);

    assertThat(block.getRuns().getFirst().address()).isGreaterThan(1L << 32);
    assertThat(byteCounts[0]).isEqualTo(block.getByteCount()).isGreaterThan(1L << 31);
    assertThat(countRows(block)).isEqualTo(30_000L * 9000);
  }

  @Test
  void countsMoreRowsThanIntegerRange() throws IOException {
    RunSet block = repeatRun(List.of(), new Batch(2000), 80_000);
    long[] rowCounts = new long[1];
    block.addPartitionTotals(rowCounts, new long[1]);

    assertThat(rowCounts[0]).isEqualTo(2_400_000_000L);
    assertThat(countRows(block)).isEqualTo(2_400_000_000L);
  }

  private RunSet repeatRun(List<Type> types, Batch batch, int runCount) {
    try (ShuffleWriter writer = new WriterFactory(pool, 8 << 20).createWriter(types, 1, storage)) {
      for (int batchIndex = 0; batchIndex < 15; batchIndex++) {
        writer.writeBatch(batch, new int[batch.rowCount()]);
      }
      return RunSet.concatenate(
          Collections.nCopies(runCount, new RunSet(writer.finishRuns(), 1, 0)), 1);
    }
  }

  private long countRows(RunSet block) {
    var rowCount = new AtomicLong();
    new ReaderFactory(pool, 1 << 20)
        .createReader(
            List.of(ChunkSource.ofRuns(block, pool)),
            Projection.ofAllColumns(List.of()),
            PartitionRange.ofSingleSlice(0, 1),
            () -> {})
        .readSlice(0, batch -> rowCount.addAndGet(batch.rowCount()));
    return rowCount.get();
  }
}
