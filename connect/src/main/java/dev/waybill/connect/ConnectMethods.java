package dev.waybill.connect;

import com.google.common.base.Suppliers;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.ThreadPools;
import dev.waybill.connect.session.Messages;
import dev.waybill.server.Authenticator;
import dev.waybill.server.ClientGateway;
import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerBuilder;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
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
import org.jspecify.annotations.Nullable;

/** Adds the Spark Connect service to a gRPC server. Its classes are loaded by the first call. */
public final class ConnectMethods {
  private static final String SERVICE_NAME = "spark.connect.SparkConnectService";
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private final ConnectService service;
  private final ServerServiceDefinition.Builder methods =
      ServerServiceDefinition.builder(SERVICE_NAME);

  private ConnectMethods(ClientGateway gateway) {
    service = new ConnectService(gateway);
    addUnary(
        "AnalyzePlan",
        AnalyzePlanRequest.parser(),
        AnalyzePlanResponse.getDefaultInstance(),
        service::analyzePlan);
    addUnary(
        "Config",
        ConfigRequest.parser(),
        ConfigResponse.getDefaultInstance(),
        service::configureSession);
    addUnary(
        "ArtifactStatus",
        ArtifactStatusesRequest.parser(),
        ArtifactStatusesResponse.getDefaultInstance(),
        service::findArtifacts);
    addUnary(
        "Interrupt",
        InterruptRequest.parser(),
        InterruptResponse.getDefaultInstance(),
        service::interruptOperations);
    addUnary(
        "ReleaseExecute",
        ReleaseExecuteRequest.parser(),
        ReleaseExecuteResponse.getDefaultInstance(),
        service::releaseOperation);
    addUnary(
        "ReleaseSession",
        ReleaseSessionRequest.parser(),
        ReleaseSessionResponse.getDefaultInstance(),
        service::releaseSession);
    addStreaming("ExecutePlan", ExecutePlanRequest.parser(), service::executePlan);
    addStreaming("ReattachExecute", ReattachExecuteRequest.parser(), service::reattachOperation);
    addMethod(
        "AddArtifacts",
        MethodDescriptor.MethodType.CLIENT_STREAMING,
        AddArtifactsResponse.getDefaultInstance(),
        (Caller caller) ->
            ServerCalls.<byte[], AddArtifactsResponse>asyncClientStreamingCall(
                observer -> service.receiveArtifacts(caller, observer)));
  }

  public static void register(ServerBuilder<?> server, ClientGateway gateway) {
    Supplier<ServerServiceDefinition> definition =
        Suppliers.memoize(() -> new ConnectMethods(gateway).methods.build());
    Executor pool =
        Executors.newCachedThreadPool(
            Thread.ofPlatform()
                .name("spark-connect-", 0)
                .daemon()
                .stackSize(ThreadPools.PLAN_STACK_BYTES)
                .factory());
    server.fallbackHandlerRegistry(
        new HandlerRegistry() {
          @Override
          public @Nullable ServerMethodDefinition<?, ?> lookupMethod(
              String name, @Nullable String authority) {
            return name.startsWith(SERVICE_NAME) ? definition.get().getMethod(name) : null;
          }
        });
    server.callExecutor(
        new ServerCallExecutorSupplier() {
          @Override
          public <Q, R> @Nullable Executor getExecutor(ServerCall<Q, R> call, Metadata headers) {
            return SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName()) ? pool : null;
          }
        });
  }

  private interface StreamingHandler<Q> {
    void handleCall(
        Caller caller, Q request, ServerCallStreamObserver<ExecutePlanResponse> observer);
  }

  private <Q, R extends Message> void addUnary(
      String name, Parser<Q> parser, R responsePrototype, BiFunction<Caller, Q, R> handler) {
    this.<R>addMethod(
        name,
        MethodDescriptor.MethodType.UNARY,
        responsePrototype,
        caller ->
            ServerCalls.asyncUnaryCall((content, observer) ->
                ConnectErrors.reportFailure(
                    observer,
                    () -> {
                      observer.onNext(
                          handler.apply(caller, Messages.parseMessage(parser, content)));
                      observer.onCompleted();
                    })));
  }

  private <Q> void addStreaming(String name, Parser<Q> parser, StreamingHandler<Q> handler) {
    this.<ExecutePlanResponse>addMethod(
        name,
        MethodDescriptor.MethodType.SERVER_STREAMING,
        ExecutePlanResponse.getDefaultInstance(),
        caller ->
            ServerCalls.asyncServerStreamingCall((content, observer) ->
                ConnectErrors.reportFailure(
                    observer,
                    () ->
                        handler.handleCall(
                            caller,
                            Messages.parseMessage(parser, content),
                            (ServerCallStreamObserver<ExecutePlanResponse>) observer))));
  }

  /** The caller is authenticated before its request is read. */
  private <R extends Message> void addMethod(
      String name,
      MethodDescriptor.MethodType type,
      R responsePrototype,
      Function<Caller, ServerCallHandler<byte[], R>> handlerOfCaller) {
    methods.addMethod(
        MethodDescriptor.newBuilder(
                new RequestMarshaller(), ProtoUtils.marshaller(responsePrototype))
            .setFullMethodName(SERVICE_NAME + "/" + name)
            .setType(type)
            .build(),
        (call, headers) -> {
          Caller caller;
          try {
            caller =
                service.authenticateCaller(
                    Authenticator.parseBearerToken(headers.get(AUTHORIZATION)).orElse(""));
          } catch (WaybillException e) {
            StatusRuntimeException error = ConnectErrors.translateFailure(e);
            call.close(error.getStatus(), Objects.requireNonNull(error.getTrailers()));
            return new ServerCall.Listener<>() {};
          }
          return handlerOfCaller.apply(caller).startCall(call, headers);
        });
  }

  /**
   * Leaves parsing to the handler, which can report a malformed or too deep request to the client.
   */
  private static final class RequestMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] content) {
      return new ByteArrayInputStream(content);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        return stream.readAllBytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
