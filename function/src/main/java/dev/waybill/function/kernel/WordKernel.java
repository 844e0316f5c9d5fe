package dev.waybill.function.kernel;

import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.plan.expression.Call;
import java.time.DateTimeException;
import java.util.function.LongBinaryOperator;

/**
 * A function of one or two 64-bit words, with the error conventions of {@link RowFunction} and less
 * overhead. The operator receives the first and the last 64-bit argument, which may be the same.
 */
public final class WordKernel implements Kernel {
  private final Call call;
  private final LongBinaryOperator operator;
  private final ResultBuffer buffer = new ResultBuffer();

  public WordKernel(Call call, LongBinaryOperator operator) {
    this.call = call;
    this.operator = operator;
  }

  @Override
  public Vector apply(Vector[] arguments, int rowCount) {
    int leftIndex = arguments[0] instanceof LongVector ? 0 : 1;
    long[] left = Words.getLow(arguments[leftIndex]);
    long[] right =
        arguments[arguments.length - 1] instanceof LongVector last ? last.values() : left;
    long[] result = buffer.reserveValues(rowCount);
    boolean[] nulls = buffer.mergeNulls(arguments, rowCount);
    int row = 0;
    try {
      for (; row < rowCount; row++) {
        result[row] = nulls != null && nulls[row] ? 0 : operator.applyAsLong(left[row], right[row]);
      }
    } catch (ArithmeticException | DateTimeException | IllegalArgumentException e) {
      throw CallErrors.translateFailure(call, arguments, row, e);
    }
    return new LongVector(result, nulls);
  }
}
