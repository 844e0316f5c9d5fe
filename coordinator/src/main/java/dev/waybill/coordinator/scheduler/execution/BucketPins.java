package dev.waybill.coordinator.scheduler.execution;

import com.google.protobuf.ByteString;
import dev.waybill.coordinator.planning.TaskLayout;
import dev.waybill.coordinator.scheduler.worker.WorkerChannel;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.coordinator.state.BucketHolders;
import dev.waybill.plan.PlanCodec;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.PlacedRange;
import dev.waybill.protocol.message.CoordinatorMessage;
import dev.waybill.protocol.message.HeldBuckets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Tells the workers which entries of a layout the log says they hold. Their other entries, such as
 * those that a new owner has copied or those of outdated file groups, can then be evicted.
 */
final class BucketPins {
  private BucketPins() {}

  /** No wave may be writing entries of {@code layout}, because the log does not list those yet. */
  static void sendHeldBuckets(
      BucketLayout layout,
      Map<String, BucketHolders> holdersByGroupId,
      Collection<WorkerState> workers) {
    Map<BucketHolders, List<String>> groupIdsByHolders = new LinkedHashMap<>();
    holdersByGroupId.forEach((groupId, holders) ->
        groupIdsByHolders.computeIfAbsent(holders, _ -> new ArrayList<>()).add(groupId));
    ByteString encodedLayout = ByteString.copyFrom(PlanCodec.encodeLayout(layout));
    Map<Long, HeldBuckets.Builder> messagesByCacheId = new HashMap<>();
    Function<Long, HeldBuckets.Builder> messageFactory =
        _ -> HeldBuckets.newBuilder().setLayout(encodedLayout);
    groupIdsByHolders.forEach((holders, groupIds) -> {
      for (PlacedRange placed : holders.listRanges()) {
        messagesByCacheId
            .computeIfAbsent(placed.cacheId(), messageFactory)
            .addRangesBuilder()
            .setStart(placed.range().start())
            .setEnd(placed.range().end())
            .addAllGroupIds(groupIds);
      }
    });
    for (WorkerState worker : workers) {
      WorkerChannel channel = worker.findAttachedChannel();
      if (channel != null && worker.getCacheId() != TaskLayout.NO_CACHE_ID) {
        channel.sendMessage(
            CoordinatorMessage.newBuilder()
                .setHeldBuckets(
                    messagesByCacheId.computeIfAbsent(worker.getCacheId(), messageFactory)));
      }
    }
  }
}
