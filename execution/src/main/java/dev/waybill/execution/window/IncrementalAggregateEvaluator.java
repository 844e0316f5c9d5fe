package dev.waybill.execution.window;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.Cancellation;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.execution.TaskContext;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.function.aggregate.Quantile;
import dev.waybill.function.aggregate.QuantileAccumulator;
import dev.waybill.function.order.ValueOrder;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes a quantile, a mode or a DISTINCT aggregate over a moving frame, by updating a {@link
 * FrameSummary} with the rows that enter and leave. Memory is proportional to the size of a frame,
 * but a quantile continues with a {@link SpilledQuantileSummary} if that does not fit.
 */
final class IncrementalAggregateEvaluator implements WindowEvaluator {
  private static final int MIN_EXTRA_BLOCK_COUNT = 4;
  private static final int SHRINK_FACTOR = 16;
  private static final ValueCodes NO_CODES =
      new ValueCodes(0, new int[0], new LongVector(new long[0], null), 0);

  private final TaskContext context;
  private final Frames frames;
  private final @Nullable Quantile quantile;
  private final @Nullable SlidingQuantile slidingQuantile;
  private final boolean isDistinct;
  private final @Nullable Operand parameter;
  private final ValueCodes.Encoder encoder;
  private final Function<ValueCodes, FrameSummary> summaryFactory;
  private final VectorBuilder results;
  private final long[] currentStarts;
  private final long[] currentEnds;
  private ValueCodes codes = NO_CODES;
  private FrameSummary summary = new CountSummary();
  private int[] occurrenceCounts = new int[0];

  /** Replaces the codes and their summary if it is not null. */
  private @Nullable SpilledQuantileSummary spilledSummary;

  /** The rows that either summary can count. */
  private long coveredStart;

  private long coveredEnd;

  IncrementalAggregateEvaluator(
      Window node,
      WindowCall call,
      AggregateFunction function,
      Function<ValueCodes, FrameSummary> summaryFactory,
      Frames frames,
      TaskContext context) {
    List<Column> columns = node.input().outputs();
    Expression argument = call.arguments().getFirst();
    this.context = context;
    this.frames = frames;
    quantile = call.isDistinct() ? null : findQuantile(function);
    slidingQuantile =
        quantile != null && ShortFrames.supportsCall(call)
            ? new SlidingQuantile(new ShortFrames(call, columns))
            : null;
    isDistinct = call.isDistinct();
    parameter = call.arguments().size() > 1 ? new Operand(call.arguments().get(1), columns) : null;
    encoder =
        new ValueCodes.Encoder(
            argument.type(),
            /* retainsEncoding= */ !isDistinct,
            new Operand(argument, columns),
            Operand.createFilter(call, columns),
            context.getMemoryPool().createReservation());
    this.summaryFactory = summaryFactory;
    results = VectorBuilder.create(call.output().type());
    currentStarts = new long[frames.getRangeCount()];
    currentEnds = new long[frames.getRangeCount()];
  }

  /** Returns the summary of a holistic or DISTINCT call, or null if it has no incremental form. */
  static @Nullable Function<ValueCodes, FrameSummary> findSummaryFactory(
      WindowCall call, AggregateFunction function) {
    if (function.handle() == AggregateHandle.COUNT) {
      return _ -> new CountSummary();
    }
    if (function.handle() == AggregateHandle.MODE) {
      return codes -> new ModeSummary(codes, ValueOrder.of(function.resultType()));
    }
    if (function.isDecomposable()) {
      return call.arguments().size() == 1
          ? codes -> new DistinctAggregateSummary(function, codes)
          : null;
    }
    Quantile quantile = findQuantile(function);
    return quantile == null ? null : codes -> new QuantileSummary(quantile, codes);
  }

  private static @Nullable Quantile findQuantile(AggregateFunction function) {
    return !function.isDecomposable()
            && function.createSortedAccumulator() instanceof QuantileAccumulator accumulator
        ? accumulator.getQuantile()
        : null;
  }

