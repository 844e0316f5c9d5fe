package dev.waybill.testing.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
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
}
