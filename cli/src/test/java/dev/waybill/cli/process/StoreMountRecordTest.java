package dev.waybill.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.protocol.StoreKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreMountRecordTest {
  @TempDir Path directory;
  private Path volume;
  private Path idFile;
  private StoreMountRecord record;

  @BeforeEach
  void createStoreOnVolume() throws IOException {
    volume = Files.createDirectory(directory.resolve("shared volume")).toRealPath();
    Path store = Files.createSymbolicLink(directory.resolve("link"), volume).resolve("store");
    record =
        new StoreMountRecord(store, directory.resolve("state/record"), directory.resolve("mounts"));
    setMountPoints(directory.toRealPath(), volume);
    assertThat(record.describeMissingMount()).isEmpty();
    idFile = Files.writeString(Files.createDirectory(store).resolve(StoreKeys.CLUSTER_ID), "first");
    record.saveMount();
  }

  @Test
  void reportsAnEmptyMountPointUntilItIsMounted() throws IOException {
    Files.delete(idFile);
    setMountPoints(directory.toRealPath());

    assertThat(record.describeMissingMount().orElseThrow())
        .contains(volume + ", which is not mounted", "delete " + record.file());

    setMountPoints(volume);
    assertThat(record.describeMissingMount()).isEmpty();
  }

  @Test
  void acceptsAnotherClusterOnlyOnTheMountedVolume() throws IOException {
    Files.writeString(idFile, "second");
    assertThat(record.describeMissingMount()).isEmpty();

    setMountPoints();
    assertThat(record.describeMissingMount()).isPresent();
  }

  @Test
  void acceptsACopyOnTheRootFileSystemOnlyWithoutTheRecord() throws IOException {
    setMountPoints();
    assertThat(record.describeMissingMount()).isPresent();

    Files.delete(record.file());
    assertThat(record.describeMissingMount()).isEmpty();
    record.saveMount();
    assertThat(record.file()).doesNotExist();
  }

  @Test
  void reportsACorruptRecord() throws IOException {
    Files.writeString(record.file(), "{");

    assertThat(record.describeMissingMount().orElseThrow()).contains(record.file().toString());
  }

  @Test
  void startsWithoutAStateDirectory() {
    var unwritable =
        new StoreMountRecord(record.store(), idFile.resolve("record"), record.mountTable());

    unwritable.saveMount();

    assertThat(unwritable.describeMissingMount()).isEmpty();
  }

  private void setMountPoints(Path... mountPoints) throws IOException {
    Files.write(
        record.mountTable(),
        Stream.concat(Stream.of(Path.of("/")), Stream.of(mountPoints))
            .map(path ->
                "2 1 8:1 / %s rw - ext4 /dev/sda rw"
                    .formatted(path.toString().replace(" ", "\\040")))
            .toList());
  }
}
