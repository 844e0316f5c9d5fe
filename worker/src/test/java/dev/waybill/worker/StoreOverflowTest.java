package dev.waybill.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.waybill.protocol.StoreKeys;
import dev.waybill.shuffle.run.OverflowStore;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreOverflowTest {
  private static final UUID INCARNATION = new UUID(1, 2);

  @TempDir private Path directory;

  @Test
  void servesRangesOfAFileUntilItIsDeleted() throws IOException {
    ObjectStore store =
        ObjectStores.open(Files.createDirectory(directory.resolve("store")).toString());
    var overflow = new StoreOverflow(store, List.of(directory), () -> INCARNATION);
    byte[] content = new byte[100_000];
    new SplittableRandom(1).nextBytes(content);
    ByteBuffer actual = ByteBuffer.allocateDirect(5000);

    OverflowStore.StoredFile stored =
        overflow.uploadFile(Files.write(directory.resolve("1.pages"), content));
    stored.readBytes(70_000, actual);

    assertThat(actual.flip()).isEqualTo(ByteBuffer.wrap(content, 70_000, 5000));
    assertThat(overflow.sharesDisk()).isTrue();
    assertThat(store.listObjects(StoreKeys.getShuffleDirectory(INCARNATION))).hasSize(1);
    stored.deleteFile();
    assertThat(store.listObjects(StoreKeys.SHUFFLE_DIRECTORY)).isEmpty();
    assertThatIOException().isThrownBy(() -> stored.readBytes(0, actual));
  }
}