  @Override
  public Vector evaluateBlock(WindowBlock block) {
    frames.computeFrames(block);
    if (block.getIndex() == 0) {
      coveredEnd = -1;
    }
    Vector quantiles =
        slidingQuantile == null
            ? null
            : slidingQuantile.tryEvaluateBlock(block, frames, resolveQuantile(block), results);
    if (quantiles != null) {
      return quantiles;
    }
    encodeFramedRows(block);
    Cancellation cancellation = Cancellation.getCurrent();
    results.reset();
    for (int row = 0; row < block.getRowCount(); row++) {
      cancellation.checkCanceled();
      for (int range = 0; range < frames.getRangeCount(); range++) {
        moveRange(range, frames.getStarts(range)[row], frames.getEnds(range)[row]);
      }
      if (spilledSummary != null) {
        spilledSummary.appendResult(results);
      } else {
        summary.appendResult(results);
      }
    }
    return results.build();
  }

  @Override
  public boolean readsPeerGroups() {
    return frames.readsPeerGroups();
  }

  @Override
  public void close() {
    releaseSummary();
    encoder.reservation().close();
  }

  /**
   * Ensures that the codes cover the block's frames. It encodes twice as much, to amortize this.
   */
  private void encodeFramedRows(WindowBlock block) {
    long start =
        Arrays.stream(frames.getStarts(0), 0, block.getRowCount())
            .reduce(block.getRows().getRowCount() - 1, Math::min);
    long end =
        Arrays.stream(frames.getEnds(frames.getRangeCount() - 1), 0, block.getRowCount())
            .reduce(start, Math::max);
    boolean mayFitAgain =
        spilledSummary != null && SHRINK_FACTOR * (end - start) < coveredEnd - coveredStart;
    if (start >= coveredStart && end <= coveredEnd && !mayFitAgain) {
      return;
    }
    SortedRows rows = block.getRows();
    int startBlock = rows.getBlockIndex(start);
    int endBlock =
        Math.min(rows.getBlockIndex(2 * end - start) + MIN_EXTRA_BLOCK_COUNT, rows.getBlockCount());
    coveredStart = rows.getBlockStart(startBlock);
    coveredEnd = Math.min(rows.getRowCount(), rows.getBlockStart(endBlock));
    Arrays.fill(currentStarts, start);
    Arrays.fill(currentEnds, start);
    releaseSummary();
    try {
      codes = encoder.encodeBlocks(rows, startBlock, endBlock);
    } catch (WaybillException e) {
      if (quantile == null || e.getCode() != ErrorCode.OUT_OF_MEMORY) {
        throw e;
      }
      spilledSummary =
          new SpilledQuantileSummary(
              context,
              new SpilledQuantileSummary.Input(encoder, rows, currentStarts, currentEnds),
              resolveQuantile(block));
      spilledSummary.sortRows(coveredStart, coveredEnd);
      return;
    }
    summary = summaryFactory.apply(codes);
    if (parameter != null) {
      summary.setParameter(parameter.getCurrentValues(block));
    }
    occurrenceCounts = new int[codes.distinctCount()];
  }

  private Quantile resolveQuantile(WindowBlock block) {
    Objects.requireNonNull(quantile);
    return parameter == null
        ? quantile
        : quantile.withFraction(parameter.getCurrentValues(block), 0);
  }

  private void releaseSummary() {
    codes = NO_CODES;
    summary = new CountSummary();
    occurrenceCounts = new int[0];
    if (spilledSummary != null) {
      spilledSummary.close();
      spilledSummary = null;
    }
  }

  private void moveRange(int range, long start, long end) {
    long oldStart = currentStarts[range];
    long oldEnd = currentEnds[range];
    updateRows(oldStart, Math.min(oldEnd, start), -1);
    updateRows(Math.max(oldStart, end), oldEnd, -1);
    updateRows(start, Math.min(end, oldStart), 1);
    updateRows(Math.max(start, oldEnd), end, 1);
    currentStarts[range] = start;
    currentEnds[range] = end;
  }

  private void updateRows(long start, long end, int delta) {
    if (spilledSummary != null) {
      spilledSummary.updateRows(start, end, delta);
      return;
    }
    for (long rowIndex = start; rowIndex < end; rowIndex++) {
      int code = codes.getCode(rowIndex);
      if (code != ValueCodes.IGNORED) {
        int oldCount = occurrenceCounts[code];
        occurrenceCounts[code] += delta;
        if (!isDistinct || oldCount == 0 || oldCount + delta == 0) {
          summary.updateCount(code, delta);
        }
      }
    }
  }
}
