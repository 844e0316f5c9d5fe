package dev.waybill.storage.writer;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetPartStreamTest {
  @Test
  void resumesAtEveryOffset(@TempDir Path directory) throws IOException {
    ObjectStore store = ObjectStores.open(directory.toString());
    store.putObject("a", "PAR1 first abcdPAR1".getBytes(US_ASCII));
    store.putObject("b", "PAR1 second efghPAR1".getBytes(US_ASCII));
    List<ObjectInfo> files = List.of(store.getObjectInfo("a"), store.getObjectInfo("b"));
    String expected = "abcd first abcdPAR1efgh second efghPAR1";

    for (int offset = 0; offset <= expected.length(); offset++) {
      try (var parts = new ParquetPartStream(store, files, offset)) {
        assertThat(parts.readAllBytes()).asString(US_ASCII).isEqualTo(expected.substring(offset));
      }
    }
  }
}
