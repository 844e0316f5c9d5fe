package dev.waybill.server.flight;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.ParameterValue;
import dev.waybill.coordinator.StatementService;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.QueryResult;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.server.api.ApiJson;
import dev.waybill.server.arrow.StreamMemoryLimiter;
import dev.waybill.sql.frontend.StatementDescription;
import dev.waybill.storage.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.arrow.flight.Action;
import org.apache.arrow.flight.CancelFlightInfoRequest;
import org.apache.arrow.flight.CancelStatus;
import org.apache.arrow.flight.FlightConstants;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.PollInfo;
import org.apache.arrow.flight.PutResult;
import org.apache.arrow.flight.Result;
import org.apache.arrow.flight.SchemaResult;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.FlightSqlUtils;
import org.apache.arrow.flight.sql.impl.FlightSql;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * Answers the statement commands of Flight SQL. It keeps no state: a prepared statement's handle
 * holds its text and parameters, and a ticket holds a query id, so both survive failover.
 */
final class StatementProducer extends CatalogProducer {
  private static final String COMMAND_TYPE_PREFIX = "type.googleapis.com/";

  /** The type URL of a Flight SQL command follows a tag byte and a length byte. */
  private static final int COMMAND_TYPE_OFFSET = 2;

  private final StatementExecutor executor;

  private record PreparedStatement(
      String sql, List<String> parameterNames, Map<String, ParameterValue> parameters) {
    PreparedStatement(String sql) {
      this(sql, List.of(), Map.of());
    }

    static PreparedStatement fromHandle(ByteString handle) {
      return ApiJson.GSON.fromJson(handle.toStringUtf8(), PreparedStatement.class);
    }

    ByteString toHandle() {
      return ByteString.copyFromUtf8(ApiJson.GSON.toJson(this));
    }

    PreparedStatement bindParameters(FlightStream stream) {
      return new PreparedStatement(
          sql, parameterNames, ArrowParameters.readParameters(stream, parameterNames));
    }

    QueryRequest createRequest() {
      return new QueryRequest(
          UUID.randomUUID().toString(),
          "flight",
          sql,
          parameters,
          QuerySettings.DEFAULTS,
          Map.of(),
          "");
    }
  }

  StatementProducer(
      StatementService service,
      ObjectStore store,
      BufferAllocator allocator,
      StreamMemoryLimiter memoryLimiter) {
    super(service, allocator);
    executor = new StatementExecutor(service, store, allocator, memoryLimiter);
  }

  @Override
  public FlightInfo getFlightInfo(CallContext context, FlightDescriptor descriptor) {
    return FlightErrors.translateFailure(() ->
        findStatement(descriptor)
            .map(statement -> startQuery(statement.createRequest(), descriptor))
            .orElseGet(() -> super.getFlightInfo(context, descriptor)));
  }

  @Override
  public SchemaResult getSchema(CallContext context, FlightDescriptor descriptor) {
    return FlightErrors.translateFailure(() ->
        findStatement(descriptor)
            .map(statement ->
                new SchemaResult(
                    FlightSchemas.createSchema(
                        service.describeStatement(statement.createRequest()).resultFields())))
            .orElseGet(() -> super.getSchema(context, descriptor)));
  }

  @Override
  public void getStream(CallContext context, Ticket ticket, ServerStreamListener listener) {
    try {
      super.getStream(context, ticket, listener);
    } catch (WaybillException e) {
      listener.error(FlightErrors.toFlightException(e));
    }
  }

  @Override
  public void doAction(CallContext context, Action action, StreamListener<Result> listener) {
    try {
      super.doAction(context, action, listener);
    } catch (WaybillException e) {
      listener.onError(FlightErrors.toFlightException(e));
    }
  }

