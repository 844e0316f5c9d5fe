package dev.waybill.execution.window;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.aggregate.NullCombiner;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes a function that returns its first argument at another row, the source row. */
abstract class ValueEvaluator implements WindowEvaluator {
  /** The source row of a result that has none. */
  static final long NO_ROW = -1;

  private final Operand valueOperand;
  private final Operand offsetOperand;
  private final @Nullable Operand filter;
  private final boolean ignoresNulls;
  private final NullCombiner nullCombiner = new NullCombiner();
  private CountedRows countedRows = CountedRows.ALL;
  private long[] sourceRows = new long[0];
  private boolean[] lacksSource = new boolean[0];

  ValueEvaluator(Window node, WindowCall call, boolean ignoresNulls) {
    List<Column> columns = node.input().outputs();
    valueOperand = new Operand(call.arguments().getFirst(), columns);
    offsetOperand =
        new Operand(
            call.arguments().size() > 1 ? call.arguments().get(1) : Literal.of(Type.BIGINT, 1L),
            columns);
    filter = Operand.createFilter(call, columns);
    this.ignoresNulls = ignoresNulls;
  }

  /** Writes the source row of each row whose element of {@code offsets} is not NULL. */
  abstract void findSourceRows(
      WindowBlock block, CountedRows counted, long[] offsets, long[] sources);

  /** Returns the final results, given those that are NULL where a row {@code lacksSource}. */
  Vector applyDefaults(WindowBlock block, Vector results, boolean[] lacksSource) {
    return results;
  }

  @Override
  public final Vector evaluateBlock(WindowBlock block) {
    if ((ignoresNulls || filter != null) && block.getIndex() == 0) {
      countedRows = new FilteredRows(block.getRows(), ignoresNulls ? valueOperand : null, filter);
    }
    int rowCount = block.getRowCount();
    if (sourceRows.length < rowCount) {
      sourceRows = block.reserveArray(sourceRows);
      lacksSource = new boolean[sourceRows.length];
    }
    var offsets = (LongVector) offsetOperand.getCurrentValues(block);
    findSourceRows(block, countedRows, offsets.values(), sourceRows);
    replaceMissingSources(block.getStartRow(), rowCount);
    Vector values = valueOperand.readRows(block.getRows(), sourceRows, rowCount);
    Vector results =
        applyDefaults(block, nullCombiner.addNulls(values, lacksSource, rowCount), lacksSource);
    return nullCombiner.addNulls(results, offsets.nulls(), rowCount);
  }

  /** Flags each {@link #NO_ROW} and replaces it with {@code readableRow}. */
  private void replaceMissingSources(long readableRow, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long source = sourceRows[row];
      lacksSource[row] = (int) (source >>> 63) != 0;
      sourceRows[row] = source + ((readableRow - NO_ROW) & (source >> 63));
    }
  }
}
