package dev.waybill.storage.store;

import dev.waybill.common.thread.BlockingListener;
import dev.waybill.common.thread.TaskState;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.hc.client5.http.classic.methods.HttpPut;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import software.amazon.awssdk.awscore.presigner.PresignedRequest;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/**
 * Writes objects that have their own checksums with presigned URLs. Thread-safe.
 *
 * <p>The S3 client hashes a body, copies it twice and sends it in pieces of 8 KB, which takes
 * several times the CPU time (journal/loss-cost.md). This class repeats nothing. After any failure,
 * such as the refusal by a bucket policy, the client sends the bucket's writes for a while, and
 * reports their errors.
 */
final class PresignedWrites {
  private static final Duration SIGNATURE_DURATION = Duration.ofMinutes(15);
  private static final long SUSPENSION_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int MAX_CONNECTION_COUNT = 16;

  private final Function<String, S3Presigner> presignerByBucket;
  private final Duration attemptTimeout;
  private final Map<String, Long> failureNanosByBucket = new ConcurrentHashMap<>();

  /** Only the S3 client uses a proxy. */
  private final boolean hasProxy = ProxyConfiguration.builder().build().host() != null;

  private final CloseableHttpClient httpClient =
      HttpClients.createMinimal(
          PoolingHttpClientConnectionManagerBuilder.create()
              .useSystemProperties()
              .setMaxConnPerRoute(MAX_CONNECTION_COUNT)
              .setDefaultConnectionConfig(
                  ConnectionConfig.custom()
                      .setConnectTimeout(Timeout.of(S3Clients.CONNECTION_TIMEOUT))
                      .setSocketTimeout(Timeout.of(S3Clients.SOCKET_TIMEOUT))
                      .setValidateAfterInactivity(TimeValue.ofSeconds(1))
                      .build())
              .build());

  PresignedWrites(Function<String, S3Presigner> presignerByBucket, Duration attemptTimeout) {
    this.presignerByBucket = presignerByBucket;
    this.attemptTimeout = attemptTimeout;
  }

  /** Returns the quoted tag of the object, or empty if the client must send the request. */
  Optional<String> tryPutObject(PutObjectRequest request, byte[] content, int length) {
    return trySendRequest(
        request.bucket(),
        presigner ->
            presigner.presignPutObject(
                presign -> presign.signatureDuration(SIGNATURE_DURATION).putObjectRequest(request)),
        content,
        length);
  }

  /** Returns the quoted tag of the part, or empty if the client must send the request. */
  Optional<String> tryUploadPart(UploadPartRequest request, byte[] content, int length) {
    return trySendRequest(
        request.bucket(),
        presigner ->
            presigner.presignUploadPart(presign ->
                presign.signatureDuration(SIGNATURE_DURATION).uploadPartRequest(request)),
        content,
        length);
  }

  private Optional<String> trySendRequest(
      String bucket, Function<S3Presigner, PresignedRequest> signer, byte[] content, int length) {
    Long failureNanos = failureNanosByBucket.get(bucket);
    if (hasProxy || (failureNanos != null && System.nanoTime() - failureNanos < SUSPENSION_NANOS)) {
      return Optional.empty();
    }
    Optional<String> tag;
    try (var _ = BlockingListener.startCurrentWait(TaskState.STORE)) {
      var request =
          new HttpPut(signer.apply(presignerByBucket.apply(bucket)).httpRequest().getUri());
      request.setEntity(
          new ByteArrayEntity(content, 0, length, ContentType.APPLICATION_OCTET_STREAM));
      tag = sendRequest(request);
    } catch (IOException | SdkException | IllegalStateException _) {
      tag = Optional.empty();
    }
    if (tag.isEmpty()) {
      failureNanosByBucket.put(bucket, System.nanoTime());
    }
    return tag;
  }

  /** A socket's timeout does not apply to a write, so a timer cancels the request. */
  private Optional<String> sendRequest(HttpPut request) throws IOException {
    var completion = new CompletableFuture<Boolean>();
    var _ =
        completion
            .orTimeout(attemptTimeout.toNanos(), TimeUnit.NANOSECONDS)
            .exceptionally(_ -> request.cancel());
    try {
      return httpClient.execute(
          request,
          response ->
              Optional.ofNullable(response.getFirstHeader("ETag"))
                  .filter(_ -> response.getCode() == HttpURLConnection.HTTP_OK)
                  .map(Header::getValue));
    } finally {
      completion.complete(true);
    }
  }
}
