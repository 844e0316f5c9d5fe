package dev.waybill.function.evaluation;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.function.kernel.RowIndexes;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results of an expression over a few string columns, for each combination of the entries of
 * their current dictionaries.
 *
 * <p>The index of a combination has one digit per column, the first column's being the most
 * significant. A digit is a dictionary id, or the entry count for NULL.
 */
final class DictionaryCache {
  static final int MAX_COLUMN_COUNT = 4;

  /** With more combinations, rows are evaluated directly, which bounds the size of the results. */
  private static final int MAX_RESULT_COUNT = (1 << 16) + 1;

  /** Bounds the strings of all combinations, which are evaluated as one batch. */
  private static final long MAX_COMBINED_BYTES = 2 << 20;

  private final Expression expression;
  private final List<Column> columns;
  private final List<ValueNode> inputs;
  private final KernelProvider kernels;
  private final @Nullable BytesVector[] dictionaries;
  private final RowIndexes resultIndexes = new RowIndexes();
  private @Nullable CompiledProjection evaluator;
  private @Nullable Vector results;
  private int resultCount;

  /** The rows to see before the dictionaries are evaluated, so that rarely used ones never are. */
  private long remainingRowCount;

  /** {@code inputs} are the nodes of {@code columns}. */
  DictionaryCache(
      Expression expression, List<Column> columns, List<ValueNode> inputs, KernelProvider kernels) {
    this.expression = expression;
    this.columns = columns;
    this.inputs = inputs;
    this.kernels = kernels;
    dictionaries = new BytesVector[columns.size()];
  }

  boolean hasOneColumn() {
    return columns.size() == 1;
  }

  /**
   * Returns an immutable vector with the result for each combination, or null if the caller must
   * evaluate its {@code rowCount} rows directly.
   */
  @SuppressWarnings("ReferenceEquality") // Dictionaries are cached by identity.
  @Nullable Vector findResults(int rowCount) {
    for (ValueNode input : inputs) {
      if (!(input.getVector() instanceof DictionaryVector)) {
        return null;
      }
    }
    for (int index = 0; index < dictionaries.length; index++) {
      if (getInput(index).dictionary() != dictionaries[index]) {
        replaceDictionaries();
      }
    }
    remainingRowCount -= rowCount;
    if (results == null && remainingRowCount < 0) {
      try {
        results = evaluateCombinations();
      } catch (WaybillException _) {
        // No row may use the failing combination, so evaluation by row decides whether to fail.
        remainingRowCount = Long.MAX_VALUE;
      }
    }
    return results;
  }

  /** Returns the length of the vector that {@link #findResults} returned. */
  int getResultCount() {
    return resultCount;
  }

  /** Returns the index in the results for each of the first {@code rowCount} rows. */
  int[] getResultIndexes(int rowCount) {
    if (hasOneColumn() && getInput(0).nulls() == null) {
      return getInput(0).ids();
    }
    int[] indexes = resultIndexes.reserve(rowCount);
    Arrays.fill(indexes, 0, rowCount, 0);
    for (int index = 0; index < dictionaries.length; index++) {
      DictionaryVector input = getInput(index);
      boolean[] nulls = input.nulls();
      if (nulls == null) {
        appendDigits(input.ids(), input.entryCount() + 1, rowCount, indexes);
      } else {
        appendNullableDigits(input.ids(), nulls, input.entryCount(), rowCount, indexes);
      }
    }
    return indexes;
  }

  private static void appendDigits(int[] ids, int radix, int rowCount, int[] indexes) {
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = indexes[row] * radix + ids[row];
    }
  }

  private static void appendNullableDigits(
      int[] ids, boolean[] nulls, int nullDigit, int rowCount, int[] indexes) {
    for (int row = 0; row < rowCount; row++) {
      indexes[row] =
          indexes[row] * (nullDigit + 1) + Math.max(ids[row], (nulls[row] ? 1 : 0) * nullDigit);
    }
  }

  private DictionaryVector getInput(int index) {
    return (DictionaryVector) inputs.get(index).getVector();
  }

  private void replaceDictionaries() {
    long count = 1;
    long meanBytes = 0;
    for (int index = 0; index < dictionaries.length; index++) {
      BytesVector dictionary = getInput(index).dictionary();
      int entryCount = getInput(index).entryCount();
      dictionaries[index] = dictionary;
      count = Math.min(count * (entryCount + 1), MAX_RESULT_COUNT + 1);
      meanBytes += (dictionary.offsets()[entryCount] - dictionary.offsets()[0]) / (entryCount + 1);
    }
    results = null;
    resultCount = (int) count;
    boolean isTooLarge = count > MAX_RESULT_COUNT || count * meanBytes > MAX_COMBINED_BYTES;
    remainingRowCount = isTooLarge ? Long.MAX_VALUE : (count - 1) * columns.size();
  }

  private Vector evaluateCombinations() {
    var combinations = new Vector[dictionaries.length];
    int stride = 1;
    for (int index = combinations.length - 1; index >= 0; index--) {
      combinations[index] =
          enumerateEntries(getInput(index), stride, columns.get(index).type().isNested());
      stride *= getInput(index).entryCount() + 1;
    }
    if (evaluator == null) {
      evaluator =
          new CompiledProjection(List.of(expression), new NodeCompiler(columns, false, kernels));
    }
    VectorBuilder copy = VectorBuilder.create(expression.type());
    copy.appendRange(evaluator.evaluate(new Batch(resultCount, combinations)), 0, resultCount);
    return copy.build();
  }

  /** Returns a column that cycles through the entries and NULL, {@code stride} rows of each. */
  private Vector enumerateEntries(DictionaryVector input, int stride, boolean isNested) {
    int[] ids = new int[resultCount];
    boolean[] nulls = new boolean[resultCount];
    for (int row = 0; row < resultCount; row++) {
      int digit = row / stride % (input.entryCount() + 1);
      // An empty entry of a nested type is the placeholder of a NULL row.
      nulls[row] =
          digit == input.entryCount() || (isNested && input.dictionary().getLength(digit) == 0);
      ids[row] = nulls[row] ? 0 : digit;
    }
    return new DictionaryVector(input.dictionary(), input.entryCount(), ids, nulls);
  }
}
