package dev.waybill.benchmark.s3;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A request that changes an object of this host, or its multipart upload. */
record WriteRequest(ObjectFiles files, Shards shards, HttpConnection client, HttpHead request) {
  private static final String COPY_HEADER = "x-amz-copy-source";

  void applyRequest() throws IOException {
    Map<String, String> parameters = request.parseParameters();
    String uploadId = parameters.get("uploadId");
    if (!request.getMethod().equals("PUT")) {
      client.discardBody(request);
    }
    try {
      if (parameters.containsKey("delete")) {
        client.sendError(request, 501, "NotImplemented");
      } else if (parameters.containsKey("uploads")) {
        sendResult("InitiateMultipartUpload", "UploadId", files.startUpload());
      } else if (request.getMethod().equals("DELETE")) {
        deleteTarget(uploadId);
      } else if (uploadId == null) {
        boolean replacesObject = !request.headers().containsKey("if-none-match");
        publishVersion(
            "CopyObject",
            files.writeObject(
                request.getPath(), Instant.now(), replacesObject, this::writeContent));
      } else if (request.getMethod().equals("PUT")) {
        int partNumber = Integer.parseInt(Objects.requireNonNull(parameters.get("partNumber")));
        files.writePart(uploadId, partNumber, this::writeContent);
        sendResult("CopyPart", "ETag", "\"part\"");
      } else {
        publishVersion(
            "CompleteMultipartUpload",
            files.completeUpload(
                uploadId, request.getPath(), Instant.now(), /* replacesObject= */ true));
      }
    } catch (FileAlreadyExistsException _) {
      client.sendError(request, 412, "PreconditionFailed");
    } catch (NoSuchFileException _) {
      if (request.getMethod().equals("PUT")) {
        client.discardBody(request);
      }
      client.sendError(request, 404, "NoSuchUpload");
    }
  }

  private void deleteTarget(@Nullable String uploadId) throws IOException {
    if (uploadId == null) {
      files.deleteObject(request.getPath());
      shards.publishChange(request.getPath(), null);
    } else {
      files.abortUpload(uploadId);
    }
    client.sendText(204, "", "");
  }

  private void writeContent(FileChannel file) throws IOException {
    client.copyBody(request, file);
    String source = request.headers().get(COPY_HEADER);
    if (source != null) {
      Map<String, String> headers = new HashMap<>();
      for (String name : List.of("range", "if-match")) {
        String value = request.headers().get(COPY_HEADER + "-" + name);
        if (value != null) {
          headers.put(name, value);
        }
      }
      shards.readObject(URI.create(source).getPath().replaceFirst("^/", ""), headers, file);
    }
  }

  private void publishVersion(String operation, ObjectVersion version) throws IOException {
    shards.publishChange(request.getPath(), version);
    sendResult(operation, "ETag", version.formatTag());
  }

  /** A client that uploads reads the header, and any other the body. */
  private void sendResult(String operation, String field, String value) throws IOException {
    boolean isUpload =
        request.getMethod().equals("PUT") && !request.headers().containsKey(COPY_HEADER);
    client.sendText(
        200,
        field + ": " + value + "\r\n",
        isUpload
            ? ""
            : "<%1$sResult><%2$s>%3$s</%2$s></%1$sResult>".formatted(operation, field, value));
  }
}
