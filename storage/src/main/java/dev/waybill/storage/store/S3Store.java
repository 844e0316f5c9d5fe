package dev.waybill.storage.store;

import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_NOT_IMPLEMENTED;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.BlockingListener;
import dev.waybill.common.thread.TaskState;
import dev.waybill.storage.store.S3Requests.Kind;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkPlugin;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.AuthLocation;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ServiceClientConfiguration;
import software.amazon.awssdk.services.s3.auth.scheme.S3AuthSchemeProvider;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A store below a prefix of an S3 bucket. Only a process that uses it loads the AWS SDK. */
final class S3Store implements PagedStore, FencingStore {
  private static final int HTTP_RANGE_NOT_SATISFIABLE = 416;
  private static final int DELETION_THREAD_COUNT = 32;

  private final String bucket;
  private final String rootKey;
  private final S3VersionPruner versionPruner = new S3VersionPruner();

  private S3Store(String bucket, String rootKey) {
    this.bucket = bucket;
    this.rootKey = rootKey;
  }

  /** Opens {@code bucket} or {@code bucket/prefix}. */
  static ObjectStore open(String location) {
    String[] parts =
        (location.endsWith("/") ? location.substring(0, location.length() - 1) : location)
            .split("/", 2);
    if (parts[0].isEmpty()) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT, "The URI s3://" + location + " has no bucket");
    }
    return new S3Store(parts[0], parts.length == 1 ? "" : parts[1]);
  }

  @Override
  public String getUri() {
    return "s3://" + ObjectStores.joinPath(bucket, rootKey);
  }

  @Override
  public Optional<ObjectInfo> findObject(String key) {
    if (resolveKey(key).isEmpty()) {
      return Optional.empty();
    }
    return trySendRequest(
            "access",
            key,
            client -> client.headObject(request -> request.bucket(bucket).key(resolveKey(key))),
            HTTP_NOT_FOUND)
        .map(response -> describeObject(key, response.contentLength(), response.eTag()));
  }

  @Override
  public Optional<byte[]> readObject(String key) {
    return trySendRequest(
        "read",
        key,
        client ->
            client
                .getObjectAsBytes(request -> request.bucket(bucket).key(resolveKey(key)))
                .asByteArrayUnsafe(),
        HTTP_NOT_FOUND);
  }

  @Override
  public ObjectReader openReader(ObjectInfo object) {
    return new ObjectReader() {
      @Override
      public void readFully(long position, byte[] target, int targetOffset, int length) {
        readRange(object, position, target, targetOffset, length);
      }

      @Override
      public String getUri() {
        return resolveUri(object.key());
      }

      @Override
      public boolean isThrottled() {
        return S3Clients.getRequests(bucket).getThrottle().isThrottled();
      }

      @Override
      public Optional<String> findContentId() {
        return Optional.of(
            String.join(
                "\n",
                S3Clients.findEndpoint().orElse(""),
                object.size() + ":" + object.version(),
                resolveUri(object.key())));
      }
    };
  }

  @Override
  public void putObject(String key, byte[] content) {
    putBytes(key, content, content.length);
  }

  @Override
  public void rewriteObject(String key, byte[] content) {
    versionPruner.replaceVersions(
        bucket,
        resolveKey(key),
        () ->
            sendRequest(
                "write",
                key,
                client ->
                    client.putObject(
                        request -> request.bucket(bucket).key(resolveKey(key)),
                        createBody(content, content.length))));
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) {
    // MinIO closes the connection after a refusal without announcing it, which fails its next use.
    PutObjectRequest request =
        PutObjectRequest.builder()
            .bucket(bucket)
            .key(resolveKey(key))
            .ifNoneMatch("*")
            .overrideConfiguration(configuration -> configuration.putHeader("Connection", "close"))
            .build();
    return trySendRequest(
            "create",
            key,
            client -> client.putObject(request, createBody(content, content.length)),
            HTTP_PRECON_FAILED)
        .isPresent();
  }

  @Override
  public ObjectWriter createObject(String key) {
    return new S3ObjectWriter(this, bucket, key, null, /* isVerified= */ true);
  }

  @Override
  public ObjectWriter createUnverifiedObject(String key) {
    return new S3ObjectWriter(this, bucket, key, null, /* isVerified= */ false);
  }

  @Override
  public ObjectWriter createAbortableObject(String key, Consumer<String> uploadIdListener) {
    return new S3ObjectWriter(this, bucket, key, uploadIdListener, /* isVerified= */ true);
  }

  @Override
  public void visitObjects(String directory, Consumer<ObjectInfo> visitor) {
    createLister().visitObjectPages(directory, objects -> objects.forEach(visitor));
  }

  @Override
  public Page listPage(String prefix, String startKey) {
    return createLister().listPage(prefix, startKey);
  }

  @Override
  public List<String> listChildren(String directory) {
    return createLister().listChildren(directory);
  }

  @Override
  public List<DatedObject> listDatedObjects(String directory, String startKey) {
    return createLister().listDatedObjects(directory, startKey);
  }

  private S3Lister createLister() {
    return new S3Lister(this, bucket);
  }

  /** Runs the code of a listing and of a read, with one request. */
  void preloadClient() {
    S3Clients.getPresignedReads().preloadSigner(bucket);
    listPage("_preload/", "");
  }

  @Override
  public void deleteObject(String key) {
    sendRequest(
        "delete",
        key,
        client -> client.deleteObject(request -> request.bucket(bucket).key(resolveKey(key))));
  }

  @Override
  public void deleteDirectory(String directory) {
    createLister()
        .visitObjectPages(
            directory,
            objects -> {
              var _ =
                  BackgroundThreads.mapConcurrently(
                      objects,
                      DELETION_THREAD_COUNT,
                      object -> {
                        deleteObject(object.key());
                        return object;
                      });
            });
    deleteUnfinishedWrites(directory);
  }

  /** S3 copies at most 5 GiB with one request. */
  @Override
  public boolean moveObject(String sourceKey, String targetKey) {
    if (findObject(sourceKey).isEmpty()) {
      return false;
    }
    sendRequest(
        "copy",
        sourceKey,
        client ->
            client.copyObject(request ->
                request
                    .sourceBucket(bucket)
                    .sourceKey(resolveKey(sourceKey))
                    .destinationBucket(bucket)
                    .destinationKey(resolveKey(targetKey))));
    deleteObject(sourceKey);
    return true;
  }

  /** Only a signature in the query string has an expiry. */
  @Override
  public void deleteObjectWithin(ObjectInfo object, Instant startTime, Duration validity) {
    S3AuthSchemeProvider provider =
        parameters ->
            S3AuthSchemeProvider.defaultProvider().resolveAuthScheme(parameters).stream()
                .map(option ->
                    option.toBuilder()
                        .putSignerProperty(AwsV4HttpSigner.AUTH_LOCATION, AuthLocation.QUERY_STRING)
                        .putSignerProperty(AwsV4HttpSigner.EXPIRATION_DURATION, validity)
                        .putSignerProperty(
                            AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(startTime, ZoneOffset.UTC))
                        .build())
                .toList();
    SdkPlugin plugin =
        configuration ->
            ((S3ServiceClientConfiguration.Builder) configuration)
                .authSchemeProvider(provider)
                .overrideConfiguration(
                    configuration.overrideConfiguration().toBuilder()
                        .retryStrategy(AwsRetryStrategy.doNotRetry())
                        .build());
    DeleteObjectRequest request =
        DeleteObjectRequest.builder()
            .bucket(bucket)
            .key(resolveKey(object.key()))
            .overrideConfiguration(configuration -> configuration.addPlugin(plugin))
            .build();
    var _ =
        trySendRequest(
            Kind.UNREPEATABLE,
            "delete",
            object.key(),
            client -> {
              try {
                return client.deleteObject(
                    request.toBuilder().ifMatch("\"" + object.version() + "\"").build());
              } catch (S3Exception e) {
                if (e.statusCode() != HTTP_NOT_IMPLEMENTED) {
                  throw e;
                }
                return client.deleteObject(request);
              }
            },
            HTTP_NOT_FOUND);
  }

  @Override
  public void deleteUnfinishedWrites(String directory) {
    List<MultipartUpload> uploads =
        sendRequest(
            "list uploads in",
            directory,
            client ->
                client
                    .listMultipartUploadsPaginator(
                        request -> request.bucket(bucket).prefix(resolvePrefix(directory)))
                    .uploads()
                    .stream()
                    .toList());
    int rootLength = resolvePrefix("").length();
    uploads.forEach(upload -> abortUpload(upload.key().substring(rootLength), upload.uploadId()));
  }

  /** Each request names the ETag, so bytes of two versions are never combined. */
  private void readRange(ObjectInfo object, long position, byte[] target, int offset, int length) {
    var read =
        new RangeRead(
            bucket, resolveKey(object.key()), object.version(), position, target, offset, length);
    if (S3Clients.getPresignedReads().tryReadRange(read, S3Clients.getRequests(bucket))) {
      return;
    }
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(bucket)
            .key(read.key())
            .ifMatch(read.findQuotedTag().orElse(null))
            .range(read.getRangeHeader())
            .build();
    // The SDK repeats the request if the transformer throws an IOException.
    ResponseTransformer<GetObjectResponse, GetObjectResponse> transformer =
        (response, body) -> {
          if (body.readNBytes(target, offset, length) != length || body.read() >= 0) {
            throw new IOException("The response does not have the requested " + length + " bytes");
          }
          return response;
        };
    if (trySendRequest(
            Kind.BULK,
            "read",
            object.key(),
            client -> client.getObject(request, transformer),
            HTTP_NOT_FOUND,
            HTTP_PRECON_FAILED,
            HTTP_RANGE_NOT_SATISFIABLE)
        .isEmpty()) {
      throw ObjectStores.createInputChangedError(resolveUri(object.key()), "modified or deleted");
    }
  }

  String putBytes(String key, byte[] content, int length) {
    return sendRequest(
            "write",
            key,
            client ->
                client.putObject(
                    request -> request.bucket(bucket).key(resolveKey(key)),
                    createBody(content, length)))
        .eTag();
  }

  @Override
  public void abortUpload(String key, String uploadId) {
    var _ =
        trySendRequest(
            "abort the upload of",
            key,
            client ->
                client.abortMultipartUpload(
                    request -> request.bucket(bucket).key(resolveKey(key)).uploadId(uploadId)),
            HTTP_NOT_FOUND);
  }

  <T> T sendRequest(String operation, String key, Function<S3Client, T> request) {
    return trySendRequest(operation, key, request).orElseThrow();
  }

  /** Returns the response, or empty if the server answers with one of {@code expectedStatuses}. */
  <T> Optional<T> trySendRequest(
      String operation, String key, Function<S3Client, T> request, int... expectedStatuses) {
    return trySendRequest(Kind.SINGLE, operation, key, request, expectedStatuses);
  }

  <T> Optional<T> trySendRequest(
      Kind kind,
      String operation,
      String key,
      Function<S3Client, T> request,
      int... expectedStatuses) {
    try (var _ = BlockingListener.startCurrentWait(TaskState.STORE)) {
      return Optional.of(
          S3Clients.getRequests(bucket)
              .sendRequest(kind, () -> request.apply(S3Clients.getClient())));
    } catch (SdkException e) {
      int status = e instanceof S3Exception refusal ? refusal.statusCode() : HTTP_INTERNAL_ERROR;
      if (!(e instanceof NoSuchBucketException)
          && IntStream.of(expectedStatuses).anyMatch(expected -> expected == status)) {
        return Optional.empty();
      }
      throw new WaybillException(
          S3Requests.isTransient(e) ? ErrorCode.STORE_UNAVAILABLE : ErrorCode.IO_ERROR,
          "Cannot %s %s: %s".formatted(operation, resolveUri(key), e.getMessage()),
          e);
    }
  }

  String resolveKey(String key) {
    return ObjectStores.joinPath(rootKey, key);
  }

  String resolvePrefix(String directory) {
    String key = resolveKey(directory);
    return key.isEmpty() || key.endsWith("/") ? key : key + "/";
  }

  static ObjectInfo describeObject(String key, long size, String quotedTag) {
    return new ObjectInfo(key, size, quotedTag.replace("\"", ""));
  }

  static RequestBody createBody(byte[] content, int length) {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(content, 0, length), length, "application/octet-stream");
  }
}
