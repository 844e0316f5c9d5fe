package dev.waybill.protocol.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.waybill.metadata.FetchActivity;
import dev.waybill.protocol.message.CoordinatorMessage;
import dev.waybill.protocol.message.DiskStatus;
import dev.waybill.protocol.message.LeaderAnnouncement;
import dev.waybill.protocol.message.StoreOrigin;
import dev.waybill.protocol.message.StoreToken;
import dev.waybill.protocol.message.WorkerMessage;
import dev.waybill.protocol.transport.Connection;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A worker with two coordinators, whose store has only the tokens below {@code own/}. */
class WorkerSessionTest {
  private static final class RecordingConnection implements Connection {
    final List<WorkerMessage> messages = new ArrayList<>();
    boolean isClosed;

    @Override
    public void send(byte[] frame) {
      try {
        messages.add(WorkerMessage.parseFrom(frame));
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void flush() {}

    @Override
    public void close() {
      isClosed = true;
    }
  }

  private final List<Runnable> storeReads = new ArrayList<>();
  private final WorkerSession session =
      new WorkerSession(
          new WorkerProperties("host", 1, 1, 1, "build", 1, "", 0, 0),
          createBackend(),
          Runnable::run,
          storeReads::add,
          2);

  @Test
  void sendsHeartbeatsWhileTheReadOfATokenIsPending() {
    RecordingConnection leader = announceLeader(1, "own/1");
    storeReads.removeFirst().run();
    RecordingConnection successor = announceLeader(2, "own/2");

    session.sendHeartbeat();

    assertThat(leader.messages.getLast().hasHeartbeat()).isTrue();
    assertThat(successor.messages).isEmpty();
    storeReads.removeFirst().run();
    assertThat(successor.messages.getLast().hasRegistration()).isTrue();
    assertThat(leader.isClosed).isTrue();
  }

  @Test
  void ignoresAConnectionThatClosedDuringTheRead() {
    RecordingConnection leader = announceLeader(1, "own/1");

    session.onClosed(leader);
    storeReads.removeFirst().run();

    assertThat(leader.messages).isEmpty();
  }

  @Test
  void awaitsItsOwnLeaderBeforeItReadsTheRefusalOfAnotherStore() {
    RecordingConnection early = announceLeader(7, "other/7");
    storeReads.removeFirst().run();
    for (int index = 0; index < 60; index++) {
      session.sendHeartbeat();
    }
    RecordingConnection late = announceLeader(7, "other/7");
    storeReads.removeFirst().run();

    assertThat(early.messages.getLast().getRegistration().getLacksStoreToken()).isTrue();
    assertThat(early.isClosed).isTrue();
    assertThat(late.isClosed).isFalse();
    RecordingConnection leader = announceLeader(1, "own/1");
    storeReads.removeFirst().run();
    assertThat(leader.isClosed).isFalse();
    assertThat(late.isClosed).isTrue();
  }

  private RecordingConnection announceLeader(long epoch, String tokenKey) {
    var connection = new RecordingConnection();
    session.onFrame(
        connection,
        CoordinatorMessage.newBuilder()
            .setLeaderAnnouncement(
                LeaderAnnouncement.newBuilder()
                    .setEpoch(epoch)
                    .setStoreToken(StoreToken.newBuilder().setKey(tokenKey)))
            .build()
            .toByteArray());
    return connection;
  }

  private static WorkerBackend createBackend() {
    return (WorkerBackend)
        Proxy.newProxyInstance(
            WorkerBackend.class.getClassLoader(),
            new Class<?>[] {WorkerBackend.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "hasStoreToken" -> ((StoreToken) arguments[0]).getKey().startsWith("own/");
                  case "readClusterId", "getCrashReportId" -> "id";
                  case "readStoreOrigin" -> StoreOrigin.getDefaultInstance();
                  case "getDiskStatus" -> DiskStatus.getDefaultInstance();
                  case "getIncarnation" -> new UUID(1, 1);
                  case "pollFetchActivity" -> FetchActivity.NONE;
                  case "measureCpuMillis" -> List.of();
                  case "getResourceUsage" ->
                      new ResourceUsage(
                          0, 0, /* isDiskLow= */ false, /* isDiskShared= */ false, Map.of());
                  case "followTables" -> null;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
