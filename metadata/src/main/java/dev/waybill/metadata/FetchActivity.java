package dev.waybill.metadata;

import java.util.List;
import java.util.stream.Stream;

/**
 * The shuffle fetches of one worker since its previous heartbeat.
 *
 * @param busySourceIds the workers to which a request was pending for most of that time
 * @param busySourceBytes the bytes received from each element of {@code busySourceIds}
 * @param unreachableSourceIds workers that answer neither a pending request nor a new connection
 * @param slowestSourceId the worker to which a request was pending for the longest time
 * @param slowestExcessMillis by how much that time exceeded the median source's
 */
public record FetchActivity(
    long receivedBytes,
    List<Integer> busySourceIds,
    List<Long> busySourceBytes,
    List<Integer> unreachableSourceIds,
    int slowestSourceId,
    int slowestExcessMillis) {
  /** Keeps the size of a heartbeat independent of the number of workers. */
  public static final int MAX_SOURCE_COUNT = 8;

  public static final FetchActivity NONE =
      new FetchActivity(0, List.of(), List.of(), List.of(), 0, 0);

  public FetchActivity withUnreachableSources(List<Integer> addedIds) {
    return new FetchActivity(
        receivedBytes,
        busySourceIds,
        busySourceBytes,
        Stream.concat(unreachableSourceIds.stream(), addedIds.stream())
            .distinct()
            .limit(MAX_SOURCE_COUNT)
            .toList(),
        slowestSourceId,
        slowestExcessMillis);
  }

  public FetchActivity withoutBusySources() {
    return new FetchActivity(
        receivedBytes,
        List.of(),
        List.of(),
        unreachableSourceIds,
        slowestSourceId,
        slowestExcessMillis);
  }
}
