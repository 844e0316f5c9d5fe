package dev.waybill.connect;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.connect.command.PlanAnalyzer;
import dev.waybill.connect.command.PlanExecutor;
import dev.waybill.connect.result.ResponseStream;
import dev.waybill.connect.session.CachedTables;
import dev.waybill.connect.session.Messages;
import dev.waybill.connect.session.Session;
import dev.waybill.connect.session.SessionConfig;
import dev.waybill.connect.session.SessionStore;
import dev.waybill.connect.session.StatementRunner;
import dev.waybill.coordinator.StatementService;
import dev.waybill.server.ClientGateway;
import io.grpc.Context;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.InstantSource;
import java.util.List;
import java.util.UUID;
import org.apache.spark.connect.proto.AddArtifactsResponse;
import org.apache.spark.connect.proto.AnalyzePlanRequest;
import org.apache.spark.connect.proto.AnalyzePlanResponse;
import org.apache.spark.connect.proto.ArtifactStatusesRequest;
import org.apache.spark.connect.proto.ArtifactStatusesResponse;
import org.apache.spark.connect.proto.ConfigRequest;
import org.apache.spark.connect.proto.ConfigResponse;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.apache.spark.connect.proto.InterruptRequest;
import org.apache.spark.connect.proto.InterruptResponse;
import org.apache.spark.connect.proto.ReattachExecuteRequest;
import org.apache.spark.connect.proto.ReleaseExecuteRequest;
import org.apache.spark.connect.proto.ReleaseExecuteResponse;
import org.apache.spark.connect.proto.ReleaseSessionRequest;
import org.apache.spark.connect.proto.ReleaseSessionResponse;

/** The methods of the Spark Connect service. They block, and throw {@link WaybillException}. */
final class ConnectService {
  private final ClientGateway gateway;
  private final SessionStore sessions;
  private final RunningOperations operations = new RunningOperations();

  ConnectService(ClientGateway gateway) {
    this.gateway = gateway;
    sessions = new SessionStore(gateway.getStore(), InstantSource.system());
  }

  Caller authenticateCaller(String credential) {
    StatementService service = gateway.openService(credential);
    return new Caller(service.getPrincipal(), service);
  }

  /** An operation outlives its call if the client can reattach to it. */
  void executePlan(
      Caller caller,
      ExecutePlanRequest request,
      ServerCallStreamObserver<ExecutePlanResponse> observer) {
    Session session =
        sessions.openSession(
            caller.principal(),
            request.getSessionId(),
            request.getClientObservedServerSideSessionId());
    StatementRunner runner =
        createRunner(
            caller,
            session,
            request.hasOperationId() ? request.getOperationId() : UUID.randomUUID().toString());
    if (request.getRequestOptionsList().stream()
        .noneMatch(option -> option.getReattachOptions().getReattachable())) {
      Context.current().addListener(_ -> runner.cancel(), Runnable::run);
    }
    var responses = new ResponseStream(gateway, runner, request.getSessionId(), observer);
    operations.runOperation(
        new RunningOperations.Operation(
            caller.principal(), request.getSessionId(), request.getTagsList(), runner),
        () ->
            new PlanExecutor(runner, responses, gateway.getAllocator())
                .executePlan(Messages.decompressPlan(request.getPlan())));
    responses.completeOperation();
  }

  /** A client that has no response yet is told to repeat its request, which is idempotent. */
  void reattachOperation(
      Caller caller,
      ReattachExecuteRequest request,
      ServerCallStreamObserver<ExecutePlanResponse> observer) {
    if (!request.hasLastResponseId()) {
      throw new WaybillException(
          ErrorCode.QUERY_NOT_FOUND,
          "[INVALID_HANDLE.OPERATION_NOT_FOUND] Repeat the operation " + request.getOperationId());
    }
    Session session =
        sessions.openSession(
            caller.principal(),
            request.getSessionId(),
            request.getClientObservedServerSideSessionId());
    StatementRunner runner = createRunner(caller, session, request.getOperationId());
    var responses = new ResponseStream(gateway, runner, request.getSessionId(), observer);
    operations.runOperation(
        new RunningOperations.Operation(
            caller.principal(), request.getSessionId(), List.of(), runner),
        () -> responses.resumeResponses(request.getLastResponseId()));
    responses.completeOperation();
  }

