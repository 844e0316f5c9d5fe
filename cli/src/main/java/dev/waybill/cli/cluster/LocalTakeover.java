package dev.waybill.cli.cluster;

import dev.waybill.cli.support.UsageException;
import dev.waybill.coordinator.TakeoverCheck;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Verifies and records {@link StoreSources} whenever a coordinator of a local cluster takes over,
 * because another cluster may have led the store since this one started.
 */
public final class LocalTakeover implements TakeoverCheck {
  private final LocalCluster cluster;
  private final AtomicBoolean skipsNextTerm;
  private final Consumer<UsageException> refusalListener;

  /**
   * {@code isStoreAbandoned} exempts the first term, in which the cluster's client cancels the
   * unfinished statements and then records the sources.
   */
  public LocalTakeover(
      Path directory, boolean isStoreAbandoned, Consumer<UsageException> refusalListener) {
    cluster = LocalCluster.open(directory);
    skipsNextTerm = new AtomicBoolean(isStoreAbandoned);
    this.refusalListener = refusalListener;
  }

  @Override
  public boolean tryTakeOver(boolean hasUnfinishedStatements) {
    if (skipsNextTerm.getAndSet(false)) {
      return true;
    }
    try {
      StoreSources.verifySources(cluster, _ -> hasUnfinishedStatements);
    } catch (UsageException e) {
      refusalListener.accept(e);
      return false;
    }
    StoreSources.saveSources(cluster);
    return true;
  }
}
