package dev.waybill.function;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.DefinitionRead;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.PythonCall;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.RecursiveUnion;
import dev.waybill.plan.node.RuntimeFilter;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Unnest;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import dev.waybill.plan.node.With;
import dev.waybill.plan.node.WorkingTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the operators that can fail because of the values that they read.
 *
 * <p>Whether a query fails must not depend on its plan. Normalization therefore fixes the input
 * rows of each such operator, and every optional optimization preserves them: it neither moves the
 * operator, nor filters or skips its input on behalf of a later operator.
 */
public final class PlanFailures {
  /** The sum of 10^12 values with more digits can exceed the widest DECIMAL. */
  private static final int MAX_SAFE_SUM_PRECISION = 26;

  private PlanFailures() {}

  /** Returns whether {@code root} or an operator below it can fail. */
  public static boolean canTreeFail(PlanNode root) {
    return canFail(root) || root.inputs().stream().anyMatch(PlanFailures::canTreeFail);
  }

  /** Returns whether {@code node} itself can fail. */
  public static boolean canFail(PlanNode node) {
    return switch (node) {
      case Filter filter -> FunctionRegistry.canFail(filter.condition());
      case Project project -> canAnyFail(project.expressions());
      case Expand expand -> expand.projections().stream().anyMatch(PlanFailures::canAnyFail);
      case Join join ->
          canAnyFail(Expressions.splitConjuncts(join.residual()))
              || (join.mark() != null
                  && canAnyFail(Expressions.splitConjuncts(join.mark().condition())));
      // Accumulators check only their final values.
      case Aggregate aggregate ->
          !aggregate.step().producesState()
              && aggregate.calls().stream()
                  .anyMatch(call ->
                      canAggregateFail(call.function(), call.argumentTypes())
                          && !addsSafeSums(call, aggregate.input()));
      case Window window ->
          window.calls().stream().anyMatch(call -> canWindowCallFail(call, window.input()));
      case RecursiveUnion _, PythonCall _ -> true;
      case Scan _,
          WorkingTable _,
          With _,
          DefinitionRead _,
          ConstantRows _,
          Unnest _,
          ShuffleRead _,
          RuntimeFilter _,
          Sort _,
          GroupTopN _,
          Limit _,
          RangeIndex _,
          Union _ ->
          false;
    };
  }

  private static boolean canAnyFail(List<Expression> expressions) {
    for (Expression expression : expressions) {
      if (FunctionRegistry.canFail(expression)) {
        return true;
      }
    }
    return false;
  }

  /** The total of the sums of all groups of {@code input} is a sum of its narrower values. */
  private static boolean addsSafeSums(AggregateCall call, PlanNode input) {
    return call.function() == AggregateHandle.SUM
        && input instanceof Aggregate lower
        && lower.calls().stream()
            .anyMatch(sum ->
                sum.function() == AggregateHandle.SUM
                    && sum.outputs().equals(call.inputs())
                    && !canAggregateFail(sum.function(), sum.argumentTypes()));
  }

  public static boolean canAggregateFail(AggregateHandle function, List<Type> argumentTypes) {
    if (function == AggregateHandle.SUM || function == AggregateHandle.AVG) {
      Type type = argumentTypes.getFirst();
      return type.isInterval()
          || (function == AggregateHandle.SUM
              && type.isDecimal()
              && type.precision() > MAX_SAFE_SUM_PRECISION);
    }
    return function.hasTrait(AggregateHandle.Trait.REJECTS_VALUES);
  }

  private static boolean canWindowCallFail(WindowCall call, PlanNode input) {
    WindowFrame frame = call.frame();
    if (frame.unit() == WindowFrame.Unit.ROWS
        && (mayBeNull(frame.start().value(), input) || mayBeNull(frame.end().value(), input))) {
      return true;
    }
    if (call.function() instanceof AggregateHandle function) {
      return canAggregateFail(function, call.arguments().stream().map(Expression::type).toList());
    }
    return call.function() == WindowFunctionKind.NTILE
        && !(call.arguments().getFirst() instanceof Literal count && count.low() > 0);
  }

  /**
   * Returns false if {@code offset} is absent, or {@code node} assigns it a constant other than
   * NULL.
   */
  private static boolean mayBeNull(@Nullable Expression offset, PlanNode node) {
    if (!(offset instanceof Column)) {
      return offset != null && !(offset instanceof Literal literal && !literal.isNull());
    }
    int index = node.outputs().indexOf(offset);
    if (node instanceof Project project && index >= 0) {
      return mayBeNull(project.expressions().get(index), project.input());
    }
    return !(node instanceof Window window) || mayBeNull(offset, window.input());
  }
}
