package dev.waybill.storage.store;

import dev.waybill.common.thread.TaskState;
import dev.waybill.common.thread.TaskTimer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;

/** Reads one open file of a {@link DirectoryStore}. */
final class LocalFileReader implements ObjectReader {
  private final Runnable versionCheck;
  private final Path path;
  private final Optional<String> contentId;
  private final FileChannel channel;

  LocalFileReader(
      Runnable versionCheck, Path path, Optional<String> contentId, FileChannel channel) {
    this.contentId = contentId;
    this.versionCheck = versionCheck;
    this.path = path;
    this.channel = channel;
  }

  @Override
  public void readFully(long position, byte[] target, int targetOffset, int length) {
    try (var _ = TaskTimer.startTransfer(TaskState.STORE)) {
      DirectoryStore.readChannel(channel, path, position, target, targetOffset, length);
    } catch (IOException e) {
      throw DirectoryStore.translateFailure("read", path, e);
    }
  }

  @Override
  public Optional<String> findContentId() {
    return FileVersions.findContentId(path).equals(contentId) ? contentId : Optional.empty();
  }

  @Override
  public void verifyUnchanged() {
    versionCheck.run();
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw DirectoryStore.translateFailure("close", path, e);
    }
  }
}
