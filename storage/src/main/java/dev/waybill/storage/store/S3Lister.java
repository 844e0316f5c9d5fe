package dev.waybill.storage.store;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_IMPLEMENTED;

import dev.waybill.storage.store.S3Requests.Kind;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/** The listings of an {@link S3Store}. */
record S3Lister(S3Store store, String bucket) {
  /** S3 Express buckets list keys in no order. */
  private static final String DIRECTORY_BUCKET_SUFFIX = "--x-s3";

  void visitObjectPages(String directory, Consumer<List<ObjectInfo>> visitor) {
    visitPages(directory, null, page -> visitor.accept(describeObjects(page)));
  }

  PagedStore.Page listPage(String prefix, String startKey) {
    String root = store.resolvePrefix("");
    ListObjectsV2Request.Builder request =
        ListObjectsV2Request.builder()
            .bucket(bucket)
            .prefix(root + prefix)
            .startAfter(startKey.isEmpty() ? null : root + startKey)
            .encodingType(EncodingType.URL);
    ListObjectsV2Response page;
    // A truncated page can be empty, for example after many deleted versions.
    do {
      page =
          store
              .trySendRequest(
                  Kind.BULK, "list", prefix, client -> S3ListingParser.listObjects(client, request))
              .orElseThrow();
      request.continuationToken(page.nextContinuationToken());
    } while (Objects.equals(page.isTruncated(), true) && page.contents().isEmpty());
    boolean isTruncated = Objects.equals(page.isTruncated(), true);
    List<ObjectInfo> objects = describeObjects(page);
    List<ObjectInfo> sorted = objects.stream().sorted(ObjectInfo.KEY_ORDER).toList();
    boolean isComplete = startKey.isEmpty() && !isTruncated;
    if (!isComplete
        && (bucket.endsWith(DIRECTORY_BUCKET_SUFFIX)
            || !sorted.equals(objects)
            || objects.stream()
                .anyMatch(object -> ObjectStores.compareKeys(object.key(), startKey) <= 0))) {
      return new PagedStore.Page(sorted, null, false);
    }
    return new PagedStore.Page(
        sorted,
        isTruncated ? page.contents().getLast().key().substring(root.length()) : null,
        true);
  }

  /** Omits directory markers, whose keys end with a slash. */
  private List<ObjectInfo> describeObjects(ListObjectsV2Response page) {
    int rootLength = store.resolvePrefix("").length();
    return page.contents().stream()
        .filter(object -> !object.key().endsWith("/"))
        .map(object ->
            S3Store.describeObject(
                object.key().substring(rootLength), object.size(), object.eTag()))
        .toList();
  }

  List<String> listChildren(String directory) {
    int prefixLength = store.resolvePrefix(directory).length();
    Set<String> names = new TreeSet<>(ObjectStores::compareKeys);
    visitPages(
        directory,
        "/",
        page -> {
          page.contents().forEach(object -> names.add(object.key().substring(prefixLength)));
          page.commonPrefixes()
              .forEach(common -> names.add(common.prefix().substring(prefixLength)));
        });
    names.remove("");
    return List.copyOf(names);
  }

  List<DatedObject> listDatedObjects(String directory, String startKey) {
    // S3 Express buckets have no start-after parameter.
    return store
        .trySendRequest(
            "list",
            directory,
            client -> listDatedObjects(client, directory, store.resolveKey(startKey)),
            HTTP_BAD_REQUEST,
            HTTP_NOT_IMPLEMENTED)
        .orElseGet(() ->
            store.sendRequest(
                "list", directory, client -> listDatedObjects(client, directory, null)))
        .stream()
        .filter(object -> ObjectStores.compareKeys(object.key(), startKey) > 0)
        .toList();
  }

  private List<DatedObject> listDatedObjects(
      S3Client client, String directory, @Nullable String startAfter) {
    ListObjectsV2Request request =
        ListObjectsV2Request.builder()
            .bucket(bucket)
            .prefix(store.resolvePrefix(directory))
            .delimiter("/")
            .startAfter(startAfter)
            .build();
    int rootLength = store.resolvePrefix("").length();
    return client.listObjectsV2Paginator(request).contents().stream()
        .map(object ->
            new DatedObject(
                object.key().substring(rootLength), object.size(), object.lastModified()))
        .toList();
  }

  private void visitPages(
      String directory, @Nullable String delimiter, Consumer<ListObjectsV2Response> visitor) {
    ListObjectsV2Request.Builder request =
        ListObjectsV2Request.builder()
            .bucket(bucket)
            .prefix(store.resolvePrefix(directory))
            .delimiter(delimiter)
            .encodingType(EncodingType.URL);
    ListObjectsV2Response page;
    do {
      page =
          store.sendRequest(
              "list", directory, client -> S3ListingParser.listObjects(client, request));
      visitor.accept(page);
      request.continuationToken(page.nextContinuationToken());
    } while (Objects.equals(page.isTruncated(), true));
  }
}
