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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Uploads a small object with one request, and a larger or abortable one part by part. */
final class S3ObjectWriter extends ObjectWriter {
  private static final int PART_BYTES = 8_000_000;

  /** The limit of S3. */
  private static final int MAX_PART_COUNT = 10_000;

  private final S3Store store;
  private final String bucket;
  private final String key;
  private final @Nullable Consumer<String> uploadIdListener;
  private final String writerId = UUID.randomUUID().toString();
  private final ByteOutput buffer = new ByteOutput();
  private final List<CompletedPart> parts = new ArrayList<>();
  private @Nullable String uploadId;
  private long size;

  S3ObjectWriter(
      S3Store store, String bucket, String key, @Nullable Consumer<String> uploadIdListener) {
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

  @Override
  public ObjectInfo commit() {
    if (uploadId == null && uploadIdListener == null) {
      return S3Store.describeObject(
          key, size, store.putBytes(key, buffer.getArray(), buffer.getSize()));
    }
    uploadPart();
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
                            .multipartUpload(upload -> upload.parts(parts))),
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

  private void uploadPart() {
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
    int partNumber = parts.size() + 1;
    String tag =
        store
            .sendRequest(
                "write",
                key,
                client ->
                    client.uploadPart(
                        request ->
                            request
                                .bucket(bucket)
                                .key(store.resolveKey(key))
                                .uploadId(uploadId)
                                .partNumber(partNumber),
                        S3Store.createBody(buffer.getArray(), buffer.getSize())))
            .eTag();
    parts.add(CompletedPart.builder().partNumber(partNumber).eTag(tag).build());
    buffer.setSize(0);
  }
}
