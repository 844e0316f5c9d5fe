package dev.waybill.server;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.type.Field;
import dev.waybill.coordinator.QueryService;
import dev.waybill.coordinator.StatementService;
import dev.waybill.coordinator.TablePartitioning;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.TableInfo;
import dev.waybill.sql.frontend.StatementDescription;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Sends the calls of one gRPC client to the current leader, which may be this coordinator, and
 * repeats them during a failover. Such clients cannot do that themselves.
 */
record FailoverService(
    QueryService local,
    Authenticator authenticator,
    ClientGateway.LeaderConnector connector,
    String credential)
    implements StatementService {
  private static final Duration FAILOVER_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  @Override
  public Principal getPrincipal() {
    return callLeader(StatementService::getPrincipal);
  }

  @Override
  public QueryInfo submitQuery(QueryRequest request) {
    return callLeader(service -> service.submitQuery(request));
  }

  @Override
  public QueryInfo getQueryForDownload(QueryId queryId) {
    return callLeader(service -> service.getQueryForDownload(queryId));
  }

  @Override
  public QueryInfo awaitQuery(QueryId queryId, Duration timeout) {
    return callLeader(service -> service.awaitQuery(queryId, timeout));
  }

  @Override
  public QueryInfo cancelQuery(QueryId queryId) {
    return callLeader(service -> service.cancelQuery(queryId));
  }

  @Override
  public List<Field> checkQuery(QueryRequest request) {
    return callLeader(service -> service.checkQuery(request));
  }

  @Override
  public StatementDescription describeStatement(QueryRequest request) {
    return callLeader(service -> service.describeStatement(request));
  }

  @Override
  public List<TableInfo> listTables() {
    return callLeader(service -> service.listTables());
  }

  @Override
  public Optional<TablePartitioning> findPartitioning(String name) {
    return callLeader(service -> service.findPartitioning(name));
  }

  private <T> T callLeader(Function<StatementService, T> call) {
    long startNanos = System.nanoTime();
    String remoteUrl = null;
    while (true) {
      try {
        return call.apply(
            remoteUrl == null
                ? local.forPrincipal(
                    authenticator
                        .findCaller(credential)
                        .orElseThrow(Authenticator::createError)
                        .principal())
                : connector.connect(URI.create(remoteUrl), credential));
      } catch (WaybillException e) {
        boolean isFailover =
            e.getCode() == ErrorCode.NOT_LEADER || e.getCode() == ErrorCode.COORDINATOR_UNAVAILABLE;
        if (!isFailover || System.nanoTime() - startNanos > FAILOVER_TIMEOUT.toNanos()) {
          throw e;
        }
        remoteUrl = remoteUrl == null ? local.getClusterStatus().leaderUrl() : null;
        if (remoteUrl == null) {
          LockSupport.parkNanos(RETRY_DELAY.toNanos());
        }
      }
    }
  }
}
