package dev.waybill.testing.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.log.LogFencedException;
import dev.waybill.storage.store.DatedObject;
import dev.waybill.storage.store.DatedStore;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.ObjectWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The behavior that every store provides. */
abstract class ObjectStoreContract {
  ObjectStore store;

  /** Returns the URI of a location that does not exist yet. */
  abstract String createStoreUri();

  @BeforeEach
  void openStore() {
    store = ObjectStores.open(createStoreUri());
  }

  @Test
  void writesReplacesAndDeletesObjects() {
    assertThat(store.readObject("a/b")).isEmpty();
    store.putObject("a/b", new byte[0]);
    store.putObject("a/b", new byte[] {1, 2});
    store.putObject("ab", new byte[] {3});
    assertThat(store.readObject("a/b")).contains(new byte[] {1, 2});

    store.deleteDirectory("a");
    store.deleteObject("missing");

    assertThat(store.findObject("a/b")).isEmpty();
    assertThat(store.listObjects("")).containsExactly(store.getObjectInfo("ab"));
  }

  @Test
  void movesAnObjectOnce() {
    store.putObject("a/b", new byte[] {1});

    assertThat(store.moveObject("a/b", "c=%2F +/d")).isTrue();
    assertThat(store.moveObject("a/b", "c=%2F +/d")).isFalse();

    assertThat(store.listObjects("")).extracting(ObjectInfo::key).containsExactly("c=%2F +/d");
    assertThat(store.readObject("c=%2F +/d")).contains(new byte[] {1});
  }

  @Test
  void listsDatedObjectsAfterAKeyAndReadsThemWithoutAVersion() {
    Stream.of("log/1", "log/2", "log/3/4").forEach(key -> store.putObject(key, new byte[] {7}));
    byte[] content = new byte[1];
    try (ObjectReader reader =
        store.openReader(new ObjectInfo("log/2", 1, ObjectInfo.IMMUTABLE_PREFIX))) {
      reader.readFully(0, content, 0, 1);
    }

    assertThat(((DatedStore) store).listDatedObjects("log", "log/1"))
        .extracting(DatedObject::key)
        .containsExactly("log/2");
    assertThat(content).containsExactly(7);
  }

  @Test
  void listsInTheOrderOfKeyBytes() {
    List<String> keys = List.of("t/a b+c%2F=", "t/a.x", "t/a/1", "t/a/2/3", "t/a0");
    keys.reversed().forEach(key -> store.putObject(key, new byte[1]));
    store.putObject("t2", new byte[1]);
    List<String> filteredKeys = new ArrayList<>();
    store.visitObjects("t", name -> !name.equals("a/"), object -> filteredKeys.add(object.key()));

    assertThat(store.listObjects("t")).extracting(ObjectInfo::key).isEqualTo(keys);
    assertThat(store.listChildren("t")).containsExactly("a b+c%2F=", "a.x", "a/", "a0");
    assertThat(filteredKeys).containsExactly("t/a b+c%2F=", "t/a.x", "t/a0");
  }

  @Test
  void letsExactlyOneOfManyWritersCreateAKey() {
    ObjectStores.verifyConditionalWrites(store);
    for (int round = 0; round < 10; round++) {
      String key = "contended/" + round;
      List<CompletableFuture<Boolean>> writes =
          IntStream.range(0, 8)
              .mapToObj(index ->
                  CompletableFuture.supplyAsync(
                      () -> store.putIfAbsent(key, new byte[] {(byte) index}),
                      Thread.ofPlatform()::start))
              .toList();
      List<Boolean> outcomes = writes.stream().map(CompletableFuture::join).toList();

      assertThat(outcomes).containsOnlyOnce(true);
      assertThat(store.readObject(key)).contains(new byte[] {(byte) outcomes.indexOf(true)});
    }
  }

  @Test
  void publishesAStreamedObjectOnlyOnCommit() {
    byte[] content = new byte[17_000_000];
    new SplittableRandom(1).nextBytes(content);
    try (ObjectWriter abandoned = store.createObject("abandoned");
        ObjectWriter writer = store.createObject("large")) {
      abandoned.write(content, 0, content.length / 2);
      writer.write(content, 0, content.length);
      assertThat(store.listObjects("")).isEmpty();
      assertThat(writer.commit()).isEqualTo(store.getObjectInfo("large"));
    }

    assertThat(store.listChildren("")).containsExactly("large");
    assertThat(Arrays.mismatch(store.readObject("large").orElseThrow(), content)).isEqualTo(-1);
  }

  @Test
  void writesUnverifiedObjectsOfOneAndOfSeveralParts() {
    for (int byteCount : new int[] {0, 1000, 9_000_000}) {
      byte[] content = new byte[byteCount];
      new SplittableRandom(1).nextBytes(content);
      String key = "a b+c/" + byteCount;
      try (ObjectWriter writer = store.createUnverifiedObject(key)) {
        writer.write(content, 0, content.length);
        assertThat(writer.commit()).isEqualTo(store.getObjectInfo(key));
      }

      assertThat(Arrays.mismatch(store.readObject(key).orElseThrow(), content)).isEqualTo(-1);
    }
  }

  @Test
  void readsOnlyTheListedVersion() {
    store.putObject("data", new byte[] {1, 2, 3, 4});
    ObjectInfo listed = store.listObjects("").getFirst();
    assertThat(readMiddleBytes(listed)).containsExactly(2, 3);

    store.putObject("data", new byte[5]);
    assertThatThrownBy(() -> readMiddleBytes(listed))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_CHANGED);
    store.deleteObject("data");
    assertThatThrownBy(() -> readMiddleBytes(listed))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_CHANGED);
  }

  @Test
  void fencesTheCoordinatorLog() {
    FencedLog oldLog = FencedLog.recoverLog(store).log();
    oldLog.writeSnapshot(new byte[] {1});
    List<byte[]> records = IntStream.range(0, 40).mapToObj(length -> new byte[length]).toList();
    records.forEach(record -> oldLog.appendRecords(List.of(record)));

    FencedLog.Recovery recovery = FencedLog.recoverLog(store);

    assertThat(recovery.snapshot()).contains(new byte[] {1});
    assertThat(recovery.records()).containsExactlyElementsOf(records);
    assertThatThrownBy(() -> oldLog.appendRecords(List.of(new byte[] {3})))
        .isInstanceOf(LogFencedException.class);
  }

  private byte[] readMiddleBytes(ObjectInfo object) {
    try (ObjectReader reader = store.openReader(object)) {
      byte[] bytes = new byte[2];
      reader.readFully(1, bytes, 0, 2);
      return bytes;
    }
  }
}
