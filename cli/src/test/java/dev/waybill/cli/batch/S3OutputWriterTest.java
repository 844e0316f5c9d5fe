package dev.waybill.cli.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.FencingStore;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class S3OutputWriterTest {
  private static final Duration NO_RENEWAL = Duration.ofDays(1);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(10);
  private static final List<String> FIRST_PARTS = Collections.nCopies(2, "first");
  private static final List<String> SECOND_PARTS = List.of("second");
  private static final List<String> THIRD_PARTS = Collections.nCopies(2, "third");

  @Test
  void refusesADirectoryThatAnotherRunUses() {
    var store = new InMemoryFencingStore();
    try (var _ = new S3OutputWriter(store, SHORT_TIMEOUT)) {
      assertThatThrownBy(() -> new S3OutputWriter(store, OutputLease.DEFAULT_TIMEOUT))
          .hasMessageContaining("is locked by another run");
    }
    writeOutput(store, NO_RENEWAL, FIRST_PARTS);
    assertThat(readParts(store, "t")).isEqualTo(FIRST_PARTS);
  }

  /** The fixture is a copy of the objects that a run wrote to S3. Never change it. */
  @Test
  void continuesAnOutputDirectoryOfVersion1() {
    ObjectStore fixture = ObjectStores.open("src/test/resources/s3-output-version-1");
    var store = new InMemoryFencingStore();
    fixture.visitObjects(
        "",
        object -> store.putObject(object.key(), fixture.readObject(object.key()).orElseThrow()));

    try (var writer = new S3OutputWriter(store, NO_RENEWAL)) {
      writer.moveToPrevious("report.parquet");
    }

    assertThat(store.findObject(".waybill-lock-v1/2")).isPresent();
    assertThat(OutputManifest.readFrom(store, List.of()).containsOutput("report.parquet")).isTrue();
    assertThat(store.readObject("_previous/report.parquet").orElseThrow())
        .isEqualTo(fixture.readObject("report.parquet").orElseThrow());
  }

  @Test
  void exposesOnlyCompleteOrUnreadableTablesAtEachRequest() {
    var store = new InMemoryFencingStore();
    FencingStore observedStore =
        store.interceptRequests(() -> {
          if (store.findObject("t/INCOMPLETE.parquet").isEmpty()) {
            assertThat(readParts(store, "t")).isIn(List.of(), FIRST_PARTS, SECOND_PARTS);
          }
        });

    writeOutput(observedStore, NO_RENEWAL, FIRST_PARTS);
    writeOutput(observedStore, NO_RENEWAL, SECOND_PARTS);
    writeOutput(observedStore, NO_RENEWAL, FIRST_PARTS);
    try (var writer = new S3OutputWriter(observedStore, NO_RENEWAL)) {
      writer.moveToPrevious("t");
    }

    assertThat(store.listObjects("t")).isEmpty();
    assertThat(readParts(store, "_previous/t")).isEqualTo(FIRST_PARTS);
  }

  @Test
  void changesNothingAfterATakeoverWhenAClientIsPausedAtAnyRequest() {
    for (List<String> parts : List.of(FIRST_PARTS, THIRD_PARTS, List.<String>of())) {
      var remainingCount = new AtomicInteger();
      for (int requestNumber = 1; remainingCount.get() <= 0; requestNumber++) {
        var store = new InMemoryFencingStore();
        writeOutput(store, NO_RENEWAL, FIRST_PARTS);
        writeOutput(store, NO_RENEWAL, FIRST_PARTS);
        List<ObjectInfo> expectedObjects = new ArrayList<>();
        remainingCount.set(Integer.MAX_VALUE);
        FencingStore pausedStore =
            store.interceptRequests(() -> {
              if (Thread.currentThread().getName().equals("output-lease")) {
                throw new WaybillException(
                    ErrorCode.STORE_UNAVAILABLE, "The renewal thread is paused");
              }
              // The client's other threads pause at their next request.
              synchronized (expectedObjects) {
                if (remainingCount.decrementAndGet() == 0) {
                  writeOutput(store, SHORT_TIMEOUT, parts);
                  expectedObjects.addAll(listOutputs(store));
                }
              }
            });

        try (var writer = new S3OutputWriter(pausedStore, SHORT_TIMEOUT)) {
          remainingCount.set(requestNumber);
          writeEntries(writer, SECOND_PARTS);
        } catch (WaybillException e) {
          assertThat(e).hasMessageContaining("Another run has taken over");
        }

        if (remainingCount.get() <= 0) {
          assertThat(listOutputs(store)).as("request %d", requestNumber).isEqualTo(expectedObjects);
          assertThat(readParts(store, "t")).isEqualTo(parts);
        }
      }
    }
  }

  @Test
  void keepsOneWholeOutputWhenAClientIsPausedWhileAcquiringTheLock() {
    var remainingCount = new AtomicInteger();
    boolean hasPaused = true;
    for (int requestNumber = 1; hasPaused; requestNumber++) {
      var store = new InMemoryFencingStore();
      writeOutput(store, NO_RENEWAL, FIRST_PARTS);
      remainingCount.set(requestNumber);
      FencingStore pausedStore =
          store.interceptRequests(() -> {
            if (remainingCount.decrementAndGet() == 0) {
              writeOutput(store, SHORT_TIMEOUT, THIRD_PARTS);
            }
          });
      List<String> expectedParts = SECOND_PARTS;

      try (var writer = new S3OutputWriter(pausedStore, NO_RENEWAL)) {
        hasPaused = remainingCount.getAndSet(0) <= 0;
        writeEntries(writer, SECOND_PARTS);
      } catch (WaybillException e) {
        assertThat(remainingCount.get()).as("failure without a pause: %s", e).isNotPositive();
        assertThat(hasPaused).isTrue();
        expectedParts = THIRD_PARTS;
      }

      assertThat(readParts(store, "t")).as("request %d", requestNumber).isEqualTo(expectedParts);
      assertThat(store.findObject("_SUCCESS")).isPresent();
    }
  }

  @Test
  void failsIfADelayedRequestHasChangedAnOutput() {
    var store = new InMemoryFencingStore();
    try (var writer = new S3OutputWriter(store, NO_RENEWAL)) {
      writeTable(writer, FIRST_PARTS);
      store.putObject("t/part-1.parquet", "delayed".getBytes(UTF_8));

      assertThatThrownBy(writer::writeSuccessMarker)
          .hasFieldOrPropertyWithValue("code", ErrorCode.IO_ERROR);
    }
    assertThat(store.findObject("_SUCCESS")).isEmpty();
  }

  private static List<ObjectInfo> listOutputs(FencingStore store) {
    return store.listObjects("").stream().filter(object -> !object.key().startsWith(".")).toList();
  }

  private static void writeOutput(FencingStore store, Duration leaseTimeout, List<String> parts) {
    try (var writer = new S3OutputWriter(store, leaseTimeout)) {
      writeEntries(writer, parts);
    }
  }

  private static void writeEntries(BatchOutputWriter writer, List<String> parts) {
    writer.deleteFile("_SUCCESS");
    writer.moveToPrevious("q.parquet");
    writer.writeFile("q.parquet", file -> LocalFiles.writeTextAtomically(file, parts.toString()));
    writeTable(writer, parts);
    writer.writeSuccessMarker();
  }

  private static void writeTable(BatchOutputWriter writer, List<String> parts) {
    writer.writeDirectory(
        "t",
        table -> {
          Files.createFile(table.resolve("_WAYBILL_TABLE"));
          for (int index = 0; index < parts.size(); index++) {
            Files.writeString(table.resolve("part-%d.parquet".formatted(index)), parts.get(index));
          }
        });
  }

  private static List<String> readParts(FencingStore store, String table) {
    return store.listObjects(table).stream()
        .filter(object -> object.key().endsWith(".parquet"))
        .map(object -> new String(store.readObject(object.key()).orElseThrow(), UTF_8))
        .toList();
  }
}
