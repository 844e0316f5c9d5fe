package dev.waybill.benchmark.s3;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.Optional;

/** What identifies the content of an object's file, and of its copies on other hosts. */
record ObjectVersion(long size, Instant time) {
  static Optional<ObjectVersion> find(Path file) {
    try {
      return Optional.of(Files.readAttributes(file, BasicFileAttributes.class))
          .filter(BasicFileAttributes::isRegularFile)
          .map(found -> new ObjectVersion(found.size(), found.lastModifiedTime().toInstant()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  String formatTag() {
    return "\"%x%08x-%x\"".formatted(time.getEpochSecond(), time.getNano(), size);
  }
}
