package dev.waybill.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.Principal;
import dev.waybill.common.thread.ThreadPools;
import dev.waybill.coordinator.access.Rights;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.planning.SqlPlanner;
import dev.waybill.protocol.MetadataMessages;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.protocol.message.StoreOrigin;
import dev.waybill.protocol.transport.ControlServer;
import dev.waybill.sql.frontend.parser.PlanningMemory;
import dev.waybill.storage.iceberg.IcebergCatalogs;
import dev.waybill.storage.store.BackgroundReads;
import dev.waybill.storage.store.MountGuard;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.StoreLink;
import dev.waybill.storage.table.FileCatalog;
import dev.waybill.storage.table.FileIndex;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/** A coordinator: a standby until it holds the lease, then the leader. */
public final class CoordinatorServer implements AutoCloseable {
  private static final int MAX_PLANNER_THREAD_COUNT = 8;
  private static final long MIN_STORE_RETRY_MILLIS = 100;
  private static final long MAX_STORE_RETRY_MILLIS = 3000;
  private static final int STORE_THREAD_COUNT = 4;

  /** Planning recurses over the syntax tree. Untouched stack pages are not resident. */
  static final long PLANNER_STACK_BYTES = 64 << 20;

  private final ExecutorService plannerPool =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MAX_PLANNER_THREAD_COUNT),
          Thread.ofPlatform()
              .name("planner-", 0)
              .stackSize(PLANNER_STACK_BYTES)
              .daemon()
              .factory());
  private final ThreadPoolExecutor storePool =
      (ThreadPoolExecutor)
          Executors.newFixedThreadPool(
              STORE_THREAD_COUNT, Thread.ofPlatform().name("store-", 0).daemon().factory());
  private final ExecutorService lookupPool =
      Executors.newFixedThreadPool(
          STORE_THREAD_COUNT, Thread.ofPlatform().name("lookup-", 0).daemon().factory());
  private final ExecutorService catalogPool =
      Executors.newCachedThreadPool(
          Thread.ofPlatform()
              .name("table-commit-", 0)
              .stackSize(ThreadPools.PLAN_STACK_BYTES)
              .daemon()
              .factory());
  private final MountGuard mountGuard;
  private final Leadership leadership;
  private final ControlServer controlServer;
  private final QueryService queryService;

  private CoordinatorServer(CoordinatorConfig config, TakeoverCheck takeoverCheck) {
    ObjectStore store = ObjectStores.open(config.storeUri());
    String newClusterId = UUID.randomUUID().toString();
    String clusterId = awaitStore(store, newClusterId);
    var catalogs = new IcebergCatalogs(config.catalogUrls());
    var files =
        new FileCatalog(
            config.dataRoots(),
            new FileIndex(store, config.buildId(), this::sendIndexRequest, storePool)
                .confineTables(!config.allowsExternalFiles()),
            catalogs);
    var planner = new SqlPlanner(files, store, catalogs, config.tableRoots(), this::getRights);
    // This overlaps recovery and the start of the workers.
    files.warmUpStores();
    plannerPool.execute(planner::warmUpPlanner);
    var planningMemory = new PlanningMemory(Runtime.getRuntime().maxMemory());
    var resources =
        new LeaderTerm.Resources(
            config,
            store,
            clusterId,
            MountGuard.findCreationTime(store, StoreKeys.CLUSTER_ID)
                .map(time -> MetadataMessages.describeStore(store.getUri(), time))
                .orElse(StoreOrigin.getDefaultInstance()),
            planner,
            task -> plannerPool.execute(() -> planningMemory.runTask(task)),
            storePool,
            lookupPool,
            catalogPool,
            takeoverCheck);
    leadership = new Leadership(resources, clusterId.equals(newClusterId));
    queryService = new LocalQueryService(leadership, planner, resources, Principal.ADMINISTRATOR);
    controlServer = new ControlServer(config.controlAddress(), config.security(), leadership);
    mountGuard = MountGuard.open(store, StoreKeys.CLUSTER_ID, clusterId);
    leadership.startPolling();
  }

  /** Waits for the store and listens for workers. If the lease is free, the service can be used. */
  public static CoordinatorServer start(CoordinatorConfig config) {
    return start(config, TakeoverCheck.NONE);
  }

  public static CoordinatorServer start(CoordinatorConfig config, TakeoverCheck takeoverCheck) {
    return new CoordinatorServer(config, takeoverCheck);
  }

  public QueryService getQueryService() {
    return queryService;
  }

  /**
   * Completes with an error if the cluster's store is mounted over this one. The process must exit.
   */
  public CompletableFuture<WaybillException> getStoreReplacement() {
    return leadership.getStoreReplacement();
  }

  /** Returns the bound address at which workers connect. */
  public InetSocketAddress getControlAddress() {
    return controlServer.getAddress();
  }

  /**
   * Returns whether a background operation on the store, such as a cleanup, is queued or running.
   */
  public boolean hasStoreOperations() {
    return storePool.getCompletedTaskCount() < storePool.getTaskCount();
  }

  /**
   * Releases the lease, and returns when no thread can write any more. Unfinished queries continue
   * under the next leader.
   */
  @Override
  public void close() {
    leadership.close();
    controlServer.close();
    ThreadPools.stopPools(plannerPool, storePool, lookupPool, catalogPool);
    mountGuard.close();
  }

  /** Returns the cluster id. Waits while the store is unavailable; any other error is final. */
  static String awaitStore(ObjectStore store, String newClusterId) {
    boolean hasFreedSpace = false;
    for (long delayMillis = MIN_STORE_RETRY_MILLIS;
        ;
        delayMillis = Math.min(2 * delayMillis, MAX_STORE_RETRY_MILLIS)) {
      try {
        verifyStoreIsNotRenamed(store);
        ObjectStores.verifyConditionalWrites(store);
        FencedLog.checkFormatVersion(store);
        return initializeClusterId(store, newClusterId);
      } catch (WaybillException e) {
        if (e.getCode() == ErrorCode.DISK_FULL && !hasFreedSpace) {
          hasFreedSpace = true;
          new FullStoreRecovery(store).freeSpace();
          continue;
        }
        if (e.getCode() != ErrorCode.STORE_UNAVAILABLE || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        LoggerFactory.getLogger(CoordinatorServer.class)
            .warn("Waiting for the store: {}", e.getMessage());
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(delayMillis));
      }
    }
  }

  /** Needs no current lease, because admitted statements continue during an outage of the store. */
  Rights getRights(Principal principal) {
    return principal.equals(Principal.ADMINISTRATOR)
        ? Rights.ADMINISTRATOR
        : leadership.getCurrentTerm().getAccessPolicy().getRights(principal);
  }

  private Optional<byte[]> sendIndexRequest(byte[] request) {
    LeaderTerm term = leadership.findTerm();
    return term == null
        ? Optional.empty()
        : BackgroundReads.awaitResult(
            term.callScheduler(scheduler -> scheduler.getIndexRequests().sendRequest(request))
                .exceptionally(_ -> Optional.empty()));
  }

  private static void verifyStoreIsNotRenamed(ObjectStore store) {
    Optional<String> message = new StoreLink(store, StoreKeys.CLUSTER_ID).describeRenamedStore();
    if (message.isPresent()) {
      throw new WaybillException(ErrorCode.STORE_UNAVAILABLE, message.get());
    }
  }

  private static String initializeClusterId(ObjectStore store, String newClusterId) {
    verifyStoreIsNotRenamed(store);
    boolean _ = store.putIfAbsent(StoreKeys.CLUSTER_ID, newClusterId.getBytes(UTF_8));
    return new String(store.readObject(StoreKeys.CLUSTER_ID).orElseThrow(), UTF_8);
  }
}
