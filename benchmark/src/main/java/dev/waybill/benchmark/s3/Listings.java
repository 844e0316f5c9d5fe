package dev.waybill.benchmark.s3;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Answers ListObjectsV2 from a directory. */
final class Listings {
  private static final int MAX_KEY_COUNT = 1000;

  private Listings() {}

  static String listObjects(Path bucket, Map<String, String> parameters) throws IOException {
    int keyLimit =
        Math.min(MAX_KEY_COUNT, Integer.parseInt(parameters.getOrDefault("max-keys", "1000")));
    NavigableSet<String> keys = new TreeSet<>();
    collectKeys(
        bucket,
        "",
        parameters.getOrDefault("prefix", ""),
        "/".equals(parameters.get("delimiter")),
        parameters.getOrDefault("continuation-token", parameters.getOrDefault("start-after", "")),
        keyLimit + 1,
        keys);
    var body =
        new StringBuilder(
            "<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>%b</IsTruncated>"
                .formatted(keys.size() > keyLimit));
    if (keys.size() > keyLimit) {
      keys.pollLast();
      body.append(
          "<NextContinuationToken><![CDATA[%s]]></NextContinuationToken>".formatted(keys.last()));
    }
    for (String key : keys) {
      String encodedKey = URLEncoder.encode(key, StandardCharsets.UTF_8);
      if (key.endsWith("/")) {
        body.append("<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>".formatted(encodedKey));
      } else {
        ObjectVersion.find(bucket.resolve(key))
            .ifPresent(version ->
                body.append(
                    "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag><LastModified>%s</LastModified></Contents>"
                        .formatted(
                            encodedKey,
                            version.size(),
                            version.formatTag(),
                            version.time().truncatedTo(ChronoUnit.MILLIS))));
      }
    }
    return body + "<KeyCount>%d</KeyCount></ListBucketResult>".formatted(keys.size());
  }

  /**
   * Adds keys after startKey in order, until there are keyLimit. A key that ends with a slash is a
   * common prefix.
   */
  private static void collectKeys(
      Path bucket,
      String directory,
      String prefix,
      boolean isDelimited,
      String startKey,
      int keyLimit,
      NavigableSet<String> keys)
      throws IOException {
    NavigableSet<String> children = new TreeSet<>();
    try (var paths = Files.list(bucket.resolve(directory))) {
      paths.forEach(path ->
          children.add(directory + path.getFileName() + (Files.isDirectory(path) ? "/" : "")));
    } catch (NoSuchFileException _) {
      // The directory had no object left.
    }
    for (String key : children) {
      if (keys.size() == keyLimit) {
        return;
      }
      if (key.endsWith("/")
          && (prefix.startsWith(key) || (!isDelimited && key.startsWith(prefix)))) {
        if (key.compareTo(startKey) > 0 || startKey.startsWith(key)) {
          collectKeys(bucket, key, prefix, isDelimited, startKey, keyLimit, keys);
        }
      } else if (key.startsWith(prefix) && key.compareTo(startKey) > 0) {
        keys.add(key);
      }
    }
  }
}
