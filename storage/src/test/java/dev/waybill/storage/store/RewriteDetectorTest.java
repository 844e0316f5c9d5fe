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
  void detectsEachRewriteOfAlternatingContent(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "new");
    for (int index = 0; index < 2; index++) {
      replaceContent(file, "old");
      var listed = new ObjectInfo("file", 3, FileVersions.readStatus(file).version());
      replaceContent(file, "new");

      assertThatThrownBy(() -> RewriteDetector.verifyFile(file, listed))
          .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_CHANGED);
    }
  }

  @Test
  void detectsTheRewriteOfAFileThatAnotherHostListed(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "old");
    var listed =
        new ObjectInfo(
            "file",
            3,
            FileVersions.removeObserver(FileVersions.readStatus(file).version()) + "@former");
    RewriteDetector.verifyFile(file, listed);

    replaceContent(file, "new");

    assertThatThrownBy(() -> RewriteDetector.verifyFile(file, listed))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_CHANGED);
  }

  private static void replaceContent(Path file, String content) throws IOException {
    Path replacement = Files.writeString(file.resolveSibling("replacement"), content);
    Files.setLastModifiedTime(replacement, Files.getLastModifiedTime(file));
    Files.move(replacement, file, StandardCopyOption.REPLACE_EXISTING);
  }
}
