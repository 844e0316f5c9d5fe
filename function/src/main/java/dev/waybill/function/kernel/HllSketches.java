package dev.waybill.function.kernel;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.hll.TgtHllType;
import org.jspecify.annotations.Nullable;

/**
 * Converts the HyperLogLog sketches of Apache DataSketches, which Spark stores, to and from bytes.
 */
public final class HllSketches {
  public static final int DEFAULT_INDEX_BITS = 12;

  // The layout of the library's serial version 1.
  private static final int FLAGS_OFFSET = 5;
  private static final int MODE_OFFSET = 7;
  private static final int MODE_MASK = 3;
  private static final int HLL_MODE = 2;
  private static final int OUT_OF_ORDER_FLAG = 16;
  private static final int RUNNING_ESTIMATE_OFFSET = 8;

  private HllSketches() {}

  public static HllSketch decodeSketch(byte[] bytes) {
    try {
      return HllSketch.heapify(bytes);
    } catch (RuntimeException | AssertionError e) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The value of %d bytes is no HLL sketch".formatted(bytes.length),
          e);
    }
  }

  public static HllUnion createUnion(long indexBits) {
    if (indexBits < 4 || indexBits > 21) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT, "lgConfigK must be between 4 and 21, but is " + indexBits);
    }
    return new HllUnion((int) indexBits);
  }

  /**
   * Adds {@code sketch} to {@code union}, or to a new one, and returns that. It has the smaller of
   * their sizes.
   */
  public static HllUnion mergeSketch(
      @Nullable HllUnion union, HllSketch sketch, boolean allowsOtherSize) {
    HllUnion result = union;
    if (union != null && union.getLgConfigK() != sketch.getLgConfigK() && !allowsOtherSize) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "Sketches with different values of lgConfigK can be combined only with allowDifferentLgConfigK");
    } else if (union == null || sketch.getLgConfigK() < union.getLgConfigK()) {
      result = createUnion(sketch.getLgConfigK());
      if (union != null) {
        result.update(union.getResult(TgtHllType.HLL_8));
      }
    }
    Objects.requireNonNull(result).update(sketch);
    return result;
  }

  /**
   * Returns bytes that depend only on the set of the added values. The library's own depend on
   * their order, through the order of a small sketch's hashes and the running estimate of a large
   * one.
   */
  public static byte[] encodeSketch(HllUnion union) {
    byte[] content = union.getResult(TgtHllType.HLL_8).toCompactByteArray();
    ByteBuffer bytes = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    if ((bytes.get(MODE_OFFSET) & MODE_MASK) == HLL_MODE) {
      bytes
          .put(FLAGS_OFFSET, (byte) (bytes.get(FLAGS_OFFSET) | OUT_OF_ORDER_FLAG))
          .putDouble(RUNNING_ESTIMATE_OFFSET, 0);
    } else {
      IntBuffer hashes = bytes.position(bytes.get(0) * Integer.BYTES).asIntBuffer();
      int[] sorted = new int[hashes.remaining()];
      hashes.get(0, sorted);
      Arrays.sort(sorted);
      hashes.put(0, sorted);
    }
    return content;
  }
}
