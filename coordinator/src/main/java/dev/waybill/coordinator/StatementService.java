package dev.waybill.coordinator;

import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.type.Field;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.TableInfo;
import dev.waybill.sql.frontend.StatementDescription;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The part of {@link QueryService} that runs single statements. Every call can be repeated. */
public interface StatementService {
  /** Returns the caller, or throws UNAUTHENTICATED. */
  Principal getPrincipal();

  /**
   * Submits a run of one statement, and returns its query once that is durable. Invalid SQL yields
   * a FAILED query, not an exception.
   */
  QueryInfo submitQuery(QueryRequest request);

  /** Returns a query whose result files the caller is about to read. */
  QueryInfo getQueryForDownload(QueryId queryId);

  /** Returns as soon as the query is terminal, or its current state after {@code timeout}. */
  QueryInfo awaitQuery(QueryId queryId, Duration timeout);

  /** Cancels the query unless it has finished, and returns its terminal state. */
  QueryInfo cancelQuery(QueryId queryId);

  /** Plans the statement without running it and returns its result columns. */
  List<Field> checkQuery(QueryRequest request);

  /** Returns the result columns and parameters of a statement whose parameters are unbound. */
  StatementDescription describeStatement(QueryRequest request);

  /** Describes a table of the built-in catalog, also one that other engines cannot read. */
  Optional<TablePartitioning> findPartitioning(String name);

  /** Returns the source tables, created tables and views, sorted by name. */
  List<TableInfo> listTables();
}
