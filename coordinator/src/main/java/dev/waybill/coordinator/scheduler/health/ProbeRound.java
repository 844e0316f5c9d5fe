package dev.waybill.coordinator.scheduler.health;

import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.protocol.MetadataMessages;
import dev.waybill.protocol.message.CoordinatorMessage;
import dev.waybill.protocol.message.ProbeRequest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One round of {@link ConnectivityMonitor}. It retains one bit per pair of workers. */
final class ProbeRound {
  private final List<WorkerState> members;
  private final long deadlineMillis;
  private final Map<Integer, Integer> indexesByWorkerId = new HashMap<>();

  /** For each member, the members to or from which a probe failed. */
  private final BitSet[] failedPeers;

  private final BitSet respondents = new BitSet();

  ProbeRound(List<WorkerState> members, long deadlineMillis) {
    this.members = members;
    this.deadlineMillis = deadlineMillis;
    members.forEach(member -> indexesByWorkerId.put(member.getId(), indexesByWorkerId.size()));
    failedPeers = new BitSet[members.size()];
    Arrays.setAll(failedPeers, _ -> new BitSet());
  }

  /**
   * Probes, in both directions, every link that has an endpoint that satisfies {@code isSuspect}.
   */
  void sendRequests(long roundNumber, Predicate<WorkerState> isSuspect) {
    byte[] allMembersFrame = encodeRequest(roundNumber, members.stream());
    byte[] suspectsFrame = encodeRequest(roundNumber, members.stream().filter(isSuspect));
    for (WorkerState member : members) {
      Objects.requireNonNull(member.findAttachedChannel())
          .sendFrame(isSuspect.test(member) ? allMembersFrame : suspectsFrame);
    }
  }

  void addReply(int workerId, List<Integer> unreachableWorkerIds) {
    Integer index = indexesByWorkerId.get(workerId);
    if (index != null) {
      respondents.set(index);
      unreachableWorkerIds.forEach(peerId -> addFailedLink(workerId, peerId));
    }
  }

  void addFailedLink(int workerId, int peerId) {
    Integer index = indexesByWorkerId.get(workerId);
    Integer peerIndex = indexesByWorkerId.get(peerId);
    if (index != null && peerIndex != null && workerId != peerId) {
      failedPeers[index].set(peerIndex);
      failedPeers[peerIndex].set(index);
    }
  }

  boolean hasFailedLink(int workerId, int peerId) {
    Integer index = indexesByWorkerId.get(workerId);
    Integer peerIndex = indexesByWorkerId.get(peerId);
    return index != null && peerIndex != null && failedPeers[index].get(peerIndex);
  }

  boolean isComplete(long nowMillis) {
    return nowMillis >= deadlineMillis
        || IntStream.range(0, members.size())
            .allMatch(
                index -> respondents.get(index) || !members.get(index).isResponsive(nowMillis));
  }

  /**
   * Returns the members that replied and still respond. The round says nothing about the others.
   */
  List<WorkerState> listRespondents(long nowMillis) {
    return streamRespondents(nowMillis).mapToObj(members::get).toList();
  }

  /**
   * Returns respondents between which no link failed, to which no further one can be added. Workers
   * that are in use come first, so that the selection is stable, then those with few failed links.
   * Workers that cannot reach the store follow all others, the most recently failed one last.
   * Draining workers take no tasks, so they come after those.
   */
  Set<WorkerState> selectConnectedWorkers(long nowMillis) {
    int[] failedLinkCounts = Arrays.stream(failedPeers).mapToInt(BitSet::cardinality).toArray();
    Comparator<Integer> preference =
        Comparator.comparing((Integer index) -> members.get(index).getHeartbeat().getIsDraining())
            .thenComparingLong(index -> members.get(index).storeFailureMillis)
            .thenComparing(index -> !members.get(index).isAvailable(nowMillis))
            .thenComparingInt(index -> failedLinkCounts[index]);
    var selected = new BitSet();
    for (int index : streamRespondents(nowMillis).boxed().sorted(preference).toList()) {
      selected.set(index, !failedPeers[index].intersects(selected));
    }
    return selected.stream().mapToObj(members::get).collect(Collectors.toSet());
  }

  private IntStream streamRespondents(long nowMillis) {
    return respondents.stream().filter(index -> members.get(index).isResponsive(nowMillis));
  }

  private static byte[] encodeRequest(long roundNumber, Stream<WorkerState> peers) {
    var request = ProbeRequest.newBuilder().setRound(roundNumber);
    peers.forEach(peer -> request.addPeers(MetadataMessages.encodeEntry(peer.entry)));
    return CoordinatorMessage.newBuilder().setProbeRequest(request).build().toByteArray();
  }
}
