package dev.waybill.sql.rewrite;

import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.SortKey;
import java.util.ArrayList;
import java.util.List;

/**
 * Samples the sort keys from which range boundaries are chosen. The sample is the keys with the
 * smallest hashes, so a recomputed sample, and with it every boundary, is the same.
 */
public final class KeySampler {
  public static final int SAMPLE_ROWS_PER_RANGE = 16;

  /** The results of {@code hash} are uniform from 0 up to this value. */
  private static final double HASH_VALUE_COUNT = 0x1p63;

  private final List<Expression> keysAndHash;
  private final List<Column> outputs;
  private final Column hash;
  private final long sampleSize;
  private final long maxHash;

  /** An input with fewer than {@code minRowCount} rows yields a proportionally smaller sample. */
  public KeySampler(
      List<SortKey> keys, int rangeCount, double minRowCount, ColumnAllocator allocator) {
    List<Column> keyColumns = PlanNodes.getSortColumns(keys);
    keysAndHash = new ArrayList<>(keyColumns);
    keysAndHash.add(
        FunctionRegistry.resolveCall(CoreFunction.HASH, List.<Expression>copyOf(keyColumns)));
    outputs = allocator.createColumns(Column.getTypes(keyColumns));
    hash = allocator.createColumn(Type.BIGINT);
    sampleSize = (long) SAMPLE_ROWS_PER_RANGE * rangeCount;
    maxHash = (long) (HASH_VALUE_COUNT * Math.min(1, sampleSize / minRowCount));
  }

  /** Returns one column per key. */
  public PlanNode sampleKeys(PlanNode input) {
    var hashed = new Project(input, keysAndHash, Lists.union(outputs, List.of(hash)));
    var sampled =
        new Filter(
            hashed,
            Expressions.createComparison(
                ComparisonOperator.LESS_OR_EQUAL, hash, Literal.of(Type.BIGINT, maxHash)));
    var bounded =
        new Limit(
            new Sort(sampled, List.of(PlanNodes.createAscendingKey(hash)), outputs), 0, sampleSize);
    return ColumnPruner.pruneColumns(bounded, outputs);
  }
}
