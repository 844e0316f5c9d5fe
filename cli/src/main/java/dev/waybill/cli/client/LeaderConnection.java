package dev.waybill.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonParseException;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.server.TlsFiles;
import dev.waybill.server.api.ApiJson;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Sends idempotent HTTP requests to whichever coordinator is the leader. Thread-safe. */
public final class LeaderConnection {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration RETRY_NOTICE_DELAY = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration PLANNING_TIMEOUT = Duration.ofHours(1);
  private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Request HEALTH_CHECK =
      new Request("GET", "/health", null, Duration.ofSeconds(6));
  private static final Set<ErrorCode> TRANSIENT_ERRORS =
      EnumSet.of(
          ErrorCode.NOT_LEADER,
          ErrorCode.COORDINATOR_UNAVAILABLE,
          ErrorCode.STORE_UNAVAILABLE,
          ErrorCode.QUEUE_FULL);

  private final CopyOnWriteArrayList<URI> urls;
  private final Supplier<List<URI>> urlFinder;
  private final String secret;
  private final @Nullable SSLSocketFactory socketFactory;
  private final Duration retryTimeout;
  private final AtomicInteger leaderIndex = new AtomicInteger();
  private final AtomicBoolean hasLoggedRetry = new AtomicBoolean();

  /** Consumes a response body. It runs again from the start if the request is retried. */
  interface BodyReader<T> {
    T readBody(InputStream body) throws IOException;
  }

  private interface Exchange<T> {
    T sendTo(URI url) throws IOException;
  }

  /** A request. A coordinator that sends nothing for {@code readTimeout} counts as unavailable. */
  record Request(String method, String path, @Nullable Object body, Duration readTimeout) {}

  /**
   * Creates a connection.
   *
   * @param trustFile PEM certificates to trust instead of the system's
   * @param retryTimeout how long a request is retried while no leader answers
   */
  public LeaderConnection(
      List<URI> urls, String secret, @Nullable Path trustFile, Duration retryTimeout) {
    this(
        urls,
        List::of,
        secret,
        retryTimeout,
        trustFile == null ? null : TlsFiles.createClientContext(trustFile).getSocketFactory());
  }

  private LeaderConnection(
      List<URI> urls,
      Supplier<List<URI>> urlFinder,
      String secret,
      Duration retryTimeout,
      @Nullable SSLSocketFactory socketFactory) {
    this.urls = new CopyOnWriteArrayList<>(urls);
    this.urlFinder = urlFinder;
    this.secret = secret;
    this.retryTimeout = retryTimeout;
    this.socketFactory = socketFactory;
  }

  /** Returns a connection to {@code url} that shares the TLS context of this one. */
  public LeaderConnection withTarget(URI url, String credential) {
    return new LeaderConnection(List.of(url), List::of, credential, retryTimeout, socketFactory);
  }

  /**
   * Returns a connection that adds the URLs of {@code finder} whenever no known one has answered.
   */
  public LeaderConnection withUrlFinder(Supplier<List<URI>> finder) {
    return new LeaderConnection(urls, finder, secret, retryTimeout, socketFactory);
  }

  <T> T sendRequest(Request request, BodyReader<T> reader) {
    return sendToLeader(url -> sendOnce(url, request, reader));
  }

  /** Like {@link #sendRequest}, but {@code reader} takes ownership of the body. */
  <T> T openResponse(Request request, BodyReader<T> reader) {
    return sendToLeader(url -> reader.readBody(openBody(url, request)));
  }

  /**
   * Posts a request that lists tables, which can take minutes. It waits for as long as the
   * coordinator answers health checks.
   */
  <T> T sendPlanningRequest(String path, Object requestBody, Class<T> responseClass) {
    var request = new Request("POST", path, requestBody, PLANNING_TIMEOUT);
    return sendToLeader(
        url -> sendWithHealthChecks(url, request, body -> parseJson(body, responseClass)));
  }

