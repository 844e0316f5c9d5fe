package dev.waybill.server.api;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bodies of the requests that change users and pools. */
public final class AccessRequests {
  private AccessRequests() {}

  /** The value that a change passes as {@code if_version}. */
  public record Version(String version) {}

  /** The pools that a user may use. The first is the user's default. */
  public record User(@Nullable List<String> pools) {}

  /** A token without a {@code lifetime} does not expire. */
  public record Token(@Nullable Duration lifetime) {}

  /** The privilege on {@code target}. A null {@code privilege} revokes the grant. */
  public record GrantChange(@Nullable String privilege, @Nullable String target) {}

  /** The fields of a {@code PoolInfo}. The default {@code weight} is 1. */
  public record Pool(@Nullable Integer weight, int maxRunningQueries, int maxSlotPercent) {}
}
