package dev.waybill.execution.filter;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.execution.ColumnIndexes;
import dev.waybill.execution.LazyBatch;
import dev.waybill.function.ExpressionCompiler;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.RowFilter;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.RuntimeFilter;
import dev.waybill.storage.decoder.InvalidValuesException;
import dev.waybill.storage.scan.ColumnRange;
import dev.waybill.storage.scan.TableReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies the conditions of a {@link FilterChain}, those with the lowest cost per removed row
 * first. Conjuncts that can fail run last, as one condition, which fails only for a row that no
 * conjunct rejects.
 */
public final class AdaptiveFilter implements BatchSink, LazyBatch.Sink {
  private static final int BATCHES_PER_REORDERING = 8;
  private static final Comparator<FilterStep> BY_RANK =
      Comparator.comparingDouble(FilterStep::getRank);

  private final FilterChain chain;
  private final List<Column> inputs;
  private final List<KeyFilter> keyFilters;
  private final List<FilterStep> steps = new ArrayList<>();
  private final int reorderedStepCount;
  private final SelectedColumns columns;
  private final int[] outputIndexes;
  private final BatchSink output;
  private final int[] scratchRows = new int[Batch.MAX_ROW_COUNT];
  private final List<Column> outputs;
  private @Nullable InvalidRowFilter invalidRowFilter;
  private long batchCount;

  public AdaptiveFilter(
      FilterChain chain,
      Function<RuntimeFilter, KeyFilter> keyFilterLookup,
      List<Column> inputs,
      List<Column> outputs,
      BatchSink output) {
    this.chain = chain;
    this.inputs = inputs;
    this.outputs = outputs;
    this.keyFilters = chain.runtimeFilters().stream().map(keyFilterLookup).toList();
    this.columns = new SelectedColumns(Column.getTypes(inputs));
    this.outputIndexes = ColumnIndexes.findIndexes(outputs, inputs);
    this.output = output;

    List<Expression> fallibleConjuncts = new ArrayList<>();
    Map<Set<Column>, List<Expression>> conjunctsByColumns = new LinkedHashMap<>();
    for (Expression conjunct : chain.conjuncts()) {
      if (FunctionRegistry.canFail(conjunct)) {
        fallibleConjuncts.add(conjunct);
      } else {
        conjunctsByColumns
            .computeIfAbsent(Expressions.findColumns(conjunct), _ -> new ArrayList<>())
            .add(conjunct);
      }
    }
    conjunctsByColumns.values().forEach(group -> addCondition(Expressions.createAnd(group)));
    addRuntimeFilters();
    this.reorderedStepCount = steps.size();
    if (!fallibleConjuncts.isEmpty()) {
      addCondition(Expressions.createAnd(fallibleConjuncts));
    }
  }

  @Override
  public void addBatch(Batch batch) {
    columns.startBatch(batch);
    emitBatch(filterBatch());
  }

  @Override
  public void addLazyBatch(LazyBatch batch) {
    columns.startBatch(batch);
    emitBatch(filterBatch());
  }

  /** Returns the accepted rows for {@link #emitBatch}, or null if there are none. */
  @Nullable Batch filterScannedBatch(TableReader cursor, int rowCount) {
    columns.startBatch(cursor, rowCount);
    try {
      return filterBatch();
    } catch (WaybillException e) {
      if (!(e.getCause() instanceof InvalidValuesException)) {
        throw e;
      }
    }
    if (invalidRowFilter == null) {
      invalidRowFilter = new InvalidRowFilter(chain, keyFilters, inputs, outputs);
    }
    invalidRowFilter.removeRows(columns);
    return columns.getRowCount() == 0 ? null : filterBatch();
  }

  void emitBatch(@Nullable Batch batch) {
    if (batch != null) {
      output.addBatch(batch);
    }
  }

  List<Expression> getConjuncts() {
    return chain.conjuncts();
  }

  boolean rejectsAllRows() {
    return keyFilters.stream().anyMatch(KeyFilter::isEmpty);
  }

  /** Returns ranges that contain every row that the runtime filters accept. */
  List<ColumnRange> computeKeyRanges() {
    List<ColumnRange> ranges = new ArrayList<>();
    for (int index = 0; index < keyFilters.size(); index++) {
      ranges.add(keyFilters.get(index).getRange(getKeyIndex(index)));
    }
    return ranges;
  }

  private int getKeyIndex(int runtimeFilterIndex) {
    return ColumnIndexes.findIndex(chain.runtimeFilters().get(runtimeFilterIndex).key(), inputs);
  }

  private void addCondition(Expression condition) {
    List<Column> arguments = List.copyOf(Expressions.findColumns(condition));
    RowFilter filter = ExpressionCompiler.compileFilter(condition, arguments);
    steps.add(
        new FilterStep(
            new SplittingCondition(Column.getTypes(arguments), filter),
            ColumnIndexes.findIndexes(arguments, inputs),
            RangeCondition.isRange(condition) ? FilterStep.Kind.RANGE : FilterStep.Kind.GENERAL));
  }

  private void addRuntimeFilters() {
    for (int index = 0; index < keyFilters.size(); index++) {
      FilterStep.Condition filter = keyFilters.get(index).createCondition();
      steps.add(new FilterStep(filter, new int[] {getKeyIndex(index)}, FilterStep.Kind.OPTIONAL));
    }
  }

  private @Nullable Batch filterBatch() {
    if (reorderedStepCount > 1 && batchCount++ % BATCHES_PER_REORDERING == 1) {
      steps.subList(0, reorderedStepCount).sort(BY_RANK);
    }
    for (FilterStep step : steps) {
      step.filterRows(columns, scratchRows);
      if (columns.getRowCount() == 0) {
        return null;
      }
    }
    return columns.readColumns(outputIndexes);
  }
}
