package dev.waybill.storage.store;

import dev.waybill.common.error.WaybillException;

/** Describes the file version behind a cache entry, as the {@code sourceUri} of its key. */
public final class CacheSources {
  private CacheSources() {}

  /** {@code contentId} is from {@link ObjectReader#findContentId}. */
  public static String describeFile(String uri, String contentId) {
    return uri + "\0" + contentId;
  }

  /** Returns true only if the store confirms that the file is deleted or has another version. */
  public static boolean isOutdated(String source) {
    String[] uriAndContentId = source.split("\0", 2);
    String contentId = uriAndContentId[uriAndContentId.length - 1];
    try {
      ObjectStore store = ObjectStores.open(uriAndContentId[0]);
      ObjectInfo object = store.findObject("").orElse(null);
      if (object == null || contentId.contains(":" + ObjectInfo.IMMUTABLE_PREFIX)) {
        return object == null;
      }
      try (ObjectReader reader = store.openReader(object)) {
        return !reader.findContentId().orElse("").equals(contentId);
      }
    } catch (WaybillException _) {
      return false;
    }
  }
}
