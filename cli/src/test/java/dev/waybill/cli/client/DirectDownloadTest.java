package dev.waybill.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.query.ResultFile;
import dev.waybill.server.api.ResultLocations;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.writer.ParquetPartStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The coordinator's stream is the oracle for reads from URLs, of which some fail. */
class DirectDownloadTest {
  private final List<Long> coordinatorOffsets = new ArrayList<>();

  @TempDir Path directory;
  private ObjectStore store;
  private List<ObjectInfo> files;
  private byte[] expectedBytes;

  @BeforeEach
  void writeFiles() throws IOException {
    var random = new Random(1);
    store = ObjectStores.open(directory.toString());
    for (int index = 0; index < 20; index++) {
      byte[] content = new byte[12 + random.nextInt(index % 7 == 0 ? 3 << 20 : 5000)];
      random.nextBytes(content);
      store.putObject("parts/%02d".formatted(index), content);
    }
    files = store.listObjects("parts");
    try (var parts = new ParquetPartStream(store, files, 0)) {
      expectedBytes = parts.readAllBytes();
    }
  }

  @Test
  void readsEveryPageOfUrlsWithoutTheCoordinator() throws IOException {
    assertThat(downloadParts(first -> locateFiles(first, new Random(first), 0)))
        .isEqualTo(expectedBytes);
    assertThat(coordinatorOffsets).isEmpty();
  }

  @Test
  void continuesAtItsOffsetAfterAnyFailure() throws IOException {
    for (int seed = 0; seed < 30; seed++) {
      var random = new Random(seed);
      assertThat(downloadParts(first -> locateFiles(first, random, 0.2)))
          .as("seed %d", seed)
          .isEqualTo(expectedBytes);
    }
    assertThat(coordinatorOffsets).contains(0L).anyMatch(offset -> offset > 0);
  }

  @Test
  void endsWhenTheCoordinatorRefusesFurtherUrls() {
    assertThatThrownBy(() ->
            downloadParts(first -> {
              if (first > 0) {
                throw new WaybillException(ErrorCode.PERMISSION_DENIED, "Revoked");
              }
              return locateFiles(first, new Random(0), 0);
            }))
        .hasMessage("Revoked");
  }

  /** A failing URL names a missing file, or one of another size. */
  private ResultLocations locateFiles(int firstIndex, Random random, double failureProbability) {
    return new ResultLocations(
        store.getUri(),
        files.stream()
            .skip(firstIndex)
            .limit(1 + random.nextInt(6))
            .map(file ->
                random.nextDouble() >= failureProbability
                    ? file.key()
                    : random.nextBoolean() ? "missing" : files.getFirst().key())
            .map(key -> directory.resolve(key).toUri().toString())
            .toList());
  }

  private byte[] downloadParts(IntFunction<ResultLocations> locationReader) throws IOException {
    try (var download =
        new DirectDownload(
            files.stream().map(file -> new ResultFile(file.key(), file.size(), 1)).toList(),
            locationReader,
            offset -> {
              coordinatorOffsets.add(offset);
              return new ParquetPartStream(store, files, offset);
            })) {
      return download.readNBytes(expectedBytes.length);
    }
  }
}
