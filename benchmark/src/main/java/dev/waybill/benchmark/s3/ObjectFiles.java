package dev.waybill.benchmark.s3;

import dev.waybill.cli.support.LocalFiles;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;

/** The objects of one host, as files {@code root/BUCKET/KEY}. Nothing is synchronized to disk. */
final class ObjectFiles {
  private static final long CONNECTION_BYTES_PER_SECOND = 90_000_000;
  private static final int SLICE_BYTES = 1 << 20;

  private final Path root;

  interface Content {
    void writeTo(FileChannel file) throws IOException;
  }

  ObjectFiles(Path root) {
    this.root = root;
  }

  Path resolvePath(String path) throws IOException {
    Path file = root.resolve(path).normalize();
    if (!file.startsWith(root)) {
      throw new IOException("The path " + path + " is outside the root");
    }
    return file;
  }

  /** Answers GET or HEAD, and returns the bytes of the body. */
  long sendObject(HttpConnection client, HttpHead request)
      throws IOException, InterruptedException {
    Path path = resolvePath(request.getPath());
    FileChannel channel;
    ObjectVersion version;
    synchronized (this) {
      version = ObjectVersion.find(path).orElse(null);
      channel = version == null ? null : FileChannel.open(path);
    }
    if (version == null || channel == null) {
      client.sendError(request, 404, "NoSuchKey");
      return 0;
    }
    try (FileChannel file = channel) {
      long size = version.size();
      boolean hasRange = request.headers().containsKey("range");
      String[] range =
          request
              .headers()
              .getOrDefault("range", "bytes=0-")
              .substring("bytes=".length())
              .split("-", 2);
      long start =
          range[0].isEmpty()
              ? Math.max(0, size - Long.parseLong(range[1]))
              : Long.parseLong(range[0]);
      long end =
          range[0].isEmpty() || range[1].isEmpty()
              ? size
              : Math.min(size, Long.parseLong(range[1]) + 1);
      if (!version.formatTag().contains(request.headers().getOrDefault("if-match", ""))) {
        client.sendError(request, 412, "PreconditionFailed");
        return 0;
      } else if (hasRange && start >= size) {
        client.sendError(request, 416, "InvalidRange");
        return 0;
      }
      String rangeLine =
          hasRange ? "Content-Range: bytes %d-%d/%d\r\n".formatted(start, end - 1, size) : "";
      client.writeText(
          HttpConnection.formatResponse(
              hasRange ? 206 : 200,
              end - start,
              "ETag: " + version.formatTag() + "\r\n" + rangeLine));
      if (request.getMethod().equals("HEAD")) {
        return 0;
      }
      long startNanos = System.nanoTime();
      for (long offset = start; offset < end; ) {
        long length = Math.min(end - offset, SLICE_BYTES);
        long dueNanos =
            startNanos + (long) ((offset + length - start) * 1e9 / CONNECTION_BYTES_PER_SECOND);
        Thread.sleep(Math.max(0, (dueNanos - System.nanoTime()) / 1_000_000));
        length = file.transferTo(offset, length, client.socket);
        if (length == 0) {
          throw new EOFException("The file " + path + " was truncated during the request");
        }
        offset += length;
      }
      return end - start;
    }
  }

  /** Returns the id of a new upload. */
  String startUpload() throws IOException {
    String uploadId = UUID.randomUUID().toString();
    Files.createDirectories(resolveUpload(uploadId));
    return uploadId;
  }

  /** Throws NoSuchFileException if the upload has ended. */
  void writePart(String uploadId, int partNumber, Content content) throws IOException {
    try (var file =
        FileChannel.open(
            resolveUpload(uploadId).resolve(Integer.toString(partNumber)),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.TRUNCATE_EXISTING)) {
      content.writeTo(file);
    }
  }

  /**
   * Makes the parts of an upload the object at {@code path}, with the modification time {@code
   * time}. Unless {@code replacesObject}, an existing object causes FileAlreadyExistsException.
   */
  ObjectVersion completeUpload(String uploadId, String path, Instant time, boolean replacesObject)
      throws IOException {
    Path upload = resolveUpload(uploadId);
    Path first = upload.resolve("1");
    try {
      try (OutputStream output = Files.newOutputStream(first, StandardOpenOption.APPEND)) {
        for (int number = 2; Files.exists(upload.resolve(Integer.toString(number))); number++) {
          Files.copy(upload.resolve(Integer.toString(number)), output);
        }
      }
      Files.setLastModifiedTime(first, FileTime.from(time));
      Path target = resolvePath(path);
      synchronized (this) {
        Files.createDirectories(target.getParent());
        if (replacesObject) {
          Files.move(first, target, StandardCopyOption.ATOMIC_MOVE);
        } else {
          Files.createLink(target, first);
        }
        return ObjectVersion.find(target).orElseThrow();
      }
    } finally {
      abortUpload(uploadId);
    }
  }

  ObjectVersion writeObject(String path, Instant time, boolean replacesObject, Content content)
      throws IOException {
    String uploadId = startUpload();
    try {
      writePart(uploadId, 1, content);
      return completeUpload(uploadId, path, time, replacesObject);
    } finally {
      abortUpload(uploadId);
    }
  }

  void abortUpload(String uploadId) throws IOException {
    LocalFiles.deleteRecursively(resolveUpload(uploadId));
  }

  /** Also deletes the directories that become empty, which a listing would name. */
  synchronized void deleteObject(String path) throws IOException {
    try {
      for (Path entry = resolvePath(path);
          entry.getNameCount() > root.getNameCount() + 1;
          entry = Objects.requireNonNull(entry.getParent())) {
        Files.delete(entry);
      }
    } catch (NoSuchFileException | DirectoryNotEmptyException _) {
      // The deletion ends at the first directory with other entries.
    }
  }

  private Path resolveUpload(String uploadId) {
    return root.resolve(".uploads").resolve(UUID.fromString(uploadId).toString());
  }
}