  /** The descriptor of a later poll is a path that consists of the query id. */
  @Override
  public PollInfo pollFlightInfo(CallContext context, FlightDescriptor descriptor) {
    return FlightErrors.translateFailure(() -> {
      Optional<QueryId> queryId =
          descriptor.isCommand()
              ? findStatement(descriptor)
                  .map(statement -> service.submitQuery(statement.createRequest()).queryId())
              : descriptor.getPath().stream().findFirst().map(QueryId::new);
      return queryId
          .map(executor::pollQuery)
          .map(query ->
              new PollInfo(
                  describeQuery(query, descriptor),
                  query.state().isTerminal()
                      ? null
                      : FlightDescriptor.path(query.queryId().value()),
                  null,
                  null))
          .orElseGet(() -> super.pollFlightInfo(context, descriptor));
    });
  }

  @Override
  public void cancelFlightInfo(
      CancelFlightInfoRequest request, CallContext context, StreamListener<CancelStatus> listener) {
    QueryInfo query =
        service.cancelQuery(
            new QueryId(
                new String(
                    Objects.requireNonNullElse(request.getInfo().getAppMetadata(), new byte[0]),
                    UTF_8)));
    listener.onNext(
        query.state() == QueryState.CANCELED
            ? CancelStatus.CANCELLED
            : CancelStatus.NOT_CANCELLABLE);
    listener.onCompleted();
  }

  @Override
  public void getStreamStatement(
      FlightSql.TicketStatementQuery ticket, CallContext context, ServerStreamListener listener) {
    executor.streamResult(new QueryId(ticket.getStatementHandle().toStringUtf8()), listener);
  }

  @Override
  public void createPreparedStatement(
      FlightSql.ActionCreatePreparedStatementRequest request,
      CallContext context,
      StreamListener<Result> listener) {
    StatementDescription description =
        service.describeStatement(new PreparedStatement(request.getQuery()).createRequest());
    var statement =
        new PreparedStatement(
            request.getQuery(),
            description.parameters().stream().map(Field::name).toList(),
            Map.of());
    listener.onNext(
        new Result(
            Any.pack(
                    FlightSql.ActionCreatePreparedStatementResult.newBuilder()
                        .setPreparedStatementHandle(statement.toHandle())
                        .setDatasetSchema(
                            serializeSchema(FlightSchemas.createSchema(description.resultFields())))
                        .setParameterSchema(
                            serializeSchema(
                                ParameterSchema.createSchema(
                                    description,
                                    context
                                        .getMiddleware(FlightConstants.HEADER_KEY)
                                        .headers()
                                        .get("user-agent"))))
                        .build())
                .toByteArray()));
    listener.onCompleted();
  }

  @Override
  public void closePreparedStatement(
      FlightSql.ActionClosePreparedStatementRequest request,
      CallContext context,
      StreamListener<Result> listener) {
    listener.onCompleted();
  }

  @Override
  public Runnable acceptPutPreparedStatementQuery(
      FlightSql.CommandPreparedStatementQuery command,
      CallContext context,
      FlightStream stream,
      StreamListener<PutResult> listener) {
    return respondToPut(
        listener,
        () ->
            FlightSql.DoPutPreparedStatementResult.newBuilder()
                .setPreparedStatementHandle(
                    PreparedStatement.fromHandle(command.getPreparedStatementHandle())
                        .bindParameters(stream)
                        .toHandle())
                .build());
  }

  @Override
  public Runnable acceptPutPreparedStatementUpdate(
      FlightSql.CommandPreparedStatementUpdate command,
      CallContext context,
      FlightStream stream,
      StreamListener<PutResult> listener) {
    return respondToPut(
        listener,
        () ->
            runUpdate(
                PreparedStatement.fromHandle(command.getPreparedStatementHandle())
                    .bindParameters(stream)));
  }

  @Override
  public Runnable acceptPutStatement(
      FlightSql.CommandStatementUpdate command,
      CallContext context,
      FlightStream stream,
      StreamListener<PutResult> listener) {
    return respondToPut(listener, () -> runUpdate(new PreparedStatement(command.getQuery())));
  }