  AnalyzePlanResponse analyzePlan(Caller caller, AnalyzePlanRequest request) {
    Session session =
        sessions.openSession(
            caller.principal(),
            request.getSessionId(),
            request.getClientObservedServerSideSessionId());
    StatementRunner runner = createRunner(caller, session, UUID.randomUUID().toString());
    Context.current().addListener(_ -> runner.cancel(), Runnable::run);
    return new PlanAnalyzer(runner)
        .analyzePlan(request)
        .setSessionId(request.getSessionId())
        .setServerSideSessionId(session.getRecord().getServerSessionId())
        .build();
  }

  ConfigResponse configureSession(Caller caller, ConfigRequest request) {
    sessions.startSweep();
    Session session =
        sessions.openSession(
            caller.principal(),
            request.getSessionId(),
            request.getClientObservedServerSideSessionId());
    return SessionConfig.applyOperation(session, request.getOperation())
        .setSessionId(request.getSessionId())
        .setServerSideSessionId(session.getRecord().getServerSessionId())
        .build();
  }

  StreamObserver<byte[]> receiveArtifacts(
      Caller caller, StreamObserver<AddArtifactsResponse> observer) {
    return new ArtifactReceiver(
        request ->
            sessions.openSession(
                caller.principal(),
                request.getSessionId(),
                request.getClientObservedServerSideSessionId()),
        observer);
  }

  ArtifactStatusesResponse findArtifacts(Caller caller, ArtifactStatusesRequest request) {
    Session session =
        sessions.openSession(
            caller.principal(),
            request.getSessionId(),
            request.getClientObservedServerSideSessionId());
    var response =
        ArtifactStatusesResponse.newBuilder()
            .setSessionId(request.getSessionId())
            .setServerSideSessionId(session.getRecord().getServerSessionId());
    for (String name : request.getNamesList()) {
      boolean exists =
          name.startsWith(ArtifactReceiver.CACHE_PREFIX)
              && session.hasObject(name.substring(ArtifactReceiver.CACHE_PREFIX.length()));
      response.putStatuses(
          name, ArtifactStatusesResponse.ArtifactStatus.newBuilder().setExists(exists).build());
    }
    return response.build();
  }

  InterruptResponse interruptOperations(Caller caller, InterruptRequest request) {
    List<String> operationIds =
        operations.cancelOperations(
            caller.principal(),
            request.getSessionId(),
            operation ->
                switch (request.getInterruptType()) {
                  case INTERRUPT_TYPE_ALL -> true;
                  case INTERRUPT_TYPE_TAG -> operation.tags().contains(request.getOperationTag());
                  case INTERRUPT_TYPE_OPERATION_ID ->
                      operation.runner().getOperationId().equals(request.getOperationId());
                  case INTERRUPT_TYPE_UNSPECIFIED, UNRECOGNIZED -> false;
                });
    Session session =
        sessions.openSession(
            caller.principal(),
            request.getSessionId(),
            request.getClientObservedServerSideSessionId());
    return InterruptResponse.newBuilder()
        .setSessionId(request.getSessionId())
        .setServerSideSessionId(session.getRecord().getServerSessionId())
        .addAllInterruptedIds(operationIds)
        .build();
  }

  /** No response is buffered, so only the release of a whole operation has an effect. */
  ReleaseExecuteResponse releaseOperation(Caller caller, ReleaseExecuteRequest request) {
    if (request.hasReleaseAll()) {
      var _ =
          operations.cancelOperations(
              caller.principal(),
              request.getSessionId(),
              operation -> operation.runner().getOperationId().equals(request.getOperationId()));
    }
    return ReleaseExecuteResponse.newBuilder()
        .setSessionId(request.getSessionId())
        .setOperationId(request.getOperationId())
        .build();
  }

  ReleaseSessionResponse releaseSession(Caller caller, ReleaseSessionRequest request) {
    var _ = operations.cancelOperations(caller.principal(), request.getSessionId(), _ -> true);
    new CachedTables(
            createRunner(
                caller,
                sessions.openSession(caller.principal(), request.getSessionId(), ""),
                "release"))
        .dropAllTables();
    sessions.deleteSession(caller.principal(), request.getSessionId());
    return ReleaseSessionResponse.newBuilder().setSessionId(request.getSessionId()).build();
  }

  private StatementRunner createRunner(Caller caller, Session session, String operationId) {
    return new StatementRunner(
        caller.service(), gateway.getStore(), caller.principal(), session, operationId);
  }
}
