package dev.waybill.storage.store;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.UploadPartCopyRequest;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/** Uploads a small object with one request, and a larger or abortable one part by part. */
final class S3ObjectWriter extends ObjectWriter {
  private static final int PART_BYTES = MIN_COPIED_RANGE_BYTES;

  /** The limit of S3. */
  private static final int MAX_PART_COUNT = 10_000;

  private static final int MAX_COPIED_PART_BYTES = 256 << 20;
  private static final int MAX_PENDING_PART_COUNT = 16;

  private final S3Store store;
  private final String bucket;
  private final String key;
  private final @Nullable Consumer<String> uploadIdListener;
  private final boolean isVerified;
  private final String writerId = UUID.randomUUID().toString();
  private final ByteOutput buffer = new ByteOutput();
  private final List<CompletableFuture<CompletedPart>> parts = new ArrayList<>();
  private @Nullable String uploadId;
  private long size;

  S3ObjectWriter(
      S3Store store,
      String bucket,
      String key,
      @Nullable Consumer<String> uploadIdListener,
      boolean isVerified) {
    this.isVerified = isVerified;
    this.store = store;
    this.bucket = bucket;
    this.key = key;
    this.uploadIdListener = uploadIdListener;
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    for (int writtenBytes = 0; writtenBytes < length; ) {
      if (buffer.getSize() == PART_BYTES) {
        uploadPart();
      }
      int count = Math.min(length - writtenBytes, PART_BYTES - buffer.getSize());
      buffer.writeBytes(source, offset + writtenBytes, count);
      writtenBytes += count;
    }
    size += length;
  }

  /** Only the last part may be small, so the start of the range first completes a buffered one. */
  @Override
  public void copyRange(ObjectStore source, ObjectInfo object, long position, long length) {
    int missingBytes = buffer.getSize() == 0 ? 0 : PART_BYTES - buffer.getSize();
    if (!ObjectStores.isRemote(source.getUri()) || length - missingBytes < PART_BYTES) {
      transferRange(source, object, position, length);
      return;
    }
    if (buffer.getSize() > 0) {
      transferRange(source, object, position, missingBytes);
      uploadPart();
    }
    copyParts(source, object, position + missingBytes, length - missingBytes);
  }

  @Override
  public void copyObject(ObjectStore source, ObjectInfo object) {
    if (ObjectStores.isRemote(source.getUri()) && object.size() > 0) {
      copyParts(source, object, 0, object.size());
    } else {
      super.copyObject(source, object);
    }
  }

  @Override
  public ObjectInfo commit() {
    if (uploadId == null && uploadIdListener == null) {
      PutObjectRequest request =
          PutObjectRequest.builder().bucket(bucket).key(store.resolveKey(key)).build();
      return S3Store.describeObject(
          key,
          size,
          findPresignedWrites()
              .flatMap(writes -> writes.tryPutObject(request, buffer.getArray(), buffer.getSize()))
              .orElseGet(() -> store.putBytes(key, buffer.getArray(), buffer.getSize())));
    }
    if (buffer.getSize() > 0 || parts.isEmpty()) {
      uploadPart();
    }
    List<CompletedPart> completedParts = parts.stream().map(BackgroundReads::awaitResult).toList();
    String tag =
        store
            .trySendRequest(
                "commit",
                key,
                client ->
                    client.completeMultipartUpload(request ->
                        request
                            .bucket(bucket)
                            .key(store.resolveKey(key))
                            .uploadId(uploadId)
                            .multipartUpload(upload -> upload.parts(completedParts))),
                HTTP_NOT_FOUND)
            .map(response -> response.eTag())
            .or(this::findCommittedTag)
            .orElseThrow(() ->
                new WaybillException(
                    ErrorCode.IO_ERROR,
                    "Cannot commit %s: its upload %s does not exist"
                        .formatted(store.resolveUri(key), uploadId)));
    uploadId = null;
    return S3Store.describeObject(key, size, tag);
  }

