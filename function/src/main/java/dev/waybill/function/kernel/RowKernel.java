package dev.waybill.function.kernel;

import dev.waybill.common.thread.Cancellation;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.plan.expression.Call;
import java.time.DateTimeException;

/** The shared loop of the functions that have no kernel of their own. */
public final class RowKernel implements Kernel {
  private final Call call;
  private final boolean propagatesNull;
  private final RowFunction function;
  private final VectorBuilder result;
  private final Row row;
  private final ResultBuffer nullBuffer = new ResultBuffer();

  /** If {@code propagatesNull}, {@code function} does not see rows that have a NULL argument. */
  public RowKernel(Call call, boolean propagatesNull, RowFunction function) {
    this.call = call;
    this.propagatesNull = propagatesNull;
    this.function = function;
    result = VectorBuilder.create(call.type());
    row = new Row(call, result);
  }

  @Override
  public Vector apply(Vector[] arguments, int rowCount) {
    boolean[] nulls = propagatesNull ? nullBuffer.mergeNulls(arguments, rowCount) : null;
    result.reset();
    result.reserveRows(rowCount);
    row.setArguments(arguments);
    Cancellation cancellation = Cancellation.getCurrent();
    int rowIndex = 0;
    try {
      for (; rowIndex < rowCount; rowIndex++) {
        if (nulls != null && nulls[rowIndex]) {
          result.appendNull();
        } else {
          cancellation.checkCanceled();
          row.setRowIndex(rowIndex);
          function.computeRow(row);
        }
      }
    } catch (ArithmeticException | DateTimeException | IllegalArgumentException e) {
      throw CallErrors.translateFailure(call, arguments, rowIndex, e);
    }
    return result.build();
  }
}
