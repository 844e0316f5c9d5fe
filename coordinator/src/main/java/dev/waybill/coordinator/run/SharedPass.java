package dev.waybill.coordinator.run;

import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.record.PassMember;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.sql.bucket.LayoutSelection;
import dev.waybill.sql.cost.ClusterShape;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Predicate;

/**
 * Admits the statements of one run that gain from its shared shuffles. They are not limited by the
 * run's concurrency, because only queries that run together share a read of the buckets.
 */
final class SharedPass {
  /** The limit of all runs together. The scheduler also limits the metadata of running queries. */
  static final int MAX_RUNNING_COUNT = 200;

  /**
   * The share of a worker's operator memory that the broadcasts of the running members may fill.
   */
  private static final double MAX_BROADCAST_SHARE = 0.5;

  /**
   * Caps an estimate, which can be far too large and is replaced after the member's first tasks.
   */
  private static final double MAX_ESTIMATED_DISK_SHARE = 0.25;

  /** The resources that a statement holds until it ends, and its gain from sharing. */
  record Member(
      ActiveStatement statement, double broadcastBytes, double shuffledBytes, double saving) {}

  /** The memory of one worker and the disk space of all that further members may use. */
  static final class Budget {
    private final double maxEstimatedBytes;
    private double freeMemoryBytes;
    private double freeDiskBytes;
    private boolean hasRunningMember;

    Budget(double memoryBytes, double diskBytes) {
      freeMemoryBytes = memoryBytes;
      freeDiskBytes = diskBytes;
      maxEstimatedBytes = Math.max(0, diskBytes) * MAX_ESTIMATED_DISK_SHARE;
    }

    boolean allowsMember(Member member) {
      return !hasRunningMember
          || (member.broadcastBytes() <= freeMemoryBytes && estimateBytes(member) <= freeDiskBytes);
    }

    void chargeMember(Member member, OptionalDouble measuredBytes) {
      hasRunningMember = true;
      freeMemoryBytes -= member.broadcastBytes();
      freeDiskBytes -= measuredBytes.orElse(estimateBytes(member));
    }

    private double estimateBytes(Member member) {
      return Math.min(maxEstimatedBytes, member.shuffledBytes());
    }
  }

  private final Map<ActiveStatement, Member> members = new LinkedHashMap<>();

  LayoutSelection layouts = LayoutSelection.EMPTY;

  void addMember(Member member) {
    members.put(member.statement(), member);
  }

  Optional<PassMember> encodeMember(ActiveStatement statement) {
    return Optional.ofNullable(members.get(statement))
        .map(member ->
            PassMember.newBuilder()
                .setBroadcastBytes(member.broadcastBytes())
                .setShuffledBytes(member.shuffledBytes())
                .setSaving(member.saving())
                .build());
  }

  /** Adds {@code statement} if an earlier leader admitted it as a member. */
  void restoreMember(ActiveStatement statement, Submission submission) {
    if (submission.hasPassMember()) {
      PassMember logged = submission.getPassMember();
      addMember(
          new Member(
              statement,
              logged.getBroadcastBytes(),
              logged.getShuffledBytes(),
              logged.getSaving()));
    }
  }

  void removeStatement(ActiveStatement statement) {
    members.remove(statement);
  }

  boolean hasMember(ActiveStatement statement) {
    return members.containsKey(statement);
  }

  int getRunningCount() {
    return listRunningMembers().size();
  }

  /** Returns the resources that the running members leave for one round of admissions. */
  Budget computeBudget(QueryRunner queries) {
    ClusterShape shape = queries.getClusterShape();
    var budget =
        new Budget(
            MAX_BROADCAST_SHARE * (double) shape.workerMemoryBytes(),
            (double) shape.cacheBytes() - layouts.sumBucketBytes());
    listRunningMembers()
        .forEach(member -> budget.chargeMember(member, extrapolateBytes(queries, member)));
    return budget;
  }

  /**
   * Returns a waiting member that fits in {@code budget}, and charges it: one with dependents, or
   * the largest.
   */
  Optional<ActiveStatement> reserveMember(Budget budget, Predicate<ActiveStatement> isEligible) {
    Optional<Member> selected =
        members.values().stream()
            .filter(member ->
                member.statement().phase == ActiveStatement.Phase.READY
                    && isEligible.test(member.statement())
                    && budget.allowsMember(member))
            .max(
                Comparator.comparing((Member member) -> !member.statement().dependents.isEmpty())
                    .thenComparingDouble(Member::saving));
    selected.ifPresent(member -> budget.chargeMember(member, OptionalDouble.empty()));
    return selected.map(Member::statement);
  }

  boolean hasWaitingMember() {
    return members.size() > getRunningCount();
  }

  private static OptionalDouble extrapolateBytes(QueryRunner queries, Member member) {
    QueryId queryId = member.statement().queryId;
    return queryId == null ? OptionalDouble.empty() : queries.extrapolateShuffledBytes(queryId);
  }

  private List<Member> listRunningMembers() {
    return members.values().stream()
        .filter(member -> member.statement().phase != ActiveStatement.Phase.READY)
        .toList();
  }
}
