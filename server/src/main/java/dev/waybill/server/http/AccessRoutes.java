package dev.waybill.server.http;

import dev.waybill.coordinator.AccessService;
import dev.waybill.coordinator.access.Grant;
import dev.waybill.coordinator.access.PoolInfo;
import dev.waybill.coordinator.access.Privilege;
import dev.waybill.server.api.AccessRequests;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The endpoints for users, pools and the audit log. */
final class AccessRoutes {
  private static final String USER_PATH = "/v1/users/([^/]+)";
  private static final String POOL_PATH = "/v1/pools/([^/]+)";

  /** Changes the user or pool {@code name}. */
  private interface Change {
    void applyChange(HttpCall call, AccessService access, String name) throws IOException;
  }

  private AccessRoutes() {}

  static List<Route> listRoutes() {
    return List.of(
        Route.of(
            "GET",
            "/v1/users",
            call -> call.sendJson(200, call.service().getAccess().getUsers().listUsers())),
        Route.of(
            "GET",
            "/v1/access-version",
            call ->
                call.sendJson(
                    200, new AccessRequests.Version(call.service().getAccess().getVersion()))),
        createRoute("PUT", USER_PATH, AccessRoutes::putUser),
        createRoute("DELETE", USER_PATH, (_, access, name) -> access.getUsers().deleteUser(name)),
        createRoute("POST", USER_PATH + "/grants", AccessRoutes::changeGrant),
        Route.of("POST", USER_PATH + "/tokens", AccessRoutes::createToken),
        createRoute(
            "DELETE",
            USER_PATH + "/tokens/([^/]+)",
            (call, access, name) ->
                access.getUsers().revokeToken(name, call.pathParameters().get(1))),
        Route.of(
            "GET", "/v1/pools", call -> call.sendJson(200, call.service().getAccess().listPools())),
        createRoute("PUT", POOL_PATH, AccessRoutes::putPool),
        createRoute("DELETE", POOL_PATH, (_, access, name) -> access.deletePool(name)),
        Route.of(
            "GET",
            "/v1/audit",
            call ->
                call.sendJson(
                    200, call.service().getAccess().listAuditEvents(call.parseEndSequence()))));
  }

  private static Route createRoute(String method, String path, Change change) {
    return Route.of(
        method,
        path,
        call -> {
          change.applyChange(call, getConditionalAccess(call), call.pathParameters().getFirst());
          call.sendJson(200, Map.of());
        });
  }

  private static AccessService getConditionalAccess(HttpCall call) {
    AccessService access =
        call.service()
            .getAccess()
            .withRequestId(call.findQueryParameter("request_id").orElse(null));
    return call.findQueryParameter("if_version").map(access::requireVersion).orElse(access);
  }

  private static void putUser(HttpCall call, AccessService access, String name) throws IOException {
    List<String> pools =
        Objects.requireNonNullElse(call.readJson(AccessRequests.User.class).pools(), List.of());
    access.getUsers().putUser(name, pools.stream().map(String::valueOf).toList());
  }

  private static void changeGrant(HttpCall call, AccessService access, String name)
      throws IOException {
    AccessRequests.GrantChange change = call.readJson(AccessRequests.GrantChange.class);
    String target = Objects.requireNonNullElse(change.target(), "");
    String privilege = change.privilege();
    if (privilege == null) {
      access.getUsers().revokeGrant(name, target);
    } else {
      access.getUsers().addGrant(name, new Grant(Privilege.parsePrivilege(privilege), target));
    }
  }

  private static void createToken(HttpCall call) throws IOException {
    call.sendJson(
        200,
        getConditionalAccess(call)
            .getUsers()
            .createToken(
                call.pathParameters().getFirst(),
                call.readJson(AccessRequests.Token.class).lifetime()));
  }

  private static void putPool(HttpCall call, AccessService access, String name) throws IOException {
    AccessRequests.Pool pool = call.readJson(AccessRequests.Pool.class);
    access.putPool(
        new PoolInfo(
            name,
            Objects.requireNonNullElse(pool.weight(), 1),
            pool.maxRunningQueries(),
            pool.maxSlotPercent()));
  }
}
