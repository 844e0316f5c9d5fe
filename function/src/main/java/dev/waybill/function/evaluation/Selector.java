package dev.waybill.function.evaluation;

import dev.waybill.common.thread.Cancellation;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.kernel.EvaluationBudget;
import dev.waybill.function.kernel.PredicateKernel;
import dev.waybill.function.kernel.RowIndexes;
import java.util.List;

/** Finds the rows of a scope for which a condition has one truth value. */
interface Selector {
  /**
   * Copies the matching elements of the ascending {@code rows[0, count)} to {@code output}, which
   * may be {@code rows}, and returns their count. {@code count} is positive.
   */
  int selectRows(int[] rows, int count, int[] output);

  /** Selects with a kernel, and then removes the rows that have a NULL argument. */
  record ByPredicate(PredicateKernel predicate, List<ValueNode> arguments, boolean expected)
      implements Selector {
    @Override
    public int selectRows(int[] rows, int count, int[] output) {
      Vector[] vectors = ValueNode.getVectors(arguments);
      Cancellation.checkCurrent();
      EvaluationBudget.chargeArguments(vectors, rows, count);
      int outputCount = predicate.selectRows(vectors, expected, rows, count, output);
      for (Vector vector : vectors) {
        outputCount = RowIndexes.selectByFlag(vector.nulls(), false, output, outputCount, output);
      }
      return outputCount;
    }
  }

  /** Selects the rows whose NULL flag equals {@code expected}. */
  record ByNullFlag(ValueNode operand, boolean expected) implements Selector {
    @Override
    public int selectRows(int[] rows, int count, int[] output) {
      return RowIndexes.selectByFlag(operand.getVector().nulls(), expected, rows, count, output);
    }
  }

  /** Selects the rows that all operands select. */
  record Intersection(List<Selector> operands) implements Selector {
    @Override
    public int selectRows(int[] rows, int count, int[] output) {
      int outputCount = operands.getFirst().selectRows(rows, count, output);
      for (int index = 1; index < operands.size() && outputCount > 0; index++) {
        outputCount = operands.get(index).selectRows(output, outputCount, output);
      }
      return outputCount;
    }
  }

  /** Selects the rows that any operand selects. An operand sees only the unselected rows. */
  final class Union implements Selector {
    private final List<Selector> operands;
    private final RowIndexes remainingRows = new RowIndexes();
    private final RowIndexes matchedRows = new RowIndexes();
    private final RowSubtractor subtractor = new RowSubtractor();

    Union(List<Selector> operands) {
      this.operands = operands;
    }

    @Override
    public int selectRows(int[] rows, int count, int[] output) {
      int[] matched = matchedRows.reserve(count);
      int[] remaining = remainingRows.reserve(count);
      int remainingCount = RowIndexes.copyRows(rows, count, remaining);
      for (int index = 0; index < operands.size() && remainingCount > 0; index++) {
        int matchedCount = operands.get(index).selectRows(remaining, remainingCount, matched);
        remainingCount =
            subtractor.subtractRows(remaining, remainingCount, matched, matchedCount, remaining);
      }
      return subtractor.subtractRows(rows, count, remaining, remainingCount, output);
    }
  }

  /** Runs a selector in a child scope that has only the candidate rows. */
  final class InChildScope implements Selector {
    private final RowScope childScope;
    private final Selector selector;
    private final RowIndexes childRows = new RowIndexes();

    InChildScope(RowScope childScope, Selector selector) {
      this.childScope = childScope;
      this.selector = selector;
    }

    @Override
    public int selectRows(int[] rows, int count, int[] output) {
      childScope.bindRows(rows, count);
      int[] selected = childRows.reserve(count);
      int selectedCount = selector.selectRows(RowIndexes.getIdentity(count), count, selected);
      for (int index = 0; index < selectedCount; index++) {
        output[index] = rows[selected[index]];
      }
      return selectedCount;
    }
  }
}
