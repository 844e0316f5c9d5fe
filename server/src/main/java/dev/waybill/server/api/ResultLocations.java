package dev.waybill.server.api;

import java.time.Duration;
import java.util.List;

/**
 * Where a client reads the files of a result without the coordinator.
 *
 * @param storeUri the location to which the keys of the files are relative
 * @param urls a presigned or {@code file:} URL for each of at most {@link #PAGE_SIZE} parts
 */
public record ResultLocations(String storeUri, List<String> urls) {
  public static final int PAGE_SIZE = 256;
  public static final Duration URL_VALIDITY = Duration.ofMinutes(5);
}
