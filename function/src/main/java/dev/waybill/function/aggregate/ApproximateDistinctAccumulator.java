package dev.waybill.function.aggregate;

import dev.waybill.common.math.DistinctSketch;
import dev.waybill.common.math.Hashes;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.order.ValueOrder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps one {@link DistinctSketch} per group. */
final class ApproximateDistinctAccumulator extends ArrayAccumulator {
  private static final int REGISTER_COUNT = 4096;
  private static final DistinctSketch EMPTY_SKETCH = new DistinctSketch(REGISTER_COUNT);

  private final ValueOrder order;
  private final BytesVectorBuilder stateOutput = new BytesVectorBuilder();
  private final LongScratch resultOutput = new LongScratch();
  private @Nullable DistinctSketch[] sketches = new DistinctSketch[0];
  private long sketchBytes;

  ApproximateDistinctAccumulator(Type type) {
    order = ValueOrder.of(type);
  }

  @Override
  public void addRows(int[] groupIds, Vector[] arguments, int rowCount) {
    boolean[] nulls = arguments[0].nulls();
    for (int row = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        DistinctSketch sketch = getWritableSketch(groupIds[row]);
        sketchBytes -= sketch.getRetainedBytes();
        sketch.addHash(hashValue(arguments[0], row));
        sketchBytes += sketch.getRetainedBytes();
      }
    }
  }

  @Override
  public void addStates(int[] groupIds, Vector[] states, int rowCount) {
    var serialized = (StringVector) states[0];
    for (int row = 0; row < rowCount; row++) {
      if (!serialized.isNull(row)) {
        addSerialized(
            groupIds[row],
            ByteBuffer.wrap(
                serialized.data(), serialized.getStart(row), serialized.getLength(row)));
      }
    }
  }

  @Override
  public void mergeGroups(int[] targetIds, int[] sourceIds, int count) {
    for (int index = 0; index < count; index++) {
      addSerialized(targetIds[index], ByteBuffer.wrap(getSketch(sourceIds[index]).toBytes()));
    }
  }

  @Override
  public Vector[] convertToStates(Vector[] arguments, int rowCount) {
    byte[] bytes = new byte[Long.BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    stateOutput.reset();
    for (int row = 0; row < rowCount; row++) {
      buffer.putLong(0, hashValue(arguments[0], row));
      stateOutput.appendBytes(bytes, 0, arguments[0].isNull(row) ? 0 : bytes.length);
    }
    return new Vector[] {stateOutput.build()};
  }

  @Override
  public Vector[] getStates(int startGroupId, int count) {
    stateOutput.reset();
    for (int row = 0; row < count; row++) {
      byte[] bytes = getSketch(startGroupId + row).toBytes();
      stateOutput.appendBytes(bytes, 0, bytes.length);
    }
    return new Vector[] {stateOutput.build()};
  }

  @Override
  public Vector getResults(int startGroupId, int count) {
    long[] estimates = resultOutput.getArray(count);
    for (int row = 0; row < count; row++) {
      estimates[row] = getSketch(startGroupId + row).estimateCount();
    }
    return new LongVector(estimates, null);
  }

  @Override
  public void clearGroups(int startGroupId, int endGroupId) {
    for (int groupId = startGroupId; groupId < endGroupId; groupId++) {
      DistinctSketch sketch = sketches[groupId];
      if (sketch != null) {
        sketchBytes -= sketch.getRetainedBytes();
        sketches[groupId] = null;
      }
    }
  }

  @Override
  public long getRetainedBytes() {
    return (long) Integer.BYTES * sketches.length + sketchBytes;
  }

  @Override
  List<Type> getStateTypes() {
    return List.of(Type.VARBINARY);
  }

  @Override
  void resizeArrays(int newCapacity) {
    sketches = Arrays.copyOf(sketches, newCapacity);
  }

  private DistinctSketch getSketch(int groupId) {
    return Objects.requireNonNullElse(sketches[groupId], EMPTY_SKETCH);
  }

  private DistinctSketch getWritableSketch(int groupId) {
    DistinctSketch sketch = sketches[groupId];
    if (sketch == null) {
      sketch = new DistinctSketch(REGISTER_COUNT);
      sketches[groupId] = sketch;
      sketchBytes += sketch.getRetainedBytes();
    }
    return sketch;
  }

  private void addSerialized(int groupId, ByteBuffer buffer) {
    DistinctSketch sketch = getWritableSketch(groupId);
    sketchBytes -= sketch.getRetainedBytes();
    sketch.addSerialized(buffer);
    sketchBytes += sketch.getRetainedBytes();
  }

  /** Returns a hash in which, unlike in the hash of a key table, all 64 bits are uniform. */
  private long hashValue(Vector vector, int row) {
    return switch (vector) {
      case LongVector longs ->
          mixBits(
              order == ValueOrder.DOUBLE
                  ? ValueOrder.normalizeDouble(longs.values()[row])
                  : longs.values()[row]);
      case Int128Vector words ->
          mixBits(mixBits(order.getMajorWord(words, row)) + order.getMinorWord(words, row));
      case StringVector strings ->
          mixBits(Hashes.hashBytes(strings.data(), strings.getStart(row), strings.getLength(row)));
    };
  }

  /** The SplitMix64 output function, a bijection. */
  private static long mixBits(long value) {
    long bits = value + 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}