  /** Returns the Flight SQL command, or empty if the command is plain text. */
  private static Optional<Any> parseCommand(FlightDescriptor descriptor) {
    if (!descriptor.isCommand()) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a command descriptor, but found the path " + descriptor.getPath());
    }
    String text = new String(descriptor.getCommand(), UTF_8);
    return text.startsWith(COMMAND_TYPE_PREFIX, COMMAND_TYPE_OFFSET)
        ? Optional.of(FlightSqlUtils.parseOrThrow(descriptor.getCommand()))
        : Optional.empty();
  }

  private static Optional<PreparedStatement> findStatement(FlightDescriptor descriptor) {
    Any command = parseCommand(descriptor).orElse(null);
    if (command == null) {
      // Plain Flight clients, such as pyarrow, send the SQL text as the command.
      return Optional.of(new PreparedStatement(new String(descriptor.getCommand(), UTF_8)));
    }
    if (command.is(FlightSql.CommandStatementQuery.class)) {
      return Optional.of(
          new PreparedStatement(
              FlightSqlUtils.unpackOrThrow(command, FlightSql.CommandStatementQuery.class)
                  .getQuery()));
    }
    if (command.is(FlightSql.CommandPreparedStatementQuery.class)) {
      return Optional.of(
          PreparedStatement.fromHandle(
              FlightSqlUtils.unpackOrThrow(command, FlightSql.CommandPreparedStatementQuery.class)
                  .getPreparedStatementHandle()));
    }
    return Optional.empty();
  }

  private Message runUpdate(PreparedStatement statement) {
    QueryResult result = executor.runQuery(statement.createRequest()).requireResult();
    boolean changesRows = result.write() != null || result.createdTable() != null;
    return FlightSql.DoPutUpdateResult.newBuilder()
        .setRecordCount(changesRows ? result.getStatementRowCount() : 0)
        .build();
  }

  /**
   * Waits for the result, except that a prepared query that is still running after a poll is
   * awaited in DoGet: the JDBC driver can cancel only that call.
   */
  private FlightInfo startQuery(QueryRequest request, FlightDescriptor descriptor) {
    QueryInfo query = executor.pollQuery(service.submitQuery(request).queryId());
    if (!query.state().isTerminal()
        && parseCommand(descriptor)
            .filter(command -> command.is(FlightSql.CommandPreparedStatementQuery.class))
            .isPresent()
        && !service.describeStatement(request).resultFields().isEmpty()) {
      return describeQuery(query, service.checkQuery(request), descriptor);
    }
    return describeQuery(executor.awaitQuery(query.queryId()), descriptor);
  }

  private FlightInfo describeQuery(QueryInfo query, FlightDescriptor descriptor) {
    QueryResult result = query.result();
    return describeQuery(query, result == null ? List.of() : result.fields(), descriptor);
  }

  /** The application metadata is the query id. Without {@code fields} there is no endpoint. */
  private FlightInfo describeQuery(
      QueryInfo query, List<Field> fields, FlightDescriptor descriptor) {
    QueryResult result = query.result();
    Schema schema = FlightSchemas.createSchema(fields);
    var ticket =
        FlightSql.TicketStatementQuery.newBuilder()
            .setStatementHandle(ByteString.copyFromUtf8(query.queryId().value()))
            .build();
    return FlightInfo.builder(
            schema,
            descriptor,
            fields.isEmpty() ? List.of() : determineEndpoints(ticket, descriptor, schema))
        .setRecords(result == null ? -1 : result.getStatementRowCount())
        .setOrdered(true)
        .setAppMetadata(query.queryId().value().getBytes(UTF_8))
        .build();
  }

  private Runnable respondToPut(StreamListener<PutResult> listener, Supplier<Message> action) {
    return () -> {
      byte[] response = FlightErrors.translateFailure(action).toByteArray();
      try (ArrowBuf buffer = allocator.buffer(response.length)) {
        buffer.writeBytes(response);
        listener.onNext(PutResult.metadata(buffer));
        listener.onCompleted();
      }
    };
  }

  private static ByteString serializeSchema(Schema schema) {
    return ByteString.copyFrom(schema.serializeAsMessage());
  }
}
