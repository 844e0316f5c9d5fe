package dev.waybill.execution.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Values;
import dev.waybill.execution.InMemoryTaskContext;
import dev.waybill.execution.RandomRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFileTest {
  @TempDir Path spillDirectory;

  @Test
  void readsRowsRepeatedlyInOrder() {
    var random = new Random(1);
    var context = new InMemoryTaskContext(0, spillDirectory);
    List<List<@Nullable Object>> expected = new ArrayList<>();
    try (var file = new SpillFile(context, RandomRows.TYPES)) {
      for (int round = 0; round < 6; round++) {
        var rows = RandomRows.createRows(RandomRows.TYPES, random, 3000, 500, 0.1);
        RandomRows.createBatches(RandomRows.TYPES, rows, random).forEach(file::addBatch);
        expected.addAll(rows);
      }

      for (int round = 0; round < 2; round++) {
        List<List<@Nullable Object>> actual = new ArrayList<>();
        file.readAll(batch -> actual.addAll(Values.getRows(RandomRows.TYPES, batch)));
        assertThat(actual).isEqualTo(expected);
      }
    }
    assertThat(context.getMemoryPool().getReservedBytes()).isZero();
    assertThat(spillDirectory).isEmptyDirectory();
  }

  @Test
  void reportsCorruptionWithThePath() throws IOException {
    try (var file =
        new SpillFile(new InMemoryTaskContext(0, spillDirectory), List.of(Type.BIGINT))) {
      file.addBatch(new Batch(3, new LongVector(new long[] {1, 2, 300}, null)));
      file.finishWriting();
      Path path = spillDirectory.resolve("spill-0");
      byte[] bytes = Files.readAllBytes(path);
      bytes[bytes.length - 1] ^= 1;
      Files.write(path, bytes);

      assertThatThrownBy(() -> file.readAll(_ -> {}))
          .hasMessageContainingAll(path.toString(), "Checksum mismatch");
    }
  }
}
