package dev.waybill.storage.iceberg;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.CloseableHttpResponse;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.HttpEntityWrapper;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.io.CloseMode;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTClient;

/**
 * Sends each request that changes a catalog once, so that a rejection proves that it was not
 * applied. The Iceberg library repeats a request after some responses and returns only the last
 * one. It has no setting that disables this, so this class wraps its private HTTP client.
 */
final class CatalogHttpClient extends CloseableHttpClient {
  /** Replaces the body of the changing requests that are sent in its scope. */
  static final ScopedValue<String> REQUEST_BODY = ScopedValue.newInstance();

  /** If bound, the snapshots are removed from the table metadata of responses. */
  static final ScopedValue<Boolean> OMITS_SNAPSHOTS = ScopedValue.newInstance();

  private final CloseableHttpClient delegate;

  private final Optional<RequestSigner> signer;

  private CatalogHttpClient(CloseableHttpClient delegate, Optional<RequestSigner> signer) {
    this.signer = signer;
    this.delegate = delegate;
  }

  /** Returns {@code client}, which must be an {@link HTTPClient}, after wrapping its transport. */
  static RESTClient wrapTransport(RESTClient client, Optional<RequestSigner> signer) {
    try {
      var field = HTTPClient.class.getDeclaredField("httpClient");
      field.setAccessible(true);
      field.set(client, new CatalogHttpClient((CloseableHttpClient) field.get(client), signer));
      return client;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Iceberg's HTTPClient has no field httpClient", e);
    }
  }

  @Override
  protected CloseableHttpResponse doExecute(
      HttpHost target, ClassicHttpRequest request, HttpContext context) throws IOException {
    // A token request has a form as its body, and may be repeated.
    boolean isChange =
        request.getEntity() != null
            && request.getFirstHeader("Content-Type").getValue().contains("json");
    if (isChange && REQUEST_BODY.isBound()) {
      request.setEntity(new StringEntity(REQUEST_BODY.get(), ContentType.APPLICATION_JSON));
    }
    if (signer.isPresent()) {
      signer.get().signRequest(request);
    }
    if (isChange) {
      request.setEntity(
          new HttpEntityWrapper(request.getEntity()) {
            @Override
            public boolean isRepeatable() {
              return false;
            }
          });
    }
    ClassicHttpResponse response =
        sendInterruptibly(() -> delegate.executeOpen(target, request, context));
    if (OMITS_SNAPSHOTS.isBound() && response.getCode() == HttpStatus.SC_OK) {
      try (HttpEntity body = response.getEntity()) {
        response.setEntity(
            new ByteArrayEntity(
                SnapshotMemberFilter.removeSnapshots(body.getContent()),
                ContentType.APPLICATION_JSON));
      }
      // The library caches a table that has an ETag.
      response.removeHeaders(HttpHeaders.ETAG);
    }
    return CloseableHttpResponse.adapt(response);
  }

  /**
   * An interrupt ends the socket I/O of a virtual thread only. Without this, a coordinator could
   * not stop before the catalog answers.
   */
  private static ClassicHttpResponse sendInterruptibly(Callable<ClassicHttpResponse> request)
      throws IOException {
    var response = new FutureTask<>(request);
    try {
      if (!Thread.currentThread().isInterrupted()) {
        Thread.ofVirtual().name("catalog-request").start(response);
      }
      return response.get();
    } catch (InterruptedException _) {
      response.cancel(true);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for the catalog");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(e);
    }
  }

  @Override
  public void close(CloseMode mode) {
    delegate.close(mode);
  }

  @Override
  public void close() throws IOException {
    delegate.close();
  }
}
