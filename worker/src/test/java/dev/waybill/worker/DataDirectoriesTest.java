package dev.waybill.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.metadata.StageId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoriesTest {
  @TempDir private Path root;

  @Test
  void deletesOnlyTemporaryFilesOfPredecessor() throws IOException {
    Path shuffleFile =
        Files.createFile(Files.createDirectory(root.resolve("shuffle")).resolve("old.pages"));
    Path userFile = Files.createFile(root.resolve("shuffle/notes.txt"));

    try (var _ = DataDirectories.open(List.of(root), 1000)) {
      assertThat(shuffleFile).doesNotExist();
      assertThat(userFile).exists();
    }
  }

  @Test
  void refusesDirectoryOfRunningWorker() {
    try (var _ = DataDirectories.open(List.of(root), 1000)) {
      assertThatThrownBy(() -> DataDirectories.open(List.of(root), 1000))
          .hasMessage("Another worker uses the data directory " + root);
    }
  }

  @Test
  void chargesSpillFilesToDiskLimitUntilAttemptEnds() throws IOException {
    try (var directory = DataDirectories.open(List.of(root), 1000)) {
      var spillFiles = new SpillFiles(directory, new StageId(1), () -> {});
      Path file = Files.createFile(spillFiles.createPath());
      spillFiles.recordBytes(600);
      assertThat(directory.isSpaceLow()).isTrue();
      assertThatThrownBy(() -> spillFiles.recordBytes(401)).hasMessageContaining("1001 bytes");

      spillFiles.close();

      assertThat(file).doesNotExist();
      assertThat(directory.getDiskSpace().getUsedBytes()).isZero();
    }
  }

  @Test
  void alternatesFilesBetweenDirectoriesWithEqualFreeSpace() {
    List<Path> roots = List.of(root.resolve("first"), root.resolve("second"));
    try (var directories = DataDirectories.open(roots, 1000)) {
      for (int pairIndex = 0; pairIndex < 20; pairIndex++) {
        Path firstDirectory = directories.createSpillPath().getParent();
        assertThat(directories.createSpillPath().getParent()).isNotEqualTo(firstDirectory);
      }
    }
  }
}
