package dev.waybill.storage.decoder;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.NullVectors;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.ViewSelector;
import dev.waybill.storage.parquet.ParquetColumn;
import dev.waybill.storage.parquet.ParquetFile;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.parquet.format.RowGroup;

/** Like {@link ColumnReader}, for a LIST, STRUCT or MAP column of files with one schema. */
public final class NestedColumnReader implements AutoCloseable {
  private final Map<ParquetColumn, LeafReader> leaves = new LinkedHashMap<>();
  private final FieldAssembler assembler;
  private final ViewSelector selector;

  public NestedColumnReader(FieldProjection.Group projection, boolean truncatesNanoseconds) {
    assembler =
        FieldAssembler.create(
            projection,
            0,
            (column, type) ->
                leaves.computeIfAbsent(
                    column, _ -> new LeafReader(column, type, truncatesNanoseconds)));
    selector = new ViewSelector(projection.type());
  }

  /** Positions the reader before the first row of {@code rowGroup}, without I/O. */
  public void startRowGroup(ParquetFile file, RowGroup rowGroup) {
    leaves.values().forEach(leaf -> leaf.startChunk(file, rowGroup));
  }

  /** See {@link ColumnReader#readRows}. The rows between the selected ones are decoded too. */
  public Vector readRows(long firstRow, int[] rows, int count) {
    if (count == 0) {
      return NullVectors.getAllNulls(Type.VARBINARY);
    }
    int spanRowCount = rows[count - 1] + 1;
    leaves.values().forEach(leaf -> leaf.readRows(firstRow, spanRowCount));
    Vector span = assembler.assembleRows(spanRowCount);
    return validateRows(
        count == spanRowCount ? span : selector.selectRows(span, rows, 0, count), rows, count);
  }

  private Vector validateRows(Vector values, int[] rows, int count) {
    Map<Integer, WaybillException> errorsByRow = new HashMap<>();
    leaves.values().forEach(leaf -> leaf.collectErrors(errorsByRow));
    var invalidRows = new BitSet();
    for (int index = 0; !errorsByRow.isEmpty() && index < count; index++) {
      invalidRows.set(index, errorsByRow.containsKey(rows[index]));
    }
    if (!invalidRows.isEmpty()) {
      WaybillException error =
          Objects.requireNonNull(errorsByRow.get(rows[invalidRows.nextSetBit(0)]));
      throw new InvalidValuesException(error, values, invalidRows, null);
    }
    return values;
  }

  public long getRetainedBytes() {
    return leaves.values().stream().mapToLong(LeafReader::getRetainedBytes).sum();
  }

  @Override
  public void close() {
    leaves.values().forEach(LeafReader::close);
  }
}
