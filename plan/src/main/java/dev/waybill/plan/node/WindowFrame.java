package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import org.jspecify.annotations.Nullable;

/** The rows of its partition that a window function reads. */
public record WindowFrame(Unit unit, Bound start, Bound end, Exclusion exclusion) {
  public static final WindowFrame DEFAULT =
      new WindowFrame(
          Unit.RANGE,
          new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
          new Bound(BoundKind.CURRENT_ROW, null),
          Exclusion.NO_OTHERS);

  /** What the offset of a bound measures. */
  public enum Unit {
    ROWS,
    RANGE
  }

  /** The position of a bound relative to the current row. */
  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  /** The EXCLUDE clause. */
  public enum Exclusion {
    NO_OTHERS,
    CURRENT_ROW,
    GROUP,
    TIES
  }

  /**
   * One end of a frame.
   *
   * @param value present for PRECEDING and FOLLOWING. For ROWS it is the BIGINT offset. For RANGE
   *     it is the sort key plus or minus the offset, and has the type of the sort key
   */
  public record Bound(BoundKind kind, @Nullable Column value) {}
}
