package dev.waybill.execution.join;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.Evaluator;
import dev.waybill.function.order.ValueOrder;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A conjunct of a residual that implies {@code buildValue <= probeValue}, or {@code >=} if {@code
 * isReversed}.
 */
record Inequality(Expression buildValue, Expression probeValue, boolean isReversed) {
  /** Returns at most one inequality of each direction. */
  static List<Inequality> findInequalities(Join join) {
    Map<Boolean, Inequality> byDirection = new TreeMap<>();
    for (Expression conjunct : Expressions.splitUnwrappedConjuncts(join.residual())) {
      if (conjunct instanceof Call call
          && call.function() instanceof ComparisonOperator operator
          && (operator.isLowerBound() || operator.isUpperBound())) {
        for (int buildIndex = 0; buildIndex < 2; buildIndex++) {
          Expression build = call.arguments().get(buildIndex);
          Expression probe = call.arguments().get(1 - buildIndex);
          boolean isReversed = operator.isLowerBound() == (buildIndex == 0);
          if (isOperand(build, join.right()) && isOperand(probe, join.left())) {
            byDirection.putIfAbsent(isReversed, new Inequality(build, probe, isReversed));
          }
        }
      }
    }
    return List.copyOf(byDirection.values());
  }

  /**
   * Converts one side's values to words such that the inequality implies {@code buildWord <=
   * probeWord}. Returns false if the evaluation fails, because only an evaluation of the residual
   * for a pair with equal keys may fail the query.
   *
   * @param prefix the bytes with which all strings of the build side start
   */
  boolean tryComputeWords(
      Evaluator evaluator, Batch rows, byte[] prefix, long nullWord, long[] words, int offset) {
    Vector values;
    try {
      values = evaluator.evaluate(rows);
    } catch (WaybillException _) {
      return false;
    }
    long inversion = isReversed ? -1 : 0;
    for (int row = 0; row < rows.rowCount(); row++) {
      words[offset + row] =
          values.isNull(row) ? nullWord : computeWord(values, row, prefix) ^ inversion;
    }
    return true;
  }

  /**
   * Returns the 8 bytes after {@code prefix}, or an extreme word for a string without that prefix.
   */
  private static long computeStringWord(StringVector strings, int row, byte[] prefix) {
    byte[] data = strings.data();
    int start = strings.getStart(row) + prefix.length;
    int end = strings.getEnd(row);
    int comparison =
        Arrays.compareUnsigned(
            data, strings.getStart(row), Math.min(start, end), prefix, 0, prefix.length);
    if (comparison != 0) {
      return comparison < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    long word = 0;
    for (int index = start; index < start + Long.BYTES; index++) {
      word = word << Byte.SIZE | (index < end ? Byte.toUnsignedInt(data[index]) : 0);
    }
    return word ^ Long.MIN_VALUE;
  }

  private long computeWord(Vector values, int row, byte[] prefix) {
    if (values instanceof StringVector strings) {
      return computeStringWord(strings, row, prefix);
    }
    if (values instanceof Int128Vector decimals) {
      long low = decimals.low()[row];
      long high = decimals.getHigh(row);
      return high == low >> 63 ? low : Long.MAX_VALUE ^ (high >> 63);
    }
    long value = ((LongVector) values).values()[row];
    return buildValue.type().isFloatingPoint() ? ValueOrder.normalizeDouble(value) : value;
  }

  private static boolean isOperand(Expression value, PlanNode input) {
    return !value.type().isInterval()
        && !value.type().isNested()
        && JoinLayout.readsOnlyInput(value, input);
  }
}
