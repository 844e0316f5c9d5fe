package dev.waybill.coordinator.scheduler.worker;

import dev.waybill.protocol.message.Registration;
import dev.waybill.protocol.message.StoreOrigin;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Detects, from the registrations of workers, that this coordinator started before its store was
 * mounted and has created another cluster below the mount point.
 */
final class StoreConflicts {
  private final String clusterId;
  private final StoreOrigin origin;

  /** The hosts on which the URI of this store holds an older cluster. */
  private final Set<String> olderStoreHosts = new TreeSet<>();

  /** The host of the latest worker of any other cluster. */
  private @Nullable String foreignHost;

  StoreConflicts(String clusterId, StoreOrigin origin) {
    this.clusterId = clusterId;
    this.origin = origin;
  }

  void onRegistration(Registration registration) {
    String host = registration.getWorker().getHost();
    if (!registration.getLacksStoreToken()) {
      olderStoreHosts.remove(host);
    } else if (!registration.getClusterId().isEmpty()
        && !registration.getClusterId().equals(clusterId)) {
      foreignHost = host;
      StoreOrigin workerOrigin = registration.getStoreOrigin();
      // Only a worker id shows that the other store is in use, and not left below a mount point.
      if (registration.getWorkerId() != 0
          && workerOrigin.getUri().equals(origin.getUri())
          && workerOrigin.getCreationMillis() < origin.getCreationMillis()) {
        olderStoreHosts.add(host);
      }
    }
  }

  /** Returns the host of a worker whose store takes precedence over this coordinator's. */
  Optional<String> findConflictingHost(boolean hasAcceptedWorker) {
    return hasAcceptedWorker
        ? olderStoreHosts.stream().findFirst()
        : Optional.ofNullable(foreignHost);
  }
}
