package dev.waybill.cli.session;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.cluster.TemporaryCluster;
import org.jspecify.annotations.Nullable;

/** A client, and the cluster that was started for it, if any. Closing it stops that cluster. */
public record ClusterSession(WaybillClient client, @Nullable TemporaryCluster temporaryCluster)
    implements AutoCloseable {
  @Override
  public void close() {
    if (temporaryCluster != null) {
      temporaryCluster.close();
    }
  }
}
