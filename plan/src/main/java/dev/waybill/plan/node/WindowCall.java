package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.WindowHandle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A window or aggregate function over a frame. Each argument is a column or a literal.
 *
 * @param outerState empty, or the state columns of a decomposable aggregate. They are equal within
 *     a partition, and summarize further rows that belong to every frame
 */
public record WindowCall(
    WindowHandle function,
    List<Expression> arguments,
    boolean isDistinct,
    boolean ignoresNulls,
    @Nullable Column filter,
    WindowFrame frame,
    Column output,
    List<Column> outerState) {
  public WindowCall(
      WindowHandle function,
      List<Expression> arguments,
      boolean isDistinct,
      boolean ignoresNulls,
      @Nullable Column filter,
      WindowFrame frame,
      Column output) {
    this(function, arguments, isDistinct, ignoresNulls, filter, frame, output, List.of());
  }
}
