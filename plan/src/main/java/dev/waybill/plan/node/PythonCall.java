package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.PythonFunction;
import java.util.List;
import java.util.stream.Stream;

/**
 * Evaluates a Python function, whose results may differ between two evaluations. A plan therefore
 * has no copy of this node.
 *
 * @param retained the input columns that are passed on, which requires a row-wise function
 */
public record PythonCall(
    PlanNode input,
    List<Column> retained,
    PythonFunction function,
    List<Column> arguments,
    Column result)
    implements PlanNode {
  public PythonCall withInput(PlanNode newInput, List<Column> newRetained) {
    return new PythonCall(newInput, newRetained, function, arguments, result);
  }

  @Override
  public List<Column> outputs() {
    return Stream.concat(retained.stream(), Stream.of(result)).toList();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
