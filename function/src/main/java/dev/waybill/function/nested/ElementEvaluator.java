package dev.waybill.function.nested;

import dev.waybill.common.thread.Cancellation;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.ListReader;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.ResultBuffer;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import java.util.ArrayList;
import java.util.List;

/** Evaluates an expression for the elements of lists, one chunk at a time. */
final class ElementEvaluator {
  private static final int FIRST_CAPTURE_INDEX = 2;

  private final ListReader reader;
  private final Kernel body;
  private final boolean readsIndex;
  private final CapturedValues captures;
  private final Vector[] inputs;

  /**
   * The kernel of each field of the element that is an input of the body, before the captured
   * values.
   */
  private final List<Kernel> fieldReaders = new ArrayList<>();

  private final ResultBuffer indexBuffer = new ResultBuffer();

  /** {@code parameters} are the element, its 1-based index, and one per argument after the list. */
  ElementEvaluator(
      BodyCompiler compiler, Type listType, List<Column> parameters, Expression expression) {
    reader = new ListReader(listType);
    List<Column> columns = new ArrayList<>(parameters);
    body = compiler.compileKernel(replaceFields(expression, columns), columns);
    readsIndex = Expressions.findColumns(expression).contains(parameters.get(1));
    captures = new CapturedValues(parameters.subList(FIRST_CAPTURE_INDEX, parameters.size()));
    inputs = new Vector[columns.size()];
  }

  /**
   * Makes the accessed fields of the element columns, whose strings can be evaluated per dictionary
   * entry.
   */
  private Expression replaceFields(Expression expression, List<Column> columns) {
    Column element = columns.getFirst();
    if (!Expressions.isCall(expression, CoreFunction.STRUCT_FIELD)
        || !expression.arguments().getFirst().equals(element)) {
      return Expressions.mapArguments(expression, argument -> replaceFields(argument, columns));
    }
    int fieldIndex = (int) ((Literal) expression.arguments().getLast()).low();
    // No parameter has a negative id.
    var field = new Column(~fieldIndex, expression.type());
    if (!columns.contains(field)) {
      columns.add(FIRST_CAPTURE_INDEX + fieldReaders.size(), field);
      fieldReaders.add(NestedKernels.createFieldReader(element.type(), fieldIndex));
    }
    return field;
  }

  /** Returns the reader of {@code arguments[0]}, whose chunks {@link #evaluateChunk} evaluates. */
  ListReader open(Vector[] arguments, int rowCount) {
    reader.open(arguments[0], rowCount);
    captures.setArguments(arguments, rowCount);
    return reader;
  }

  Vector evaluateChunk(int count) {
    Cancellation.checkCurrent();
    inputs[0] = reader.getElements();
    for (int index = 0; index < fieldReaders.size(); index++) {
      inputs[FIRST_CAPTURE_INDEX + index] = fieldReaders.get(index).apply(inputs, count);
    }
    if (readsIndex) {
      long[] indexes = indexBuffer.reserveValues(count);
      int[] elementIndexes = reader.getElementIndexes();
      for (int index = 0; index < count; index++) {
        indexes[index] = elementIndexes[index] + 1L;
      }
      inputs[1] = new LongVector(indexes, null);
    }
    captures.selectRows(reader.getRowIndexes(), 0, count, inputs);
    return body.apply(inputs, count);
  }
}
