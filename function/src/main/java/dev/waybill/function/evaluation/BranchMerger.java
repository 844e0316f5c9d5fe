package dev.waybill.function.evaluation;

import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.kernel.ResultBuffer;
import dev.waybill.function.kernel.RowIndexes;
import dev.waybill.function.kernel.Words;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assembles the result of CASE or COALESCE from its branches. A later write to a row wins. */
abstract class BranchMerger {
  static BranchMerger create(Type type, List<Expression> branches) {
    if (type.getPhysicalType() != PhysicalType.BYTES) {
      return new FixedWidthMerger(type);
    }
    List<@Nullable Object> values = new ArrayList<>();
    for (Expression branch : branches) {
      if (!(branch instanceof Literal literal)) {
        return new StringMerger();
      }
      values.add(literal.getValue());
    }
    return new LiteralStringMerger((BytesVector) Values.createVector(type, values), values.size());
  }

  abstract void startBatch(int rowCount);

  /**
   * Sets each result row {@code rows[index]} to row {@code sourceRows[index]} of {@code source}.
   */
  abstract void writeRows(int branchIndex, Vector source, int[] sourceRows, int[] rows, int count);

  abstract Vector finishBatch();

  /** Returns whether writing a row twice costs little. */
  final boolean supportsCheapOverwrite() {
    return !(this instanceof StringMerger);
  }

  private static final class FixedWidthMerger extends BranchMerger {
    private final Type type;
    private final ResultBuffer lowBuffer = new ResultBuffer();
    private final ResultBuffer highBuffer = new ResultBuffer();
    private int rowCount;
    private long @Nullable [] high;
    private boolean @Nullable [] nulls;

    FixedWidthMerger(Type type) {
      this.type = type;
    }

    @Override
    void startBatch(int rowCount) {
      this.rowCount = rowCount;
      high = null;
      nulls = null;
    }

    @Override
    void writeRows(int branchIndex, Vector source, int[] sourceRows, int[] rows, int count) {
      long[] low = lowBuffer.reserveValues(rowCount);
      long[] sourceLow = Words.getLow(source);
      if (count == rowCount) {
        System.arraycopy(sourceLow, 0, low, 0, count);
        nulls = source.nulls() == null ? null : lowBuffer.copyNulls(source.nulls(), count);
      } else {
        for (int index = 0; index < count; index++) {
          low[rows[index]] = sourceLow[sourceRows[index]];
        }
        writeNulls(source.nulls(), sourceRows, rows, count);
      }
      if (high != null || Words.getHigh(source) != null) {
        long[] highWords = materializeHighWords(low);
        for (int index = 0; index < count; index++) {
          highWords[rows[index]] = Words.getHigh(source, sourceRows[index]);
        }
      }
    }

    @Override
    Vector finishBatch() {
      long[] low = lowBuffer.reserveValues(rowCount);
      boolean[] resultNulls = hasNullRow() ? nulls : null;
      return high == null
          ? Words.createVector(type, low, resultNulls)
          : new Int128Vector(high, low, resultNulls);
    }

    private boolean hasNullRow() {
      for (int row = 0; nulls != null && row < rowCount; row++) {
        if (nulls[row]) {
          return true;
        }
      }
      return false;
    }

    private void writeNulls(
        boolean @Nullable [] sourceNulls, int[] sourceRows, int[] rows, int count) {
      if (sourceNulls != null || nulls != null) {
        nulls = lowBuffer.copyNulls(nulls, rowCount);
        for (int index = 0; index < count; index++) {
          nulls[rows[index]] = sourceNulls != null && sourceNulls[sourceRows[index]];
        }
      }
    }

    private long[] materializeHighWords(long[] low) {
      if (high == null) {
        high = highBuffer.reserveValues(rowCount);
        for (int row = 0; row < rowCount; row++) {
          high[row] = low[row] >> 63;
        }
      }
      return high;
    }
  }

  /** Appends the values in branch order, and then permutes them into row order. */
  private static final class StringMerger extends BranchMerger {
    private final BytesVectorBuilder branchValues = new BytesVectorBuilder();
    private final BytesVectorBuilder result = new BytesVectorBuilder();
    private final RowIndexes valueIndexes = new RowIndexes();
    private int rowCount;

    @Override
    void startBatch(int rowCount) {
      this.rowCount = rowCount;
      branchValues.reset();
    }

    @Override
    void writeRows(int branchIndex, Vector source, int[] sourceRows, int[] rows, int count) {
      int[] indexes = valueIndexes.reserve(rowCount);
      for (int index = 0; index < count; index++) {
        indexes[rows[index]] = branchValues.getRowCount() + index;
      }
      branchValues.appendSelected(source, sourceRows, 0, count);
    }

    @Override
    Vector finishBatch() {
      result.reset();
      result.appendSelected(branchValues.build(), valueIndexes.reserve(rowCount), 0, rowCount);
      return result.build();
    }
  }

  /** Uses the branch index as a dictionary id, when every branch is a literal. */
  private static final class LiteralStringMerger extends BranchMerger {
    private final BytesVector dictionary;
    private final int entryCount;
    private final RowIndexes ids = new RowIndexes();
    private final ResultBuffer nullBuffer = new ResultBuffer();
    private int rowCount;
    private boolean @Nullable [] nulls;

    LiteralStringMerger(BytesVector literals, int entryCount) {
      dictionary = new BytesVector(literals.data(), literals.offsets(), null);
      this.entryCount = entryCount;
    }

    @Override
    void startBatch(int rowCount) {
      this.rowCount = rowCount;
      nulls = null;
    }

    @Override
    void writeRows(int branchIndex, Vector source, int[] sourceRows, int[] rows, int count) {
      int[] resultIds = ids.reserve(rowCount);
      for (int index = 0; index < count; index++) {
        resultIds[rows[index]] = branchIndex;
      }
      boolean isNull = source.nulls() != null;
      if (isNull || nulls != null) {
        nulls = nullBuffer.copyNulls(nulls, rowCount);
        for (int index = 0; index < count; index++) {
          nulls[rows[index]] = isNull;
        }
      }
    }

    @Override
    Vector finishBatch() {
      return new DictionaryVector(dictionary, entryCount, ids.reserve(rowCount), nulls);
    }
  }
}