  private <T> T sendWithHealthChecks(URI url, Request request, BodyReader<T> reader)
      throws IOException {
    var response = new FutureTask<>(() -> sendOnce(url, request, reader));
    Thread.ofPlatform().name("planning-request").daemon().start(response);
    while (true) {
      try {
        return response.get(HEALTH_CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        sendOnce(url, HEALTH_CHECK, InputStream::readAllBytes);
      } catch (ExecutionException e) {
        if (e.getCause() instanceof IOException failure) {
          throw failure;
        }
        throw WaybillException.from(e);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("The request was interrupted");
      }
    }
  }

  private <T> T sendToLeader(Exchange<T> exchange) {
    long firstFailureNanos = 0;
    for (int attemptCount = 1; ; attemptCount++) {
      int urlIndex = leaderIndex.get();
      WaybillException failure;
      try {
        return exchange.sendTo(urls.get(urlIndex));
      } catch (IOException e) {
        failure =
            e.getCause() instanceof CertificateException
                ? new WaybillException(
                    ErrorCode.UNAUTHENTICATED,
                    "The certificate of %s is not trusted (see --tls-trust): %s"
                        .formatted(urls.get(urlIndex), e.getMessage()),
                    e)
                : new WaybillException(
                    ErrorCode.COORDINATOR_UNAVAILABLE,
                    "No leader answers at %s: %s".formatted(urls, e.getMessage()),
                    e);
      } catch (WaybillException e) {
        failure = e;
      }
      firstFailureNanos = attemptCount == 1 ? System.nanoTime() : firstFailureNanos;

      boolean isExpired =
          attemptCount >= urls.size()
              && System.nanoTime() - firstFailureNanos >= retryTimeout.toNanos();
      if (isExpired
          || !TRANSIENT_ERRORS.contains(failure.getCode())
          || Thread.currentThread().isInterrupted()) {
        throw failure;
      }
      if (System.nanoTime() - firstFailureNanos >= RETRY_NOTICE_DELAY.toNanos()
          && !hasLoggedRetry.getAndSet(true)) {
        LoggerFactory.getLogger(LeaderConnection.class)
            .warn("Retrying for up to {} s: {}", retryTimeout.toSeconds(), failure.getMessage());
      }
      leaderIndex.compareAndSet(urlIndex, (urlIndex + 1) % urls.size());
      if (attemptCount % urls.size() == 0) {
        urls.addAllAbsent(urlFinder.get());
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  private <T> T sendOnce(URI url, Request request, BodyReader<T> reader) throws IOException {
    try (InputStream body = openBody(url, request)) {
      return reader.readBody(body);
    }
  }

  // HttpURLConnection starts much faster than HttpClient, which initializes TLS even for http URLs.
  private InputStream openBody(URI url, Request request) throws IOException {
    var connection =
        (HttpURLConnection) url.resolve(request.path()).toURL().openConnection(Proxy.NO_PROXY);
    if (socketFactory != null && connection instanceof HttpsURLConnection httpsConnection) {
      httpsConnection.setSSLSocketFactory(socketFactory);
    }
    connection.setRequestMethod(request.method());
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout((int) CONNECT_TIMEOUT.toMillis());
    connection.setReadTimeout((int) request.readTimeout().toMillis());
    connection.setRequestProperty("Authorization", "Bearer " + secret);
    if (request.body() != null) {
      byte[] requestBody = encodeBody(request.body());
      connection.setDoOutput(true);
      connection.setRequestProperty("Content-Type", "application/json");
      try (OutputStream output = connection.getOutputStream()) {
        output.write(requestBody);
      }
    }
    int status = connection.getResponseCode();

    if (status != HttpURLConnection.HTTP_OK) {
      throw readError(connection).orElseThrow(() -> new IOException("HTTP status " + status));
    }
    return connection.getInputStream();
  }

  /** A coordinator may close the connection of a larger request before its error is read. */
  private static byte[] encodeBody(Object body) {
    byte[] bytes = ApiJson.GSON.toJson(body).getBytes(UTF_8);
    if (bytes.length > ApiJson.MAX_REQUEST_BYTES) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED,
          "The request has %d bytes; the limit is %d"
              .formatted(bytes.length, ApiJson.MAX_REQUEST_BYTES));
    }
    return bytes;
  }

  private static Optional<WaybillException> readError(HttpURLConnection connection)
      throws IOException {
    try (InputStream body = connection.getErrorStream()) {
      return Optional.ofNullable(body == null ? null : parseJson(body, QueryError.class))
          .filter(error -> error.code() != null)
          .map(error -> new WaybillException(error.code(), error.message()));
    }
  }

  static <T> T parseJson(InputStream body, Class<T> bodyClass) throws IOException {
    try {
      return Optional.ofNullable(
              ApiJson.GSON.fromJson(new String(body.readAllBytes(), UTF_8), bodyClass))
          .orElseThrow(() -> new IOException("The response is empty"));
    } catch (JsonParseException e) {
      throw new IOException("The response is not the expected JSON", e);
    }
  }
}
