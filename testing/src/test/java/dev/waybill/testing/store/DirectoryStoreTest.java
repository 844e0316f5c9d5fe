package dev.waybill.testing.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.ObjectWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  String createStoreUri() {
    return directory.resolve("parent/store").toString();
  }

  @Test
  void refusesKeysOutsideItsRoot() {
    for (String key : List.of("../sibling", directory.resolve("absolute").toString())) {
      assertThatThrownBy(() -> store.putObject(key, new byte[1]))
          .hasMessageContaining("outside the store");
    }
  }

  @Test
  void deletesUnfinishedWritesAndKeepsObjects() throws IOException {
    store.putObject("results/1/committed", new byte[1]);
    try (ObjectWriter unfinished = store.createObject("results/1/unfinished")) {
      store.deleteUnfinishedWrites("results");

      try (Stream<Path> files = Files.list(Path.of(store.resolveUri("results/1")))) {
        assertThat(files.map(file -> file.getFileName().toString())).containsExactly("committed");
      }
      assertThatThrownBy(unfinished::commit).isInstanceOf(WaybillException.class);
    }
  }
}
