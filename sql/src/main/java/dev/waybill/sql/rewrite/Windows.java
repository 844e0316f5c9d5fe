package dev.waybill.sql.rewrite;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.function.window.WindowFunctions;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.expression.WindowHandle;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import dev.waybill.plan.node.WindowFrame.BoundKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds window calls. */
public final class Windows {
  /** The frame of all rows of the partition. */
  public static final WindowFrame PARTITION_FRAME =
      new WindowFrame(
          WindowFrame.Unit.ROWS,
          new WindowFrame.Bound(BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowFrame.Bound(BoundKind.UNBOUNDED_FOLLOWING, null),
          WindowFrame.Exclusion.NO_OTHERS);

  /** The frame of the rows that sort strictly before the current one. */
  public static final WindowFrame EARLIER_PEERS_FRAME =
      new WindowFrame(
          WindowFrame.Unit.RANGE,
          WindowFrame.DEFAULT.start(),
          WindowFrame.DEFAULT.end(),
          WindowFrame.Exclusion.GROUP);

  private Windows() {}

  /** Creates a call without DISTINCT and IGNORE NULLS, whose output is a new column. */
  public static WindowCall createCall(
      WindowHandle function,
      List<Column> arguments,
      @Nullable Column filter,
      WindowFrame frame,
      ColumnAllocator allocator) {
    Type type = WindowFunctions.resolve(function, Column.getTypes(arguments)).resultType();
    return new WindowCall(
        function,
        List.copyOf(arguments),
        /* isDistinct= */ false,
        /* ignoresNulls= */ false,
        filter,
        frame,
        allocator.createColumn(type));
  }

  public static Expression computePercentRank(Expression rank, Expression rowCount) {
    Literal one = Literal.of(Type.BIGINT, 1L);
    return resolveCall(
        CoreFunction.DIVIDE,
        resolveCall(CoreFunction.SUBTRACT, rank, one),
        resolveCall(CoreFunction.GREATEST, resolveCall(CoreFunction.SUBTRACT, rowCount, one), one));
  }

  /** Returns the result of {@code call}, a sum of row counts, as a BIGINT that is 0 for no rows. */
  public static Expression getRowCount(WindowCall call) {
    return new SpecialForm(
        Form.COALESCE,
        List.of(
            new SpecialForm(Form.TRY_CAST, List.of(call.output()), Type.BIGINT),
            Literal.of(Type.BIGINT, 0L)),
        Type.BIGINT);
  }
}
