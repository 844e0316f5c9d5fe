package dev.waybill.execution.hash;

import dev.waybill.common.encoding.ColumnSketches;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sketches the columns whose distinct count a sample may miss: integers and strings. */
public final class KeySketcher {
  private final ColumnSketches sketches = new ColumnSketches();
  private final Map<Integer, RowHasher> hashersByColumnIndex = new LinkedHashMap<>();

  public KeySketcher(List<Type> types) {
    for (int index = 0; index < types.size(); index++) {
      Type type = types.get(index);
      if (type.equals(Type.BIGINT) || type.equals(Type.INTEGER) || type.equals(Type.VARCHAR)) {
        hashersByColumnIndex.put(
            index, new RowHasher(List.of(type), RowHasher.RUNTIME_FILTER_SEED));
      }
    }
  }

  public void addBatch(Batch batch) {
    hashersByColumnIndex.forEach((index, hasher) -> {
      long[] hashes = hasher.hashRows(new Vector[] {batch.getColumn(index)}, batch.rowCount());
      mixLowBits(hashes, batch.rowCount());
      sketches.addHashes(index, hashes, batch.rowCount());
    });
  }

  public byte[] encodeSketches() {
    return sketches.encodeSketches();
  }

  /** Only the high bits of a row's hash are uniform, but the low ones select a register. */
  private static void mixLowBits(long[] hashes, int count) {
    for (int row = 0; row < count; row++) {
      hashes[row] ^= hashes[row] >>> Integer.SIZE;
    }
  }
}
