package dev.waybill.function.scalar;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.ElementCodec;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.Closures;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.NestedCoercion;
import dev.waybill.function.ScalarFunction;
import dev.waybill.function.TextComparisons;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.kernel.EncodedList;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.RowKernel;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The state of a function that reads or writes encoded lists row by row. */
public final class ListCall {
  private final List<@Nullable EncodedList> arguments = new ArrayList<>();
  private final ByteOutput output = new ByteOutput();
  private final ElementCodec elementCodec;

  private ListCall(Call call) {
    for (Expression argument : call.arguments()) {
      arguments.add(isCollection(argument.type()) ? new EncodedList(argument.type()) : null);
    }
    elementCodec =
        ElementCodec.of(
            isCollection(call.type()) ? ListType.getElementType(call.type()) : call.type());
  }

  /** Returns a factory for a {@code function} that sets the result itself. */
  public static ScalarFunction.KernelFactory createFactory(BiConsumer<Row, ListCall> function) {
    return call -> {
      var state = new ListCall(call);
      return new RowKernel(
          call, call.function().propagatesNull(), row -> function.accept(row, state));
    };
  }

  /** Returns a factory for a function whose result has the elements that {@code writer} appends. */
  public static ScalarFunction.KernelFactory createListFactory(BiConsumer<Row, ListCall> writer) {
    return createFactory((row, state) -> state.setList(row, writer));
  }

  /** Returns a binder for a function whose result has the type of its first argument. */
  static ScalarFunction.Binder bindSameType(ScalarFunction function) {
    return arguments -> function.createCall(arguments, arguments.getFirst().type());
  }

  /** Converts a LIST or MAP and a value so that the value has the type of the elements or keys. */
  public static List<Expression> coerceSearch(List<Expression> arguments) {
    Expression collection = arguments.getFirst();
    Expression child = NestedCoercion.describeChild(collection, 0);
    Expression value = arguments.getLast();
    if (TextComparisons.comparesTextWithNumber(child, value)) {
      if (collection.type() instanceof ListType && !child.type().isNumeric()) {
        collection =
            Closures.applyToElements(
                Closure.Kind.LIST_TRANSFORM,
                collection,
                element ->
                    TypeCoercion.coerceForComparison(List.of(element, arguments.getLast()))
                        .getFirst());
      }
      value = TypeCoercion.coerceForComparison(List.of(child, value)).getLast();
    }
    Type type =
        TypeCoercion.resolveComparisonType(
            List.of(NestedCoercion.describeChild(collection, 0), value));
    return List.of(
        TypeCoercion.coerce(
            collection,
            collection.type() instanceof MapType map
                ? new MapType(type, map.valueType())
                : new ListType(type)),
        TypeCoercion.coerce(value, type));
  }

  static List<Expression> coerceToCommonType(List<Expression> arguments) {
    return TypeCoercion.coerceAll(arguments, TypeCoercion.resolveCommonType(arguments));
  }

  /** Returns {@code result}, or NULL if {@code operand} is NULL. */
  static Expression propagateNull(Expression operand, Expression result) {
    return resolveCall("if", resolveCall("is_null", operand), TypeCoercion.UNTYPED_NULL, result);
  }

  /** Returns the value of an argument that determines the type or the kernel of a call. */
  static Literal requireConstant(Expression argument, String description) {
    Literal literal =
        Expressions.findColumns(argument).isEmpty()
            ? ConstantFolder.evaluateConstant(argument)
            : TypeCoercion.UNTYPED_NULL;
    if (!literal.isNull()) {
      return literal;
    }
    throw new WaybillException(
        ErrorCode.INVALID_QUERY, description + " must be a constant other than NULL");
  }

  public EncodedList readList(Row row, int argumentIndex) {
    return Objects.requireNonNull(arguments.get(argumentIndex)).readArgument(row, argumentIndex);
  }

  /** Sets the result of {@code row} to the elements that {@code writer} appends. */
  public void setList(Row row, BiConsumer<Row, ListCall> writer) {
    output.setSize(0);
    writer.accept(row, this);
    output.writeByte(ElementCodec.END);
    row.setBytes(output);
  }

  public ByteOutput getOutput() {
    return output;
  }

  /** Appends an argument of the result's element type. */
  public void writeArgument(Row row, int argumentIndex) {
    writeValue(row.getVector(argumentIndex), row.getRowIndex());
  }

  public void writeValue(Vector values, int rowIndex) {
    elementCodec.writeElement(values, rowIndex, output);
  }

  private static boolean isCollection(Type type) {
    return type instanceof ListType || type instanceof MapType;
  }
}
