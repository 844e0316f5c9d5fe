package dev.waybill.storage.store;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_IMPLEMENTED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.waybill.common.error.WaybillException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Admits and repeats the requests for one bucket, beyond the few attempts of the SDK. */
final class S3Requests {
  enum Kind {
    /** Never waits for other requests, because the lease and the log are of this kind. */
    SINGLE,

    /**
     * One of many, such as a range or a page. It is paced, and repeated after any short failure.
     */
    BULK,

    /** Must not be sent twice. */
    UNREPEATABLE
  }

  private final S3Throttle throttle = new S3Throttle(System::nanoTime);
  private final Semaphore bulkConnections;

  /** {@code bulkConnections} leaves some connections of the client to the other kinds. */
  S3Requests(Semaphore bulkConnections) {
    this.bulkConnections = bulkConnections;
  }

  S3Throttle getThrottle() {
    return throttle;
  }

  /** Returns the result of {@code request}, or throws its last {@link SdkException}. */
  <T> T sendRequest(Kind kind, Supplier<T> request) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        T response = kind == Kind.BULK ? admitBulkRequest(request) : request.get();
        throttle.recordSuccess();
        return response;
      } catch (SdkException e) {
        boolean isThrottled = isThrottling(e);
        if (isThrottled) {
          throttle.recordThrottling();
        }
        boolean isRepeatable =
            kind == Kind.BULK
                ? isTransient(e) && throttle.allowsRetry(attemptCount)
                : kind == Kind.SINGLE
                    && isThrottled
                    && throttle.allowsRetryDuringBurst(attemptCount);
        if (!isRepeatable) {
          throw e;
        }
        throttle.awaitBackoff(attemptCount);
      }
    }
  }

  <T> T admitBulkRequest(Supplier<T> request) {
    throttle.awaitTurn();
    try {
      bulkConnections.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw WaybillException.from(e);
    }
    try {
      return request.get();
    } finally {
      bulkConnections.release();
    }
  }

  /**
   * A conflict is a concurrent conditional write of the same key. RequestTimeout has status 400.
   */
  static boolean isTransient(SdkException failure) {
    return !(failure instanceof S3Exception refusal)
        || (refusal.statusCode() >= HTTP_INTERNAL_ERROR
            && refusal.statusCode() != HTTP_NOT_IMPLEMENTED)
        || refusal.statusCode() == HTTP_CONFLICT
        || refusal.isThrottlingException()
        || "RequestTimeout".equals(refusal.awsErrorDetails().errorCode());
  }

  private static boolean isThrottling(SdkException failure) {
    return failure instanceof S3Exception refusal
        && (refusal.statusCode() == HTTP_UNAVAILABLE || refusal.isThrottlingException());
  }
}
