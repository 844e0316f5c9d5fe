package dev.waybill.storage.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RewriteDetectorTest {
  @Test
  void detectsTheRewriteOfAFileThatAnotherHostListed(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "old");
    var listed =
        new ObjectInfo(
            "file",
            3,
            FileVersions.removeObserver(FileVersions.readStatus(file).version()) + "@former");
    var detector = new RewriteDetector();
    detector.verifyFile(file, listed);

    Path replacement = Files.writeString(directory.resolve("replacement"), "new");
    Files.setLastModifiedTime(replacement, Files.getLastModifiedTime(file));
    Files.move(replacement, file, StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(() -> detector.verifyFile(file, listed))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_CHANGED);
  }
}
