package dev.waybill.storage.cache;

import dev.waybill.common.math.ContentDigest;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A 128-bit digest of everything that a cached value depends on.
 *
 * @param sourceUri describes the files whose deletion or change also deletes the value, or is
 *     empty. Equality ignores it
 */
public record CacheKey(long high, long low, String sourceUri) {
  private static final int DIGITS_PER_WORD = 16;

  CacheKey(long high, long low) {
    this(high, low, "");
  }

  /** Returns the key of {@code parts}, the first of which names the kind of value. */
  public static CacheKey of(String... parts) {
    return parseKey(ContentDigest.computeId(parts));
  }

  static CacheKey parseKey(String hexDigits) {
    return new CacheKey(
        HexFormat.fromHexDigitsToLong(hexDigits, 0, DIGITS_PER_WORD),
        HexFormat.fromHexDigitsToLong(hexDigits, DIGITS_PER_WORD, 2 * DIGITS_PER_WORD));
  }

  /** Returns this key for an entry that {@link ContentCache#pinLayouts} pins with its layout. */
  public CacheKey withLayout(String layoutId) {
    return new CacheKey(
        ((long) computeLayoutTag(layoutId) << Integer.SIZE) | (high >>> Integer.SIZE),
        low,
        sourceUri);
  }

  /**
   * The tag is a part of the key, so it survives restarts and copies. A collision only pins more.
   */
  int getLayoutTag() {
    return (int) (high >>> Integer.SIZE);
  }

  static int computeLayoutTag(String layoutId) {
    return of("layout", layoutId).getLayoutTag();
  }

  public CacheKey withSourceUri(String uri) {
    return new CacheKey(high, low, uri);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CacheKey key && high == key.high && low == key.low;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(high);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
