package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;

/** Joins strings with a separator. */
final class StringConcatenationAccumulator implements SortedAccumulator {
  private final ByteArrayOutputStream text = new ByteArrayOutputStream();
  private byte @Nullable [] separator = {','};
  private boolean isEmpty = true;

  @Override
  public void setParameter(Vector parameter, int row) {
    separator = (byte[]) Values.getValue(Type.VARBINARY, parameter, row);
  }

  @Override
  public void startGroup(long rowCount) {
    text.reset();
    isEmpty = true;
  }

  @Override
  public void addRows(Vector input, int startRow, int endRow) {
    if (separator == null) {
      return;
    }
    var values = (StringVector) input;
    for (int row = startRow; row < endRow; row++) {
      text.write(separator, 0, isEmpty ? 0 : separator.length);
      text.write(values.data(), values.getStart(row), values.getLength(row));
      isEmpty = false;
    }
  }

  @Override
  public void appendResult(VectorBuilder output) {
    Values.appendValue(Type.VARBINARY, output, isEmpty ? null : text.toByteArray());
  }

  @Override
  public long getRetainedBytes() {
    // The stream's spare capacity and the copy in appendResult each require as much as the text.
    return 3L * text.size();
  }
}
