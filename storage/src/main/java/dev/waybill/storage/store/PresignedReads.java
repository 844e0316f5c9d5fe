package dev.waybill.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.TaskState;
import dev.waybill.common.thread.TaskTimer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/**
 * Reads the ranges of an object with one presigned URL, on the connections of the S3 client.
 *
 * <p>The client spends most of the CPU time of a ranged read on resolving its endpoint and signing
 * it (journal/s3-reads.md). This class repeats only throttled requests. The client repeats those
 * that fail otherwise, and reports their errors. Thread-safe.
 */
final class PresignedReads {
  private static final Duration SIGNATURE_DURATION = Duration.ofMinutes(15);
  private static final long REUSE_NANOS = Duration.ofMinutes(4).toNanos();
  private static final int MAX_CACHED_REQUEST_COUNT = 1024;

  private enum Outcome {
    READ,
    THROTTLED,
    FAILED
  }

  private record ObjectName(String bucket, String key) {}

  /** {@code request} is null if S3 refused it, as a bucket policy can require. */
  private record SignedRequest(@Nullable SdkHttpRequest request, long signingNanos) {}

  private final SdkHttpClient httpClient;
  private final Region defaultRegion;
  private final Function<Region, S3Presigner> presignerFactory;
  private final Duration attemptTimeout;
  private final Map<Region, S3Presigner> presigners = new ConcurrentHashMap<>();
  private final Map<String, Region> regionsByBucket = new ConcurrentHashMap<>();
  private final Cache<ObjectName, SignedRequest> requests =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_REQUEST_COUNT).build();

  PresignedReads(
      SdkHttpClient httpClient,
      Region defaultRegion,
      Function<Region, S3Presigner> presignerFactory,
      Duration attemptTimeout) {
    this.httpClient = httpClient;
    this.defaultRegion = defaultRegion;
    this.presignerFactory = presignerFactory;
    this.attemptTimeout = attemptTimeout;
  }

  void preloadSigner(String bucket) {
    var _ = getSignedRequest(new ObjectName(bucket, "_preload"));
  }

  /** Returns a URL at which anyone can read the object during {@code validity}. */
  URI createUrl(String bucket, String key, Duration validity) {
    try {
      return signRequest(new ObjectName(bucket, key), validity).getUri();
    } catch (SdkException e) {
      throw new WaybillException(
          ErrorCode.IO_ERROR,
          "Cannot sign a URL of s3://%s/%s: %s".formatted(bucket, key, e.getMessage()),
          e);
    }
  }

  /** Returns whether the bytes of {@code read} are now in its target. */
  boolean tryReadRange(RangeRead read, S3Requests bucketRequests) {
    S3Throttle throttle = bucketRequests.getThrottle();
    int attemptCount = 0;
    try (var _ = TaskTimer.enterState(TaskState.STORE)) {
      while (true) {
        Outcome outcome = bucketRequests.admitBulkRequest(() -> sendRequest(read));
        if (outcome == Outcome.READ) {
          throttle.recordSuccess();
        }
        if (outcome != Outcome.THROTTLED) {
          return outcome == Outcome.READ;
        }
        throttle.recordThrottling();
        if (++attemptCount >= S3Clients.MAX_ATTEMPT_COUNT && !throttle.allowsRetry(attemptCount)) {
          break;
        }
        throttle.awaitBackoff(attemptCount);
      }
    }
    throw new WaybillException(
        ErrorCode.STORE_UNAVAILABLE,
        "Cannot read s3://%s/%s: %d requests were answered with status 503 (Slow Down)"
            .formatted(read.bucket(), read.key(), attemptCount));
  }

  private Outcome sendRequest(RangeRead read) {
    var name = new ObjectName(read.bucket(), read.key());
    SdkHttpRequest signed = getSignedRequest(name);
    if (signed == null) {
      return Outcome.FAILED;
    }
    SdkHttpRequest.Builder request = signed.toBuilder().putHeader("Range", read.getRangeHeader());
    read.findQuotedTag().ifPresent(tag -> request.putHeader("If-Match", tag));
    ExecutableHttpRequest call =
        httpClient.prepareRequest(HttpExecuteRequest.builder().request(request.build()).build());
    long deadlineNanos = System.nanoTime() + attemptTimeout.toNanos();
    try {
      HttpExecuteResponse response = call.call();
      if (response.httpResponse().statusCode() == HttpURLConnection.HTTP_UNAVAILABLE) {
        call.abort();
        return Outcome.THROTTLED;
      }
      if (response.httpResponse().statusCode() != HttpURLConnection.HTTP_PARTIAL) {
        recordRefusal(name, response.httpResponse());
      } else if (tryReadBody(
          response.responseBody().orElseThrow(IOException::new), read, deadlineNanos)) {
        return Outcome.READ;
      }
    } catch (IOException | SdkException _) {
      // The client repeats the request.
    }
    call.abort();
    return Outcome.FAILED;
  }

  private @Nullable SdkHttpRequest getSignedRequest(ObjectName name) {
    SignedRequest cached = requests.getIfPresent(name);
    if (cached != null && System.nanoTime() - cached.signingNanos() < REUSE_NANOS) {
      return cached.request();
    }
    try {
      SdkHttpRequest request = signRequest(name, SIGNATURE_DURATION);
      requests.put(name, new SignedRequest(request, System.nanoTime()));
      return request;
    } catch (SdkException _) {
      return null;
    }
  }

  private SdkHttpRequest signRequest(ObjectName name, Duration validity) {
    return getPresigner(name.bucket())
        .presignGetObject(presign ->
            presign
                .signatureDuration(validity)
                .getObjectRequest(get -> get.bucket(name.bucket()).key(name.key())))
        .httpRequest();
  }

  private void recordRefusal(ObjectName name, SdkHttpResponse response) {
    response
        .firstMatchingHeader("x-amz-bucket-region")
        .ifPresent(region -> regionsByBucket.put(name.bucket(), Region.of(region)));
    if (response.statusCode() <= HttpURLConnection.HTTP_FORBIDDEN) {
      requests.put(name, new SignedRequest(null, System.nanoTime()));
    }
  }

  /** Returns the presigner for the region of {@code bucket}, as far as a read has found it. */
  S3Presigner getPresigner(String bucket) {
    return presigners.computeIfAbsent(
        regionsByBucket.getOrDefault(bucket, defaultRegion), presignerFactory);
  }

  private static boolean tryReadBody(AbortableInputStream body, RangeRead read, long deadlineNanos)
      throws IOException {
    for (int readBytes = 0; readBytes < read.length(); ) {
      int count =
          body.read(read.target(), read.targetOffset() + readBytes, read.length() - readBytes);
      if (count < 0 || System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      readBytes += count;
    }
    if (body.read() >= 0) {
      return false;
    }
    body.close();
    return true;
  }
}
