package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.kernel.HllSketches;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.hll.TgtHllType;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one of {@link HllSketches} per group. Its arguments are a value and the size of the sketch,
 * or a sketch and whether other sizes are allowed. A state is that flag, and then the sketch.
 */
final class HllAccumulator extends ArrayAccumulator {
  private static final int OVERHEAD_BYTES = 200;

  private final boolean readsSketches;
  private final BytesVectorBuilder output = new BytesVectorBuilder();
  private @Nullable HllUnion[] unions = new HllUnion[0];
  private boolean allowsOtherSize;
  private long sketchBytes;

  HllAccumulator(boolean readsSketches) {
    this.readsSketches = readsSketches;
  }

  @Override
  public void addRows(int[] groupIds, Vector[] arguments, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      if (!arguments[0].isNull(row) && !arguments[1].isNull(row)) {
        int groupId = groupIds[row];
        sketchBytes -= measureSketch(groupId);
        unions[groupId] = addRow(unions[groupId], arguments, row);
        sketchBytes += measureSketch(groupId);
      }
    }
  }

  @Override
  public void addStates(int[] groupIds, Vector[] states, int rowCount) {
    var bytes = (StringVector) states[0];
    for (int row = 0; row < rowCount; row++) {
      if (!bytes.isNull(row)) {
        allowsOtherSize |= bytes.data()[bytes.getStart(row)] != 0;
        mergeSketch(
            groupIds[row],
            HllSketches.decodeSketch(
                Arrays.copyOfRange(bytes.data(), bytes.getStart(row) + 1, bytes.getEnd(row))));
      }
    }
  }

  @Override
  public void mergeGroups(int[] targetIds, int[] sourceIds, int count) {
    for (int index = 0; index < count; index++) {
      HllUnion source = unions[sourceIds[index]];
      if (source != null) {
        mergeSketch(targetIds[index], source.getResult(TgtHllType.HLL_8));
      }
    }
  }

  @Override
  public Vector[] convertToStates(Vector[] arguments, int rowCount) {
    return new Vector[] {
      encodeSketches(
          rowCount,
          row ->
              arguments[0].isNull(row) || arguments[1].isNull(row)
                  ? null
                  : addRow(null, arguments, row),
          /* isState= */ true)
    };
  }

  @Override
  public Vector[] getStates(int startGroupId, int count) {
    return new Vector[] {
      encodeSketches(count, row -> unions[startGroupId + row], /* isState= */ true)
    };
  }

  @Override
  public Vector getResults(int startGroupId, int count) {
    return encodeSketches(count, row -> unions[startGroupId + row], /* isState= */ false);
  }

  @Override
  public void clearGroups(int startGroupId, int endGroupId) {
    for (int groupId = startGroupId; groupId < endGroupId; groupId++) {
      sketchBytes -= measureSketch(groupId);
      unions[groupId] = null;
    }
  }

  @Override
  public long getRetainedBytes() {
    return (long) Integer.BYTES * unions.length + sketchBytes;
  }

  @Override
  List<Type> getStateTypes() {
    return List.of(Type.VARBINARY);
  }

  @Override
  void resizeArrays(int newCapacity) {
    unions = Arrays.copyOf(unions, newCapacity);
  }

  private HllUnion addRow(@Nullable HllUnion union, Vector[] arguments, int row) {
    long parameter = ((LongVector) arguments[1]).values()[row];
    byte[] bytes =
        arguments[0] instanceof StringVector values
            ? Arrays.copyOfRange(values.data(), values.getStart(row), values.getEnd(row))
            : null;
    if (readsSketches) {
      allowsOtherSize |= parameter != 0;
      return HllSketches.mergeSketch(
          union, HllSketches.decodeSketch(Objects.requireNonNull(bytes)), allowsOtherSize);
    }
    HllUnion result = union == null ? HllSketches.createUnion(parameter) : union;
    if (bytes == null) {
      result.update(((LongVector) arguments[0]).values()[row]);
    } else {
      result.update(bytes);
    }
    return result;
  }

  private void mergeSketch(int groupId, HllSketch sketch) {
    sketchBytes -= measureSketch(groupId);
    unions[groupId] = HllSketches.mergeSketch(unions[groupId], sketch, allowsOtherSize);
    sketchBytes += measureSketch(groupId);
  }

  private long measureSketch(int groupId) {
    HllUnion union = unions[groupId];
    return union == null ? 0 : OVERHEAD_BYTES + union.getUpdatableSerializationBytes();
  }

  private Vector encodeSketches(
      int count, IntFunction<@Nullable HllUnion> sketches, boolean isState) {
    output.reset();
    for (int row = 0; row < count; row++) {
      HllUnion union = sketches.apply(row);
      if (union == null) {
        output.appendNull();
      } else {
        byte[] bytes = HllSketches.encodeSketch(union);
        if (isState) {
          byte flag = (byte) (allowsOtherSize ? 1 : 0);
          bytes = ByteBuffer.allocate(1 + bytes.length).put(flag).put(bytes).array();
        }
        output.appendBytes(bytes, 0, bytes.length);
      }
    }
    return output.build();
  }
}
