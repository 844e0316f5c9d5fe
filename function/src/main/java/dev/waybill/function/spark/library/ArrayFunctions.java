package dev.waybill.function.spark.library;

import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.INTEGER;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.spark.library.CallSite.callBuiltin;
import static dev.waybill.function.spark.library.CallSite.changeType;
import static dev.waybill.function.spark.library.CallSite.createIf;
import static dev.waybill.function.spark.library.CallSite.createInteger;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.function.Closures;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.kernel.EncodedList;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.scalar.ListCall;
import dev.waybill.function.scalar.ListFunctions;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.util.List;
import java.util.stream.IntStream;

/** Functions that construct arrays, and access their elements by position. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  static void defineFunctions(Category functions) {
    functions
        .define("array", "ANY...")
        .setBinder(call ->
            new Call(
                CoreFunction.LIST_VALUE,
                call.coerceToCommonType(call.arguments()),
                new ListType(call.resolveCommonType(call.arguments()))));
    functions
        .define("size cardinality", "ANY")
        .setBinder(call -> {
          Expression size =
              countElements(
                  call.getType(0) instanceof MapType
                      ? call.get(0)
                      : call.coerceValue(call.get(0), Parameter.ARRAY));
          return call.isAnsi() ? size : callBuiltin("coalesce", size, createInteger(-1));
        });
    functions.define("array_size", "ARRAY").setBinder(call -> countElements(call.get(0)));
    functions
        .define("array_join", "ARRAY STRING [STRING]")
        .setBinder(call -> {
          Expression strings = call.castValue(call.get(0), new ListType(VARCHAR));
          return propagateNulls(
              call.arguments(),
              call.callSpark(
                  "concat_ws",
                  call.get(1),
                  call.getCount() == 2
                      ? strings
                      : Closures.applyToElements(
                          Closure.Kind.LIST_TRANSFORM,
                          strings,
                          element -> callBuiltin("coalesce", element, call.get(2)))));
        });
    functions
        .define("flatten", "ARRAY")
        .markInfallible()
        .setKernel(
            ListCall.createFactory((row, state) -> {
              EncodedList lists = state.readList(row, 0);
              if (hasNull(lists)) {
                row.setNull();
              } else {
                state.setList(row, (_, _) -> lists.writeInnerElements(state.getOutput()));
              }
            }))
        .setBinder(
            call -> call.createCall(callBuiltin("flatten", call.get(0)).type(), call.arguments()));
    functions
        .define("array_repeat", "ANY INT")
        .setBinder(call ->
            Closures.applyToElements(
                Closure.Kind.LIST_TRANSFORM, callBuiltin("range", call.get(1)), _ -> call.get(0)));
    functions
        .define("sequence", "ANY ANY [ANY]")
        .setKernel(ListCall.createListFactory(Sequences::writeSequence))
        .setBinder(Sequences::bindCall);
    functions
        .define("arrays_zip", "ARRAY ARRAY...")
        .markInfallible()
        .setKernel(ListCall.createListFactory(ListFunctions::zipLists))
        .setBinder(call ->
            call.createCall(
                new ListType(
                    new StructType(
                        IntStream.range(0, call.getCount())
                            .mapToObj(index ->
                                new Field(
                                    Integer.toString(index),
                                    ListType.getElementType(call.getType(index))))
                            .toList())),
                call.arguments()));
    defineAccessors(functions);
    defineInsertions(functions);
  }

  private static void defineAccessors(Category functions) {
    // The kernels of [] and element_at validate an index and return it as a 1-based position.
    functions
        .define("[]", "ANY ANY")
        .setWords((size, index) -> checkBounds(index + 1, index >= 0 && index < size))
        .setBinder(call ->
            switch (call.getType(0)) {
              case StructType _ ->
                  callBuiltin(
                      "struct_extract",
                      call.get(0),
                      call.coerceValue(call.get(1), Parameter.STRING));
              case MapType _ -> MapFunctions.bindLookup(call, "map_extract_value");
              case ListType(StructType _) when TypeCoercion.isStringLiteral(call.get(1)) ->
                  Closures.applyToElements(
                      Closure.Kind.LIST_TRANSFORM,
                      call.get(0),
                      element -> callBuiltin("struct_extract", element, call.get(1)));
              case Type _ ->
                  call.isAnsi()
                      ? bindCheckedAccess(call, countElements(call.get(0)))
                      : call.callSpark("get", call.get(0), call.get(1));
            });
    functions
        .define("get", "ARRAY INT")
        .setBinder(call ->
            callBuiltin(
                "list_extract",
                call.get(0),
                createIf(
                    callBuiltin("<", call.get(1), createInteger(0)),
                    Literal.of(BIGINT, 0L),
                    callBuiltin("+", call.castValue(call.get(1), BIGINT), createInteger(1)))));
    functions
        .define("element_at try_element_at", "ANY ANY")
        .setWords(
            (size, position) -> checkBounds(position, position != 0 && Math.abs(position) <= size))
        .setBinder(call ->
            call.getType(0) instanceof MapType
                ? MapFunctions.bindLookup(call, "map_extract_value")
                : bindCheckedAccess(
                    call,
                    call.isAnsi() && !call.isTry()
                        ? countElements(call.get(0))
                        : Literal.of(BIGINT, Long.MAX_VALUE)));
    functions
        .define("slice", "ARRAY INT INT")
        .setKernel(ListCall.createListFactory(ArrayFunctions::writeSlice))
        .setBinder(call -> call.createCall(call.getType(0), call.arguments()));
  }

  private static void defineInsertions(Category functions) {
    functions
        .define("array_insert", "ARRAY INTEGRAL ANY")
        .acceptNulls()
        .setKernel(
            ListCall.createFactory((row, state) -> {
              if (row.isNull(0) || row.isNull(1)) {
                row.setNull();
              } else {
                state.setList(row, ArrayFunctions::writeWithInsertion);
              }
            }))
        .setBinder(call -> {
          List<Expression> values = coerceArrayAndElement(call);
          return call.createCall(
              values.getFirst().type(),
              values.getFirst(),
              call.castValue(call.get(1), INTEGER),
              values.getLast());
        });
    functions
        .define("array_append", "ARRAY ANY")
        .setBinder(
            call -> call.callSpark("array_insert", call.get(0), createInteger(-1), call.get(1)));
    functions
        .define("array_prepend", "ARRAY ANY")
        .setBinder(
            call -> call.callSpark("array_insert", call.get(0), createInteger(1), call.get(1)));
  }

  /**
   * Returns the first and last arguments, converted so that the last has the element type of the
   * first.
   */
  static List<Expression> coerceArrayAndElement(CallSite call) {
    Expression element = call.arguments().getLast();
    Type type = call.resolveElementType(call.get(0), element);
    return List.of(call.castValue(call.get(0), new ListType(type)), call.castValue(element, type));
  }

  /** Returns {@code result}, or NULL if one of {@code operands} is NULL. */
  static Expression propagateNulls(List<Expression> operands, Expression result) {
    return createIf(
        SpecialForms.createOr(
            operands.stream().map(operand -> callBuiltin("is_null", operand)).toList()),
        Literal.of(result.type(), null),
        result);
  }

  static boolean hasNull(EncodedList list) {
    for (int index = 0; index < list.getSize(); index++) {
      if (list.isNull(index)) {
        return true;
      }
    }
    return false;
  }

  static Expression countElements(Expression collection) {
    return changeType(callBuiltin("array_length", collection), INTEGER);
  }

  private static Expression bindCheckedAccess(CallSite call, Expression size) {
    return callBuiltin(
        "list_extract",
        call.coerceValue(call.get(0), Parameter.ARRAY),
        call.definition()
            .createCall(
                false, BIGINT, List.of(size, call.coerceValue(call.get(1), Parameter.INT))));
  }

  private static long checkBounds(long position, boolean isInBounds) {
    if (!isInBounds) {
      throw new IllegalArgumentException("an array of this size has no element at this index");
    }
    return position;
  }

  private static void writeSlice(Row row, ListCall state) {
    EncodedList list = state.readList(row, 0);
    if (row.getLong(1) == 0 || row.getLong(2) < 0) {
      throw new IllegalArgumentException("the position must not be 0, and the length not negative");
    }
    long start = row.getLong(1) + (row.getLong(1) > 0 ? -1 : list.getSize());
    if (start >= 0) {
      list.writeElements(
          (int) start, (int) Math.min(list.getSize(), start + row.getLong(2)), state.getOutput());
    }
  }

  /** A position beyond either end extends the array with NULL elements. */
  private static void writeWithInsertion(Row row, ListCall state) {
    if (row.getLong(1) == 0) {
      throw new IllegalArgumentException("the position must not be 0");
    }
    EncodedList list = state.readList(row, 0);
    long gapIndex = row.getLong(1) + (row.getLong(1) > 0 ? -1 : list.getSize() + 1);
    for (long index = Math.min(0, gapIndex); index <= Math.max(list.getSize(), gapIndex); index++) {
      long source = index > gapIndex ? index - 1 : index;
      if (index == gapIndex) {
        state.writeArgument(row, 2);
      } else {
        list.writeElementOrNull(source < 0 ? list.getSize() : (int) source, state.getOutput());
      }
      row.checkResultLength(state.getOutput().getSize());
    }
  }
}
