package dev.waybill.common.encoding;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.ByteReader;
import dev.waybill.common.math.DistinctSketch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A mergeable sketch of the distinct values of each column of some rows. */
public final class ColumnSketches {
  /** Gives a standard error of 4.6%. */
  private static final int REGISTER_COUNT = 512;

  private final List<DistinctSketch> sketches = new ArrayList<>();

  /** Returns the encoding of the union of two encoded sets of sketches. */
  public static byte[] mergeSketches(byte[] left, byte[] right) {
    var merged = new ColumnSketches();
    merged.addEncoded(left);
    merged.addEncoded(right);
    return merged.encodeSketches();
  }

  public void addHashes(int columnIndex, long[] hashes, int count) {
    getSketch(columnIndex).addHashes(hashes, count);
  }

  public void addEncoded(byte[] bytes) {
    var input = new ByteReader(bytes);
    for (int columnIndex = 0; input.getRemainingBytes() > 0; columnIndex++) {
      getSketch(columnIndex).addSerialized(ByteBuffer.wrap(input.readSizedBytes()));
    }
  }

  /** Returns 0 for a column that received no hash. */
  public long estimateCount(int columnIndex) {
    return getSketch(columnIndex).estimateCount();
  }

  public byte[] encodeSketches() {
    var output = new ByteOutput();
    sketches.forEach(sketch -> output.writeSizedBytes(sketch.toBytes()));
    return output.toByteArray();
  }

  private DistinctSketch getSketch(int columnIndex) {
    while (sketches.size() <= columnIndex) {
      sketches.add(new DistinctSketch(REGISTER_COUNT));
    }
    return sketches.get(columnIndex);
  }
}
