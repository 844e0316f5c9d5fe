package dev.waybill.protocol.worker;

import dev.waybill.common.thread.ThreadPools;
import dev.waybill.protocol.transport.ControlConnector;
import dev.waybill.protocol.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Runs a {@link WorkerSession} on its own thread, over connections to all coordinators. */
public final class CoordinatorClient implements AutoCloseable {
  private final EventLoop eventLoop =
      new MultiThreadIoEventLoopGroup(
              1,
              Thread.ofPlatform()
                  .name("control-client-", 0)
                  .daemon()
                  .stackSize(ThreadPools.PLAN_STACK_BYTES)
                  .factory(),
              NioIoHandler.newFactory())
          .next();
  private final ExecutorService storeThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("store-check").daemon().factory());
  private final WorkerSession session;
  private final TransportSecurity security;
  private final Map<InetSocketAddress, ControlConnector> connectors = new ConcurrentHashMap<>();

  /** Starts connecting, and follows the leader until closed. */
  public CoordinatorClient(
      List<InetSocketAddress> coordinatorAddresses,
      TransportSecurity security,
      WorkerProperties properties,
      WorkerBackend backend) {
    this.security = security;
    session = new WorkerSession(properties, backend, eventLoop, storeThread, 0);
    coordinatorAddresses.forEach(this::addCoordinator);
    var _ =
        eventLoop.scheduleWithFixedDelay(
            session::sendHeartbeat,
            0,
            WorkerSession.HEARTBEAT_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Keeps a connection to {@code address} open, unless this client already does. */
  public void addCoordinator(InetSocketAddress address) {
    connectors.computeIfAbsent(
        address,
        _ -> {
          eventLoop.execute(session::addCoordinator);
          return new ControlConnector(eventLoop, address, security, session);
        });
  }

  /** Completes at the first accepted registration. */
  public CompletableFuture<Void> getRegistration() {
    return session.getRegistration();
  }

  /** Completes with the reason if a leader refuses the build or the store. The worker must exit. */
  public CompletableFuture<String> getRefusal() {
    return session.getRefusal();
  }

  /** Stops receiving tasks. The result completes when no query needs this worker's outputs. */
  public CompletableFuture<Void> startDraining() {
    return CompletableFuture.completedFuture(session)
        .thenComposeAsync(WorkerSession::startDraining, eventLoop);
  }

  @Override
  public void close() {
    if (!eventLoop.isShuttingDown()) {
      connectors.values().forEach(ControlConnector::close);
      eventLoop.parent().shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
      storeThread.shutdownNow();
    }
  }
}
