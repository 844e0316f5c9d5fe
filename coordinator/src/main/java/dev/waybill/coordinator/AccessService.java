package dev.waybill.coordinator;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.Principal;
import dev.waybill.coordinator.access.AuditEvent;
import dev.waybill.coordinator.access.PoolInfo;
import dev.waybill.coordinator.access.Rights;
import dev.waybill.coordinator.record.AuditRecord;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.PoolRecord;
import dev.waybill.coordinator.scheduler.lifecycle.AuditRecorder;
import dev.waybill.coordinator.state.AccessPolicy;
import dev.waybill.coordinator.state.AuditLog;
import dev.waybill.coordinator.state.QueryArchive;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The users, pools and audit log, as one principal may use them. Methods block until their effect
 * is durable, and each change or refusal is audited.
 */
public final class AccessService {
  private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9_.@-]{0,63}");
  private static final int MAX_WEIGHT = 10_000;

  private final LeaderCalls leader;
  private final QueryArchive archive;
  private final Principal principal;

  private final @Nullable String requiredVersion;
  private final String requestId;

  AccessService(LeaderCalls leader, QueryArchive archive, Principal principal) {
    this(leader, archive, principal, null, "");
  }

  private AccessService(
      LeaderCalls leader,
      QueryArchive archive,
      Principal principal,
      @Nullable String requiredVersion,
      String requestId) {
    this.leader = leader;
    this.archive = archive;
    this.principal = principal;
    this.requiredVersion = requiredVersion;
    this.requestId = requestId;
  }

  /** Returns a text that differs after any change of the users and pools. */
  public String getVersion() {
    return leader.awaitCall(scheduler ->
        CompletableFuture.completedFuture(scheduler.getAuditRecorder().getPolicyVersion()));
  }

  /**
   * Returns a service whose changes fail with ACCESS_VERSION_CHANGED unless {@link #getVersion} is
   * {@code version}, so that a delayed request cannot undo a later one.
   */
  public AccessService requireVersion(String version) {
    return new AccessService(leader, archive, principal, version, requestId);
  }

  /** Returns a service whose change has no effect if a recent one had the non-null {@code id}. */
  public AccessService withRequestId(@Nullable String id) {
    return new AccessService(
        leader,
        archive,
        principal,
        requiredVersion,
        id == null ? "" : principal.deriveId("access", id));
  }

  /** Returns the empty string if the request has no id. */
  String getRequestId() {
    return requestId;
  }

  /** Works on a standby only for the holder of the client secret. */
  public Rights getRights() {
    return principal.equals(Principal.ADMINISTRATOR)
        ? Rights.ADMINISTRATOR
        : getPolicy().getRights(principal);
  }

  public UserService getUsers() {
    return new UserService(this);
  }

  public List<PoolInfo> listPools() {
    return getPolicy().getPools().values().stream()
        .map(pool ->
            new PoolInfo(
                pool.getName(),
                pool.getWeight(),
                pool.getMaxRunningQueries(),
                pool.getMaxSlotPercent()))
        .toList();
  }

  /** Creates or changes a pool. The change also applies to running queries. */
  public void putPool(PoolInfo pool) {
    validateName(pool.name());
    if (pool.weight() < 1
        || pool.weight() > MAX_WEIGHT
        || pool.maxRunningQueries() < 0
        || pool.maxSlotPercent() < 0
        || pool.maxSlotPercent() > 100) {
      throw createInvalidError(
          "Expected a weight from 1 to %d, maxRunningQueries >= 0 and maxSlotPercent from 0 to 100, but found %s"
              .formatted(MAX_WEIGHT, pool));
    }
    applyChange(
        "SET_POOL",
        pool.name(),
        pool.toString(),
        Rights::checkAdministrator,
        _ ->
            LogRecord.newBuilder()
                .setPoolChanged(
                    PoolRecord.newBuilder()
                        .setName(pool.name())
                        .setWeight(pool.weight())
                        .setMaxRunningQueries(pool.maxRunningQueries())
                        .setMaxSlotPercent(pool.maxSlotPercent())));
  }

  public void deletePool(String name) {
    applyChange(
        "REMOVE_POOL",
        name,
        "",
        Rights::checkAdministrator,
        policy -> {
          checkPoolExists(policy, name);
          if (name.equals(PoolInfo.DEFAULT_NAME)
              || policy.getUsers().values().stream()
                  .anyMatch(user -> user.getPoolNamesList().contains(name))) {
            throw createInvalidError(
                "Pool %s is the default, or is assigned to a user".formatted(name));
          }
          return LogRecord.newBuilder().setDeletedPoolName(name);
        });
  }

  /**
   * Returns some of the latest events before {@code endSequence}, newest first; none only at the
   * start.
   */
  public List<AuditEvent> listAuditEvents(long endSequence) {
    authorizeAction("READ_AUDIT_LOG", "", Rights::checkAdministrator);
    return readAuditEvents(endSequence);
  }

  /** Like {@link #listAuditEvents}, without a check of the principal's rights. */
  List<AuditEvent> readAuditEvents(long endSequence) {
    if (endSequence <= 0) {
      return List.of();
    }
    long pageStart = (endSequence - 1) / AuditLog.PAGE_SIZE * AuditLog.PAGE_SIZE;
    AuditLog.Range range =
        archive
            .readAuditPage(pageStart)
            .orElseGet(() ->
                leader.awaitCall(scheduler -> scheduler.getAuditRecorder().getPendingEvents()));
    if (range.firstSequence() >= endSequence) {
      range =
          archive
              .readAuditPage(pageStart)
              .orElseThrow(() ->
                  new WaybillException(
                      ErrorCode.CORRUPT_FILE,
                      "The store lacks the audit events from " + pageStart));
    }
    return range.records().isEmpty()
        ? readAuditEvents(range.firstSequence())
        : range.describeEvents().reversed().stream()
            .filter(event -> event.sequence() < endSequence)
            .toList();
  }

  /** Runs {@code check} on the principal's rights, and audits its refusal. */
  public void authorizeAction(String action, String target, Consumer<Rights> check) {
    var _ =
        recordDenial(
            action,
            target,
            () -> {
              check.accept(getRights());
              return action;
            });
  }

  /** Returns the principal's default pool, or {@code requestedName} if the principal may use it. */
  String selectPool(@Nullable String requestedName) {
    if (requestedName == null) {
      return getRights().poolNames().getFirst();
    }
    checkPoolExists(getPolicy(), requestedName);
    authorizeAction(
        "USE_POOL",
        requestedName,
        rights -> {
          if (!rights.isAdministrator() && !rights.poolNames().contains(requestedName)) {
            throw rights.createDenial("may use only the pools " + rights.poolNames());
          }
        });
    return requestedName;
  }

  <T> T recordDenial(String action, String target, Supplier<T> operation) {
    try {
      return operation.get();
    } catch (WaybillException e) {
      if (e.getCode() == ErrorCode.PERMISSION_DENIED) {
        recordDenials(action, target, List.of(e.getMessage()));
      }
      throw e;
    }
  }

  void recordDenials(String action, String target, List<String> messages) {
    if (messages.isEmpty()) {
      return;
    }
    var _ =
        leader.awaitCall(scheduler ->
            CompletableFuture.allOf(
                messages.stream()
                    .map(message ->
                        createEvent(action, target, message)
                            .setErrorCode(ErrorCode.PERMISSION_DENIED.name()))
                    .map(scheduler.getAuditRecorder()::recordEvent)
                    .toArray(CompletableFuture<?>[]::new)));
  }

  void recordAction(String action, String target) {
    recordEvent(createEvent(action, target, ""));
  }

  /**
   * {@code change} runs on the scheduler's thread, so concurrent changes do not overwrite each
   * other.
   */
  void applyChange(
      String action,
      String target,
      String detail,
      Consumer<Rights> check,
      Function<AccessPolicy, LogRecord.Builder> change) {
    authorizeAction(action, target, check);
    var _ =
        leader.awaitCall(scheduler -> {
          AuditRecorder recorder = scheduler.getAuditRecorder();
          boolean isOutdated =
              requiredVersion != null && !requiredVersion.equals(recorder.getPolicyVersion());
          if (recorder.hasRecordedChange(requestId)
              && (isOutdated || !action.equals(UserService.CREATE_TOKEN))) {
            return recorder.awaitEarlierRecords();
          }
          if (isOutdated) {
            throw createOutdatedVersionError();
          }
          return recorder.recordChange(
              createEvent(action, target, detail),
              change.andThen(record -> record.setAccessRequestId(requestId)));
        });
  }

  @Nullable String getRequiredVersion() {
    return requiredVersion;
  }

  WaybillException createOutdatedVersionError() {
    return new WaybillException(
        ErrorCode.ACCESS_VERSION_CHANGED,
        "The users, the pools or the leader have changed since the version " + requiredVersion);
  }

  AccessPolicy getPolicy() {
    return leader.leadership().getServingTerm().getAccessPolicy();
  }

  static void validateName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw createInvalidError(
          "Expected a name that matches %s, but found '%s'".formatted(NAME, name));
    }
  }

  static void checkPoolExists(AccessPolicy policy, String name) {
    if (!policy.getPools().containsKey(name)) {
      throw createInvalidError(
          "Unknown pool '%s'; expected one of %s".formatted(name, policy.getPools().keySet()));
    }
  }

  static WaybillException createInvalidError(String message) {
    return new WaybillException(ErrorCode.INVALID_ARGUMENT, message);
  }

  private void recordEvent(AuditRecord.Builder event) {
    var _ = leader.awaitCall(scheduler -> scheduler.getAuditRecorder().recordEvent(event));
  }

  AuditRecord.Builder createEvent(String action, String target, String detail) {
    return AuditRecord.newBuilder()
        .setPrincipal(principal.name())
        .setAction(action)
        .setTarget(AuditLog.truncateText(target))
        .setDetail(AuditLog.truncateText(detail));
  }
}
