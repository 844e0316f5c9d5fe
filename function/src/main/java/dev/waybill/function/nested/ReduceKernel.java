package dev.waybill.function.nested;

import dev.waybill.common.thread.Cancellation;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.ElementCodec;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.Column;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * {@code list_reduce}. Step {@code i} evaluates the body for element {@code i} of all lists that
 * have one.
 */
final class ReduceKernel implements Kernel {
  private final Kernel body;
  private final ElementCodec codec;
  private final CapturedValues captures;
  private final Vector[] inputs;
  private final VectorBuilder elements;
  private final VectorBuilder finalStates;
  private final VectorSelector resultSelector;

  /** Used alternately, because the body may return its input. */
  private final List<VectorSelector> stateSelectors;

  ReduceKernel(BodyCompiler compiler, Closure closure) {
    List<Column> parameters = closure.parameters();
    Type stateType = closure.body().type();
    body = compiler.compileKernel(closure.body(), parameters);
    codec = ElementCodec.of(parameters.getFirst().type());
    captures = new CapturedValues(parameters.subList(3, parameters.size()));
    inputs = new Vector[parameters.size()];
    elements = VectorBuilder.create(parameters.getFirst().type());
    finalStates = VectorBuilder.create(stateType);
    resultSelector = new VectorSelector(stateType);
    stateSelectors = List.of(new VectorSelector(stateType), new VectorSelector(stateType));
  }

  @Override
  public Vector apply(Vector[] arguments, int rowCount) {
    var lists = (StringVector) arguments[0];
    int[] positions =
        IntStream.range(0, rowCount)
            .map(row -> ElementCodec.getFirstPosition(lists, row))
            .toArray();
    int[] activeRows = IntStream.range(0, rowCount).toArray();
    int[] stateIndexes = new int[rowCount];
    int[] resultIndexes = new int[rowCount];
    long[] elementIndexes = new long[rowCount];
    captures.setArguments(arguments, rowCount);
    finalStates.reset();
    Vector states = arguments[1];
    for (int step = 1, activeCount = rowCount; activeCount > 0; step++) {
      Cancellation.checkCurrent();
      int remainingCount = 0;
      for (int index = 0; index < activeCount; index++) {
        int row = activeRows[index];
        resultIndexes[row] = finalStates.getRowCount();
        if (positions[row] == ElementCodec.ABSENT) {
          finalStates.appendNull();
        } else if (lists.data()[positions[row]] == ElementCodec.END) {
          finalStates.appendRange(states, index, 1);
        } else {
          activeRows[remainingCount] = row;
          stateIndexes[remainingCount++] = index;
        }
      }
      activeCount = remainingCount;
      if (activeCount > 0) {
        // The states may share arrays with the previous elements, so they are copied first.
        inputs[2] = stateSelectors.get(step % 2).selectRows(states, stateIndexes, 0, activeCount);
        elements.reset();
        for (int index = 0; index < activeCount; index++) {
          int row = activeRows[index];
          positions[row] = codec.readElement(lists.data(), positions[row], elements);
        }
        Arrays.fill(elementIndexes, 0, activeCount, step);
        inputs[0] = elements.build();
        inputs[1] = new LongVector(elementIndexes, null);

        captures.selectRows(activeRows, 0, activeCount, inputs);
        states = body.apply(inputs, activeCount);
      }
    }
    return resultSelector.selectRows(finalStates.build(), resultIndexes, 0, rowCount);
  }
}
