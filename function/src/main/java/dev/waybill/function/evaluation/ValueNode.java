package dev.waybill.function.evaluation;

import dev.waybill.common.thread.Cancellation;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.ViewSelector;
import dev.waybill.function.kernel.EvaluationBudget;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.LiteralVectors;
import dev.waybill.function.kernel.ResultBuffer;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes an expression for all rows of its scope, at most once per evaluation. */
abstract class ValueNode {
  final RowScope scope;
  private @Nullable Vector result;
  private long resultVersion;

  ValueNode(RowScope scope) {
    this.scope = scope;
  }

  final Vector getVector() {
    if (result == null || resultVersion != scope.getVersion()) {
      result = computeVector(scope.getRowCount());
      resultVersion = scope.getVersion();
    }
    return result;
  }

  abstract Vector computeVector(int rowCount);

  static Vector[] getVectors(List<ValueNode> nodes) {
    var vectors = new Vector[nodes.size()];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = nodes.get(index).getVector();
    }
    return vectors;
  }

  /** An input of a root scope. */
  static final class Input extends ValueNode {
    private final int inputIndex;

    Input(RowScope scope, int inputIndex) {
      super(scope);
      this.inputIndex = inputIndex;
    }

    @Override
    Vector computeVector(int rowCount) {
      return scope.getInput(inputIndex);
    }
  }

  /** A constant, which is computed when the first row needs it and then only repeated. */
  static final class Constant extends ValueNode {
    private final Expression expression;
    private final KernelProvider kernels;
    private @Nullable Literal literal;
    private @Nullable Vector vector;
    private int capacity;

    Constant(RowScope scope, Expression expression, KernelProvider kernels) {
      super(scope);
      this.expression = expression;
      this.kernels = kernels;
      literal = expression instanceof Literal value ? value : null;
    }

    @Override
    Vector computeVector(int rowCount) {
      if (literal == null) {
        if (rowCount == 0) {
          return LiteralVectors.repeatLiteral(Literal.of(expression.type(), null), 0);
        }
        literal = NodeCompiler.computeConstant(expression, kernels);
      }
      if (vector == null || capacity < rowCount) {
        capacity = ResultBuffer.roundUpCapacity(rowCount);
        vector = LiteralVectors.repeatLiteral(literal, capacity);
      }
      return vector;
    }
  }

  /** A node of the parent scope, reduced to the rows of a child scope. */
  static final class Gather extends ValueNode {
    private final ValueNode source;
    private final ViewSelector selector;

    Gather(RowScope scope, ValueNode source, Type type) {
      super(scope);
      this.source = source;
      selector = new ViewSelector(type);
    }

    @Override
    Vector computeVector(int rowCount) {
      return rowCount == source.scope.getRowCount()
          ? source.getVector()
          : selector.selectRows(source.getVector(), scope.getParentRows(), 0, rowCount);
    }
  }

  /** A function call or a cast. */
  static final class KernelCall extends ValueNode {
    private final Kernel kernel;
    private final List<ValueNode> arguments;

    KernelCall(RowScope scope, Kernel kernel, List<ValueNode> arguments) {
      super(scope);
      this.kernel = kernel;
      this.arguments = arguments;
    }

    @Override
    Vector computeVector(int rowCount) {
      Vector[] vectors = getVectors(arguments);
      Cancellation.checkCurrent();
      EvaluationBudget.chargeArguments(vectors, null, rowCount);
      Vector vector = kernel.apply(vectors, rowCount);
      EvaluationBudget.chargeResult(vector, rowCount);
      return vector;
    }
  }
}
