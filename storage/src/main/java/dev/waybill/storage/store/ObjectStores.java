package dev.waybill.storage.store;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Opens stores by URI. Opening is cheap and performs no I/O. */
public final class ObjectStores {
  private static final Pattern URI_SCHEME =
      Pattern.compile("^([A-Za-z][A-Za-z0-9+.-]*):(//|(?<=^file:)(?=/))");

  private ObjectStores() {}

  /** Opens the store at a path, a {@code file:} URI or {@code s3://bucket/prefix}. */
  public static ObjectStore open(String uri) {
    Matcher scheme = URI_SCHEME.matcher(uri);
    if (!scheme.lookingAt()) {
      return new DirectoryStore(Path.of(uri));
    }
    String location = uri.substring(scheme.end());
    return switch (scheme.group(1).toLowerCase(Locale.ROOT)) {
      case "file" -> new DirectoryStore(Path.of(location));
      case "s3", "s3a" -> S3Store.open(location);
      default ->
          throw new WaybillException(
              ErrorCode.INVALID_ARGUMENT,
              "Unsupported URI '%s'; expected a path, file:// or s3://".formatted(uri));
    };
  }

  /** Loads the client of a remote {@code uri} in the background, which takes over a second. */
  public static void preloadClient(String uri) {
    BackgroundReads.startThread(() -> {
      try {
        if (open(uri) instanceof S3Store store) {
          store.preloadClient();
        }
      } catch (RuntimeException _) {
        // The first query reports the error.
      }
    });
  }

  /** Returns whether each access to {@code uri}, which a store returned, is a network request. */
  public static boolean isRemote(String uri) {
    return uri.startsWith("s3://");
  }

  /**
   * Returns a {@code file:} URL of a local {@code uri}, and otherwise a presigned URL that expires
   * after {@code validity}.
   */
  public static URI createDownloadUrl(String uri, Duration validity) {
    if (!isRemote(uri)) {
      return Path.of(uri).toUri();
    }
    String[] bucketAndKey = splitBucketAndKey(uri);
    return S3Clients.getPresignedReads().createUrl(bucketAndKey[0], bucketAndKey[1], validity);
  }

  static String[] splitBucketAndKey(String remoteUri) {
    return remoteUri.substring("s3://".length()).split("/", 2);
  }

  /** Joins two paths, of which either may be empty, with one slash. */
  public static String joinPath(String parent, String child) {
    boolean needsSeparator = !parent.isEmpty() && !child.isEmpty() && !parent.endsWith("/");
    return needsSeparator ? parent + "/" + child : parent + child;
  }

  /** Compares keys in the order of their UTF-8 bytes, which is the order of a listing. */
  public static int compareKeys(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int index = 0; index < commonLength; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return left.length() - right.length();
  }

  /** Fails unless {@code store} is writable and enforces put-if-absent, which fencing requires. */
  public static void verifyConditionalWrites(ObjectStore store) {
    String key = "probes/" + UUID.randomUUID();
    byte[] content = {1};
    boolean _ = store.putIfAbsent(key, content);
    boolean isEnforced =
        !store.putIfAbsent(key, new byte[] {2})
            && Arrays.equals(content, store.readObject(key).orElse(null));
    store.deleteObject(key);
    if (!isEnforced) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The store %s does not enforce conditional writes (If-None-Match: *)"
              .formatted(store.getUri()));
    }
  }

  public static WaybillException createInputChangedError(String uri, String change) {
    return new WaybillException(
        ErrorCode.INPUT_CHANGED, "File %s was %s after the query listed it".formatted(uri, change));
  }

  /** Returns true only if the store confirms that nothing is at or below {@code uri}. */
  public static boolean isDeleted(String uri) {
    try {
      ObjectStore store = open(uri);
      return store.findObject("").isEmpty()
          && (store instanceof PagedStore pagedStore
              ? pagedStore.listPage("", "").objects().isEmpty()
              : store.listChildren("").isEmpty());
    } catch (WaybillException _) {
      return false;
    }
  }
}
