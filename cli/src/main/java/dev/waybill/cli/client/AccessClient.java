package dev.waybill.cli.client;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.access.AuditEvent;
import dev.waybill.coordinator.access.PoolInfo;
import dev.waybill.coordinator.access.Privilege;
import dev.waybill.coordinator.access.UserInfo;
import dev.waybill.server.api.AccessRequests;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests of a {@link WaybillClient} that concern users, pools and the audit log. */
public record AccessClient(WaybillClient client) {
  public List<UserInfo> listUsers() {
    return List.of(client.exchangeJson("GET", "/v1/users", null, UserInfo[].class));
  }

  public void putUser(String name, List<String> poolNames) {
    sendChange("PUT", getUserPath(name), new AccessRequests.User(poolNames));
  }

  public void deleteUser(String name) {
    sendChange("DELETE", getUserPath(name), null);
  }

  /** A null {@code privilege} revokes the grant on {@code target}. */
  public void changeGrant(String name, @Nullable Privilege privilege, String target) {
    sendChange(
        "POST",
        getUserPath(name) + "/grants",
        new AccessRequests.GrantChange(privilege == null ? null : privilege.name(), target));
  }

  public UserInfo.Token createToken(String name, @Nullable Duration lifetime) {
    return sendChange(
        "POST",
        getUserPath(name) + "/tokens",
        new AccessRequests.Token(lifetime),
        UserInfo.Token.class);
  }

  public void revokeToken(String name, String tokenId) {
    sendChange("DELETE", getUserPath(name) + "/tokens/" + encodeName(tokenId), null);
  }

  public List<PoolInfo> listPools() {
    return List.of(client.exchangeJson("GET", "/v1/pools", null, PoolInfo[].class));
  }

  public void putPool(PoolInfo pool) {
    sendChange(
        "PUT",
        "/v1/pools/" + encodeName(pool.name()),
        new AccessRequests.Pool(pool.weight(), pool.maxRunningQueries(), pool.maxSlotPercent()));
  }

  public void deletePool(String name) {
    sendChange("DELETE", "/v1/pools/" + encodeName(name), null);
  }

  /** Returns the audit log, newest first. It requests pages as they are consumed. */
  public Stream<AuditEvent> streamAuditEvents() {
    return Stream.iterate(
            listAuditEvents(Long.MAX_VALUE),
            page -> !page.isEmpty(),
            page -> listAuditEvents(page.getLast().sequence()))
        .flatMap(List::stream);
  }

  private List<AuditEvent> listAuditEvents(long endSequence) {
    return List.of(
        client.exchangeJson("GET", "/v1/audit?before=" + endSequence, null, AuditEvent[].class));
  }

  private void sendChange(String method, String path, @Nullable Object body) {
    var _ = sendChange(method, path, body, Object.class);
  }

  /**
   * A request is repeated after a timeout. Its id keeps it from applying twice, and its condition
   * keeps a delayed copy from applying after later changes.
   */
  private <T> T sendChange(
      String method, String path, @Nullable Object body, Class<T> responseClass) {
    String url = path + "?request_id=" + UUID.randomUUID() + "&if_version=";
    while (true) {
      String version =
          client
              .exchangeJson("GET", "/v1/access-version", null, AccessRequests.Version.class)
              .version();
      try {
        return client.exchangeJson(method, url + version, body, responseClass);
      } catch (WaybillException e) {
        if (e.getCode() != ErrorCode.ACCESS_VERSION_CHANGED) {
          throw e;
        }
      }
    }
  }

  private static String getUserPath(String name) {
    return "/v1/users/" + encodeName(name);
  }

  private static String encodeName(String name) {
    return URLEncoder.encode(name, StandardCharsets.UTF_8);
  }
}
