package dev.waybill.function;

import dev.waybill.plan.expression.Expression;

/** Replaces constant subexpressions with literals, using the kernels that execution uses. */
public final class ConstantFolder {
  private ConstantFolder() {}

  /** Never throws: a constant subexpression that fails is kept, and fails if a row reaches it. */
  public static Expression foldConstants(Expression expression) {
    throw new UnsupportedOperationException();
  }
}
