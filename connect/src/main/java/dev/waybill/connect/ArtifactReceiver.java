package dev.waybill.connect;

import com.google.protobuf.ByteString;
import dev.waybill.connect.session.Messages;
import dev.waybill.connect.session.Session;
import dev.waybill.connect.type.Refusals;
import dev.waybill.sql.frontend.parser.SqlLimits;
import io.grpc.stub.StreamObserver;
import java.util.function.Function;
import org.apache.spark.connect.proto.AddArtifactsRequest;
import org.apache.spark.connect.proto.AddArtifactsResponse;
import org.jspecify.annotations.Nullable;

/** Stores the artifacts of a client: the chunks of large local DataFrames, and Python modules. */
final class ArtifactReceiver implements StreamObserver<byte[]> {
  static final String CACHE_PREFIX = "cache/";

  private static final String PYTHON_PREFIX = "pyfiles/";
  private static final int MAX_ARTIFACT_BYTES = 16 << 20;

  private final Function<AddArtifactsRequest, Session> sessionOpener;
  private final StreamObserver<AddArtifactsResponse> observer;
  private final AddArtifactsResponse.Builder response = AddArtifactsResponse.newBuilder();
  private final ByteString.Output content = ByteString.newOutput();
  private @Nullable Session session;
  private String name = "";
  private long remainingChunkCount;
  private boolean hasFailed;

  ArtifactReceiver(
      Function<AddArtifactsRequest, Session> sessionOpener,
      StreamObserver<AddArtifactsResponse> observer) {
    this.sessionOpener = sessionOpener;
    this.observer = observer;
  }

  @Override
  public void onNext(byte[] request) {
    hasFailed =
        hasFailed
            || !ConnectErrors.reportFailure(
                observer,
                () -> receiveRequest(Messages.parseMessage(AddArtifactsRequest.parser(), request)));
  }

  @Override
  public void onError(Throwable failure) {}

  @Override
  public void onCompleted() {
    if (!hasFailed) {
      observer.onNext(response.build());
      observer.onCompleted();
    }
  }

  private void receiveRequest(AddArtifactsRequest request) {
    if (session == null) {
      session = sessionOpener.apply(request);
      response
          .setSessionId(request.getSessionId())
          .setServerSideSessionId(session.getRecord().getServerSessionId());
    }
    for (AddArtifactsRequest.SingleChunkArtifact artifact : request.getBatch().getArtifactsList()) {
      startArtifact(artifact.getName(), 1);
      receiveChunk(session, artifact.getData());
    }
    if (request.hasBeginChunk()) {
      startArtifact(request.getBeginChunk().getName(), request.getBeginChunk().getNumChunks());
      receiveChunk(session, request.getBeginChunk().getInitialChunk());
    } else if (request.hasChunk()) {
      receiveChunk(session, request.getChunk());
    }
  }

  private void startArtifact(String artifactName, long chunkCount) {
    if (!artifactName.startsWith(CACHE_PREFIX) && !artifactName.startsWith(PYTHON_PREFIX)) {
      throw Refusals.createUnsupported("Adding the artifact " + artifactName);
    }
    name = artifactName;
    remainingChunkCount = chunkCount;
    content.reset();
  }

  /** The name of a DataFrame's chunk is the digest of its content, which replaces its checksum. */
  private void receiveChunk(Session target, AddArtifactsRequest.ArtifactChunk chunk) {
    SqlLimits.checkLimit(
        "size of the artifact " + name,
        (long) content.size() + chunk.getData().size(),
        MAX_ARTIFACT_BYTES);
    content.write(chunk.getData().toByteArray(), 0, chunk.getData().size());
    if (--remainingChunkCount == 0) {
      String objectId = target.putObject(content.toByteString().toByteArray());
      boolean isModule = name.startsWith(PYTHON_PREFIX);
      if (isModule) {
        target.updateRecord(record -> record.putPythonFileIds(name, objectId));
      }
      response
          .addArtifactsBuilder()
          .setName(name)
          .setIsCrcSuccessful(isModule || name.equals(CACHE_PREFIX + objectId));
    }
  }
}
