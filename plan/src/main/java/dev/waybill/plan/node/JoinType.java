package dev.waybill.plan.node;

/** The rows that a join returns. The left input is probed and the right input is built. */
public enum JoinType {
  INNER,
  LEFT,
  RIGHT,
  FULL,
  /** Left rows with a match. */
  LEFT_SEMI,
  /** Left rows without a match. */
  LEFT_ANTI,
  /** Right rows with a match. */
  RIGHT_SEMI,
  /** Right rows without a match. */
  RIGHT_ANTI,
  /** Each left row once, with a BOOLEAN mark. */
  MARK
}
