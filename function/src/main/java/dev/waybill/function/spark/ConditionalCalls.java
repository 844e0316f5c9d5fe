package dev.waybill.function.spark;

import static dev.waybill.common.type.Type.BOOLEAN;
import static dev.waybill.common.type.Type.DOUBLE;
import static dev.waybill.common.type.Type.INTEGER;
import static dev.waybill.common.type.Type.REAL;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.TypeCoercion.isUntyped;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.spark.library.TypeAmbiguity;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The functions that choose among their arguments, fail, or describe the session. */
final class ConditionalCalls {
  private static final Literal ZERO = Literal.of(INTEGER, 0L);

  private ConditionalCalls() {}

  static void defineCalls(CallTable table) {
    table.define("when", 3, CallTable.VARIADIC, ConditionalCalls::bindCase);
    table.define("if", 3, 3, ConditionalCalls::bindCase);
    table.define("coalesce", 1, CallTable.VARIADIC, ConditionalCalls::bindCoalesce);
    table.define("nvl ifnull", 2, 2, ConditionalCalls::bindCoalesce);
    table.define(
        "zeroifnull", 1, 1, call -> call.dialect().resolveCall("coalesce", call.get(0), ZERO));
    table.define(
        "nvl2",
        3,
        3,
        call ->
            bindIf(
                call,
                call.dialect().resolveCall("isnotnull", call.get(0)),
                call.get(1),
                call.get(2)));
    table.define(
        "nullif",
        2,
        2,
        call ->
            bindIf(
                call,
                call.dialect().resolveCall("=", call.arguments()),
                TypeCoercion.VOID_NULL,
                call.convertParameters().get(0)));
    table.define(
        "nullifzero", 1, 1, call -> call.dialect().resolveCall("nullif", call.get(0), ZERO));
    table.define(
        "isnan",
        1,
        1,
        call ->
            FunctionRegistry.resolveCall(
                "is_true", FunctionRegistry.resolveCall("isnan", call.getNumber(0, DOUBLE))));
    table.define(
        "nanvl",
        2,
        2,
        call -> {
          Type type =
              call.getType(0).equals(REAL)
                      && (call.getType(1).equals(REAL) || isUntyped(call.get(1)))
                  ? REAL
                  : DOUBLE;
          return bindIf(
              call,
              call.dialect().resolveCall("isnan", call.get(0)),
              call.getNumber(1, type),
              call.getNumber(0, type));
        });
    table.define("greatest least", 2, CallTable.VARIADIC, ConditionalCalls::bindExtremum);
    table.define("raise_error", 1, 1, call -> createError(call, call.get(0)));
    table.define(
        "assert_true",
        1,
        2,
        call ->
            bindIf(
                call,
                call.get(0),
                TypeCoercion.VOID_NULL,
                createError(
                    call,
                    call.getCount() > 1
                        ? call.get(1)
                        : Literal.of(VARCHAR, "The condition of assert_true is not true"))));
    table.define(
        "typeof", 1, 1, call -> Literal.of(VARCHAR, SparkTypes.formatType(call.getType(0))));
    table.define(
        "current_timezone", 0, 0, call -> Literal.of(VARCHAR, call.dialect().getZone().getId()));
  }

  private static Expression createError(SparkCall call, Expression message) {
    return new Call(
        CoreFunction.ERROR,
        List.of(
            SpecialForms.createCoalesce(
                List.of(call.dialect().coerce(message, VARCHAR), Literal.of(VARCHAR, "null")))),
        Type.VOID);
  }

  private static Expression bindIf(SparkCall call, Expression... arguments) {
    return bindCase(call.withArguments(List.of(arguments)));
  }

  private static Expression bindCase(SparkCall call) {
    IntPredicate isResult = index -> index % 2 == 1 || index == call.getCount() - 1;
    List<Expression> results =
        IntStream.range(0, call.getCount()).filter(isResult).mapToObj(call::get).toList();

    TypeAmbiguity.checkFieldNames(results.stream().map(Expression::type).toList());
    Type type = call.dialect().resolveCommonType(results);
    return new SpecialForm(
        SpecialForm.Form.CASE,
        IntStream.range(0, call.getCount())
            .mapToObj(index ->
                call.dialect().coerce(call.get(index), isResult.test(index) ? type : BOOLEAN))
            .toList(),
        type);
  }

  private static Expression bindCoalesce(SparkCall call) {
    List<Expression> values = call.coerceToCommonType();
    return new SpecialForm(SpecialForm.Form.COALESCE, values, values.getFirst().type());
  }

  private static Expression bindExtremum(SparkCall call) {
    List<Expression> values = call.coerceToCommonType();
    Type type = values.getFirst().type();
    boolean isGreatest = call.name().equals("greatest");
    call.checkArguments(!TypeAmbiguity.mixesStrings(call.arguments()));
    if (type.isNested()) {
      throw new WaybillException(
          ErrorCode.UNSUPPORTED_FEATURE,
          "The function %s of nested values is not supported".formatted(call.name()));
    }
    return new Call(isGreatest ? CoreFunction.GREATEST : CoreFunction.LEAST, values, type);
  }
}
