package dev.waybill.storage.decoder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.storage.ScanFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScarceMemoryScanTest {
  @ParameterizedTest
  @ValueSource(ints = {1000, 150_000})
  void readsAllPagesWhileReleasingBuffers(int rowCount, @TempDir Path directory)
      throws IOException {
    List<Field> fields = List.of(new Field("id", Type.BIGINT), new Field("name", Type.VARCHAR));
    List<List<Object>> rows =
        LongStream.range(0, rowCount)
            .mapToObj(
                id -> ScanFixture.createRow(id % 7 == 0 ? null : id * id, "name " + id * 31 % 500))
            .toList();
    Files.write(directory.resolve("part"), ScanFixture.encodeRows(fields, rows, 1 << 20));

    try (var largeBuffer = new PageBuffer()) {
      largeBuffer.reserveArray(Runtime.getRuntime().maxMemory() / 8);

      assertThat(PageBuffer.isMemoryScarce()).isTrue();
      ScanFixture.assertSameRows(ScanFixture.readRows(directory), rows);
    }
    assertThat(PageBuffer.isMemoryScarce()).isFalse();
  }
}
