package dev.waybill.storage.scan;

import dev.waybill.common.io.FileSplit;
import dev.waybill.storage.store.BackgroundReads;
import dev.waybill.storage.store.ObjectStores;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens splits in order. In a remote store, the next few are opened in the background. */
final class SplitOpener implements AutoCloseable {
  private static final int REMOTE_LOOKAHEAD_COUNT = 8;

  private final Deque<FileSplit> splits;
  private final Function<FileSplit, OpenSplit> opener;
  private final Deque<CompletableFuture<OpenSplit>> pendingSplits = new ArrayDeque<>();

  SplitOpener(List<FileSplit> splits, Function<FileSplit, OpenSplit> opener) {
    this.splits = new ArrayDeque<>(splits);
    this.opener = opener;
  }

  /** Returns the next split, whose file the caller closes, or null after the last one. */
  @Nullable OpenSplit openNextSplit() {
    while (pendingSplits.size() < REMOTE_LOOKAHEAD_COUNT
        && !splits.isEmpty()
        && ObjectStores.isRemote(splits.getFirst().uri())) {
      FileSplit split = splits.removeFirst();
      pendingSplits.add(BackgroundReads.startRead(() -> opener.apply(split)));
    }
    if (pendingSplits.isEmpty()) {
      return splits.isEmpty() ? null : opener.apply(splits.removeFirst());
    }
    OpenSplit next = BackgroundReads.awaitResult(pendingSplits.getFirst());
    var _ = pendingSplits.removeFirst();
    return next;
  }

  @Override
  public void close() {
    for (CompletableFuture<OpenSplit> pending : pendingSplits) {
      var _ = pending.thenAccept(split -> split.getFile().close());
    }
    pendingSplits.clear();
  }
}
