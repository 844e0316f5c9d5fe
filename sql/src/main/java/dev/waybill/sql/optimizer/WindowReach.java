package dev.waybill.sql.optimizer;

import dev.waybill.function.PlanFailures;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.function.aggregate.AggregateFunctions;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import dev.waybill.plan.node.WindowFrame.BoundKind;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import org.jspecify.annotations.Nullable;

/**
 * What a window call reads from the other segments of its partition.
 *
 * @param preceding its reach into the earlier segments
 * @param following its reach into the later segments
 */
record WindowReach(Side preceding, Side following) {
  /** The most rows that are copied from one segment to another. */
  static final int MAX_ROW_COUNT = 10_000;

  static final Side NO_ROWS = new Side(Kind.NEAREST_ROWS, 0, null, null);
  private static final Side COUNTS = new Side(Kind.ROW_COUNT, 0, null, null);
  private static final Side STATE = new Side(Kind.STATE, 0, null, null);

  /** The form in which a segment receives what it reads. */
  enum Kind {
    /** Copies of the rows that are closest to the segment. */
    NEAREST_ROWS,
    /** Copies of the rows at the start or the end of the partition. */
    FARTHEST_ROWS,
    /** Copies of the rows whose sort key is within the bound of a RANGE frame. */
    KEY_RANGE,
    /** The aggregate state of all rows. */
    STATE,
    ROW_COUNT
  }

  /**
   * The reach in one direction. It has {@code rowCount} rows of those in which {@code nonNullValue}
   * is not NULL and {@code filter} is TRUE, or extends to the key in {@code bound}.
   */
  record Side(
      Kind kind,
      int rowCount,
      @Nullable Expression nonNullValue,
      @Nullable Column filter,
      @Nullable Column bound) {
    Side(Kind kind, int rowCount, @Nullable Expression nonNullValue, @Nullable Column filter) {
      this(kind, rowCount, nonNullValue, filter, null);
    }

    Side withRowCount(int newRowCount) {
      return new Side(kind, newRowCount, nonNullValue, filter, bound);
    }

    boolean needsCopies() {
      return rowCount > 0 || bound != null;
    }
  }

  /** Returns the reach of {@code call} of {@code window}, or null if it is not bounded. */
  static @Nullable WindowReach analyzeCall(WindowCall call, Window window) {
    return switch (call.function()) {
      case WindowFunctionKind.LAG -> analyzeOffset(call, window, -1);
      case WindowFunctionKind.LEAD -> analyzeOffset(call, window, 1);
      case WindowFunctionKind.NTILE ->
          call.arguments().getFirst() instanceof Literal count && count.low() > 0
              ? new WindowReach(COUNTS, COUNTS)
              : null;
      case WindowFunctionKind.ROW_NUMBER,
          WindowFunctionKind.RANK,
          WindowFunctionKind.DENSE_RANK,
          WindowFunctionKind.PERCENT_RANK,
          WindowFunctionKind.CUME_DIST ->
          new WindowReach(COUNTS, COUNTS);
      default -> {
        Side preceding = analyzeFrame(call, window, -1);
        Side following = analyzeFrame(call, window, 1);

        yield preceding == null
                || following == null
                || (canOverflow(call) && (preceding.needsCopies() || following.needsCopies()))
            ? null
            : new WindowReach(preceding, following);
      }
    };
  }

  /** Returns whether {@code call} requires the rows that tie in ORDER BY to be in one segment. */
  static boolean readsPeers(WindowCall call, Window window) {
    WindowFrame frame = call.frame();
    return switch (call.function()) {
      case WindowFunctionKind.RANK,
          WindowFunctionKind.DENSE_RANK,
          WindowFunctionKind.PERCENT_RANK,
          WindowFunctionKind.CUME_DIST ->
          true;
      case WindowFunctionKind.ROW_NUMBER,
          WindowFunctionKind.NTILE,
          WindowFunctionKind.LAG,
          WindowFunctionKind.LEAD ->
          false;
      default ->
          frame.exclusion() == WindowFrame.Exclusion.GROUP
              || frame.exclusion() == WindowFrame.Exclusion.TIES
              || (frame.unit() == WindowFrame.Unit.RANGE
                  && !(isUnbounded(frame.start(), window, frame)
                      && isUnbounded(frame.end(), window, frame)));
    };
  }

  /** The frame of a copied row is incomplete, so its sum can overflow although no true one does. */
  static boolean canOverflow(WindowCall call) {
    return (call.function() == AggregateHandle.SUM || call.function() == AggregateHandle.AVG)
        && PlanFailures.canAggregateFail(
            (AggregateHandle) call.function(), Lists.map(call.arguments(), Expression::type));
  }

  boolean needsCopies() {
    return preceding.needsCopies() || following.needsCopies();
  }

  boolean needsState() {
    return preceding.kind() == Kind.STATE || following.kind() == Kind.STATE;
  }

  boolean needsOnlyState() {
    return needsState() && !needsCopies();
  }

