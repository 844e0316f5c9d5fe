package dev.waybill.coordinator.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.waybill.protocol.message.CoordinatorMessage;
import dev.waybill.protocol.message.WorkerMessage;
import dev.waybill.protocol.transport.Connection;
import dev.waybill.protocol.transport.ConnectionListener;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Connections that delay, drop, duplicate and reorder frames, and one-way partitions. */
final class SimulatedNetwork {
  /** A frame in transit. A test that intercepts it may deliver it later, any number of times. */
  record Frame(Endpoint sender, byte[] bytes) {
    void deliver() {
      sender.peer.process.execute(() -> sender.peer.receiveFrame(bytes));
    }

    Endpoint getReceiver() {
      return sender.peer;
    }

    boolean isCommand() {
      return !sender.isWorker;
    }

    String getWorkerHost() {
      return (sender.isWorker ? sender : sender.peer).process.host;
    }

    /** Returns the message, or an empty one if the frame travels in the other direction. */
    CoordinatorMessage decodeCommand() {
      try {
        return CoordinatorMessage.parseFrom(sender.isWorker ? new byte[0] : bytes);
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Returns the message, or an empty one if the frame travels in the other direction. */
    WorkerMessage decodeReport() {
      try {
        return WorkerMessage.parseFrom(sender.isWorker ? bytes : new byte[0]);
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** One end of a connection. */
  final class Endpoint implements Connection {
    private final SimulatedProcess process;
    private final ConnectionListener listener;
    private final boolean isWorker;
    private final List<byte[]> unflushedFrames = new ArrayList<>();
    private Endpoint peer;
    private long lastArrivalMillis;
    private long lastReadMillis = events.getNowMillis();
    private boolean isClosed;

    private Endpoint(SimulatedProcess process, ConnectionListener listener, boolean isWorker) {
      this.process = process;
      this.listener = listener;
      this.isWorker = isWorker;
      process.endpoints.add(this);
      process.execute(() -> listener.onConnected(this));
    }

    @Override
    public void send(byte[] frame) {
      if (!isClosed) {
        unflushedFrames.add(frame);
      }
    }

    @Override
    public void flush() {
      List<byte[]> frames = List.copyOf(unflushedFrames);
      unflushedFrames.clear();
      frames.forEach(this::transmitFrame);
    }

    @Override
    public void close() {
      if (isClosed) {
        return;
      }
      isClosed = true;
      flush();
      process.endpoints.remove(this);
      process.execute(() -> listener.onClosed(this));
      if (canSend(process.host, peer.process.host)) {
        peer.process.schedule(drawOrderedDelay(), peer::close);
      }
    }

    boolean isClosed() {
      return isClosed;
    }

    void enforceReadTimeout() {
      if (events.getNowMillis() - lastReadMillis > READ_TIMEOUT_MILLIS) {
        close();
      }
    }

    private void transmitFrame(byte[] frame) {
      if (!canSend(process.host, peer.process.host)
          || interceptor.test(new Frame(this, frame))
          || events.drawBoolean(faultProbability)) {
        return;
      }
      long reorderMillis = events.drawBoolean(faultProbability) ? events.random.nextInt(2000) : 0;
      peer.process.schedule(drawOrderedDelay() + reorderMillis, () -> peer.receiveFrame(frame));
      if (events.drawBoolean(faultProbability)) {
        peer.process.schedule(events.random.nextInt(2000), () -> peer.receiveFrame(frame));
      }
    }

    private long drawOrderedDelay() {
      lastArrivalMillis =
          Math.max(lastArrivalMillis, events.getNowMillis() + events.random.nextInt(1, 4));
      return lastArrivalMillis - events.getNowMillis();
    }

    private void receiveFrame(byte[] frame) {
      if (!isClosed) {
        lastReadMillis = events.getNowMillis();
        listener.onFrame(this, frame);
      }
    }
  }

  private static final long READ_TIMEOUT_MILLIS = 30_000;

  /** The probability of each of loss, duplication and reordering of a frame. */
  double faultProbability;

  /** Returns true to take a frame out of the network. */
  Predicate<Frame> interceptor = _ -> false;

  private final EventQueue events;
  private final Set<List<String>> blockedLinks = new HashSet<>();

  SimulatedNetwork(EventQueue events) {
    this.events = events;
  }

  /** Returns the worker's end of a new connection, or null if the coordinator is unreachable. */
  Endpoint connect(
      SimulatedProcess worker,
      ConnectionListener workerListener,
      SimulatedCoordinator coordinator) {
    if (!coordinator.process.isAlive() || !canExchange(worker.host, coordinator.process.host)) {
      return null;
    }
    var workerEnd = new Endpoint(worker, workerListener, true);
    workerEnd.peer = new Endpoint(coordinator.process, coordinator, false);
    workerEnd.peer.peer = workerEnd;
    return workerEnd;
  }

  void blockLink(String senderHost, String receiverHost) {
    blockedLinks.add(List.of(senderHost, receiverHost));
  }

  void healLinks() {
    blockedLinks.clear();
  }

  boolean canExchange(String leftHost, String rightHost) {
    return leftHost.equals(rightHost)
        || (canSend(leftHost, rightHost) && canSend(rightHost, leftHost));
  }

  private boolean canSend(String senderHost, String receiverHost) {
    return blockedLinks.isEmpty() || !blockedLinks.contains(List.of(senderHost, receiverHost));
  }
}