  @Override
  public void close() {
    if (uploadId != null) {
      store.abortUpload(key, uploadId);
      uploadId = null;
    }
  }

  /** A completed upload no longer exists when the SDK repeats the request that completed it. */
  private Optional<String> findCommittedTag() {
    return store
        .trySendRequest(
            "access",
            key,
            client ->
                client.headObject(request -> request.bucket(bucket).key(store.resolveKey(key))),
            HTTP_NOT_FOUND)
        .filter(response -> response.metadata().containsValue(writerId))
        .map(response -> response.eTag());
  }

  private void copyParts(ObjectStore source, ObjectInfo object, long position, long length) {
    String[] bucketAndKey = ObjectStores.splitBucketAndKey(source.resolveUri(object.key()));
    long partCount = Math.ceilDiv(length, MAX_COPIED_PART_BYTES);
    for (long index = 0; index < partCount; index++) {
      int partNumber = startPart();
      long start = position + length * index / partCount;
      long end = position + length * (index + 1) / partCount;
      UploadPartCopyRequest request =
          UploadPartCopyRequest.builder()
              .sourceBucket(bucketAndKey[0])
              .sourceKey(bucketAndKey[1])
              .copySourceIfMatch("\"" + object.version() + "\"")
              // S3 refuses a range of a source that has at most 5 MB.
              .copySourceRange(
                  end - start == object.size() ? null : "bytes=%d-%d".formatted(start, end - 1))
              .destinationBucket(bucket)
              .destinationKey(store.resolveKey(key))
              .uploadId(uploadId)
              .partNumber(partNumber)
              .build();
      parts.add(
          BackgroundReads.startRead(() ->
              describePart(
                  partNumber,
                  store
                      .sendRequest("copy to", key, client -> client.uploadPartCopy(request))
                      .copyPartResult()
                      .eTag())));
    }
    size += length;
  }

  private static CompletedPart describePart(int partNumber, String tag) {
    return CompletedPart.builder().partNumber(partNumber).eTag(tag).build();
  }

  /** Returns the number of the next part. */
  private int startPart() {
    if (parts.size() >= MAX_PENDING_PART_COUNT) {
      var _ = BackgroundReads.awaitResult(parts.get(parts.size() - MAX_PENDING_PART_COUNT));
    }
    if (parts.size() == MAX_PART_COUNT) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s exceeds the limit of %d bytes"
              .formatted(store.resolveUri(key), (long) MAX_PART_COUNT * PART_BYTES));
    }
    if (uploadId == null) {
      uploadId =
          store
              .sendRequest(
                  "create",
                  key,
                  client ->
                      client.createMultipartUpload(request ->
                          request
                              .bucket(bucket)
                              .key(store.resolveKey(key))
                              .metadata(Map.of("waybill-writer-id", writerId))))
              .uploadId();
      if (uploadIdListener != null) {
        uploadIdListener.accept(uploadId);
      }
    }
    return parts.size() + 1;
  }

  private Optional<PresignedWrites> findPresignedWrites() {
    return isVerified ? Optional.empty() : Optional.of(S3Clients.getPresignedWrites());
  }

  private void uploadPart() {
    int partNumber = startPart();
    UploadPartRequest request =
        UploadPartRequest.builder()
            .bucket(bucket)
            .key(store.resolveKey(key))
            .uploadId(uploadId)
            .partNumber(partNumber)
            .build();
    String tag =
        findPresignedWrites()
            .flatMap(writes -> writes.tryUploadPart(request, buffer.getArray(), buffer.getSize()))
            .orElseGet(() ->
                store
                    .sendRequest(
                        "write",
                        key,
                        client ->
                            client.uploadPart(
                                request, S3Store.createBody(buffer.getArray(), buffer.getSize())))
                    .eTag());
    parts.add(CompletableFuture.completedFuture(describePart(partNumber, tag)));
    buffer.setSize(0);
  }
}