  /** Returns whether this ranks rows, and so tolerates no copied ones. */
  boolean isRanking() {
    return preceding.kind() == Kind.ROW_COUNT;
  }

  /** Calls with equal results of this method can share their copied rows. */
  WindowReach removeRowCounts() {
    return new WindowReach(preceding.withRowCount(0), following.withRowCount(0));
  }

  /** Returns this reach with at least the row counts of {@code other}. */
  WindowReach extendTo(WindowReach other) {
    return new WindowReach(
        preceding.withRowCount(Math.max(preceding.rowCount(), other.preceding.rowCount())),
        following.withRowCount(Math.max(following.rowCount(), other.following.rowCount())));
  }

  private static @Nullable WindowReach analyzeOffset(
      WindowCall call, Window window, int direction) {
    Integer offset =
        call.arguments().size() < 2
            ? Integer.valueOf(1)
            : findCount(call.arguments().get(1), window);
    if (offset == null) {
      return null;
    }
    var side =
        new Side(
            Kind.NEAREST_ROWS,
            Math.abs(offset),
            call.ignoresNulls() ? call.arguments().getFirst() : null,
            call.filter());
    return offset * direction < 0 ? new WindowReach(side, NO_ROWS) : new WindowReach(NO_ROWS, side);
  }

  /** {@code direction} is -1 for the preceding side and 1 for the following one. */
  private static @Nullable Side analyzeFrame(WindowCall call, Window window, int direction) {
    WindowFrame frame = call.frame();
    WindowFrame.Bound outer = direction < 0 ? frame.start() : frame.end();
    WindowFrame.Bound inner = direction < 0 ? frame.end() : frame.start();
    if (frame.unit() == WindowFrame.Unit.RANGE
        && outer.kind() == (direction < 0 ? BoundKind.PRECEDING : BoundKind.FOLLOWING)) {
      return new Side(Kind.KEY_RANGE, 0, null, null, outer.value());
    } else if (!isUnbounded(outer, window, frame)) {
      Integer offset =
          frame.unit() == WindowFrame.Unit.RANGE
              ? Integer.valueOf(0)
              : findOffset(outer, window, frame);
      return offset == null ? null : NO_ROWS.withRowCount(Math.max(0, offset * direction));
    }
    // Every frame must contain the whole of each segment on this side.
    Integer innerOffset =
        isUnbounded(inner, window, frame)
                || inner.kind() == (direction < 0 ? BoundKind.FOLLOWING : BoundKind.PRECEDING)
            ? Integer.valueOf(0)
            : findOffset(inner, window, frame);
    return innerOffset == null || innerOffset * direction > 1
        ? null
        : analyzeUnboundedSide(call, window, direction);
  }

  private static @Nullable Side analyzeUnboundedSide(
      WindowCall call, Window window, int direction) {
    if (call.function() instanceof AggregateHandle handle && handle != AggregateHandle.ANY_VALUE) {
      AggregateFunction function =
          AggregateFunctions.resolve(handle, Lists.map(call.arguments(), Expression::type));
      return function.isDecomposable() && (!call.isDistinct() || function.ignoresDuplicates())
          ? STATE
          : null;
    }
    Integer rowCount =
        call.function() == WindowFunctionKind.NTH_VALUE
            ? findCount(call.arguments().getLast(), window)
            : Integer.valueOf(1);
    boolean countsFromThisSide =
        (call.function() == WindowFunctionKind.LAST_VALUE) == (direction > 0);
    boolean ignoresNulls = call.ignoresNulls() || call.function() == AggregateHandle.ANY_VALUE;
    return rowCount == null
        ? null
        : new Side(
            countsFromThisSide ? Kind.FARTHEST_ROWS : Kind.NEAREST_ROWS,
            Math.max(0, rowCount),
            ignoresNulls ? call.arguments().getFirst() : null,
            call.filter());
  }

  private static boolean isUnbounded(WindowFrame.Bound bound, Window window, WindowFrame frame) {
    return bound.value() == null
        && (bound.kind() != BoundKind.CURRENT_ROW
            || (frame.unit() == WindowFrame.Unit.RANGE && window.orderBy().isEmpty()));
  }

  /** Returns the rows from the current one to {@code bound}, or null if they vary. */
  private static @Nullable Integer findOffset(
      WindowFrame.Bound bound, Window window, WindowFrame frame) {
    if (bound.value() == null) {
      return 0;
    }
    Integer count = frame.unit() == WindowFrame.Unit.ROWS ? findCount(bound.value(), window) : null;
    return count == null
        ? null
        : Integer.valueOf(bound.kind() == BoundKind.PRECEDING ? -count : count);
  }

  private static @Nullable Integer findCount(Expression value, Window window) {
    Literal count = PlanNodes.findConstant(window.input(), value);
    return count == null
            || count.isNull()
            || count.low() < -MAX_ROW_COUNT
            || count.low() > MAX_ROW_COUNT
        ? null
        : Integer.valueOf((int) count.low());
  }
}
