package dev.waybill.function.scalar;

import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.BOOLEAN;
import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.function.TypeCoercion.coerceForComparison;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.KeyNormalizer;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.NumericParameters;
import dev.waybill.function.ScalarFunction;
import dev.waybill.function.Signature;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.cast.ComparableNumber;
import dev.waybill.function.kernel.ComparisonPredicate;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.KeyRange;
import dev.waybill.function.kernel.NotDistinctKernel;
import dev.waybill.function.kernel.NullTestKernel;
import dev.waybill.function.kernel.RangePredicate;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.RowFunction;
import dev.waybill.function.kernel.RowKernel;
import dev.waybill.function.kernel.WordKernel;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Comparisons, Boolean tests and functions that choose among their arguments. */
final class ConditionalFunctions {
  private ConditionalFunctions() {}

  static void defineFunctions(FunctionSet functions) {
    defineComparison(
        functions.define(
            ComparisonOperator.EQUAL, "= ==", "Equal. NaN equals NaN, and -0.0 equals 0.0."));
    defineComparison(functions.define(ComparisonOperator.NOT_EQUAL, "<> !=", "Not equal."));
    defineComparison(
        functions.define(
            ComparisonOperator.LESS, "<", "Less than. Strings compare by code point."));
    defineComparison(
        functions.define(ComparisonOperator.LESS_OR_EQUAL, "<=", "Less than or equal."));
    defineComparison(
        functions.define(
            ComparisonOperator.GREATER,
            ">",
            "Greater than. NaN is greater than every other number."));
    defineComparison(
        functions.define(ComparisonOperator.GREATER_OR_EQUAL, ">=", "Greater than or equal."));
    functions
        .define("between", "`x BETWEEN low AND high`.")
        .addMacro(Signature.ofUntyped(3), ConditionalFunctions::expandBetween);
    functions
        .define(
            CoreFunction.COMPARABLE_NUMBER,
            "comparable_number",
            "Limits the digits of numeric text to the type of a decimal. Comparisons of text with numbers convert through it.")
        .addKernel(
            Signature.of(Type.VARCHAR, Signature.DECIMAL),
            Type.VARCHAR,
            call ->
                new RowKernel(call, true, new ComparableNumber(call.arguments().getLast().type())));
    defineNullTests(functions);
    defineBooleanTests(functions);
    defineChoices(functions);
    defineExtremum(
        functions.define(
            CoreFunction.GREATEST, "greatest", "The largest argument that is not NULL."),
        1);
    defineExtremum(
        functions.define(CoreFunction.LEAST, "least", "The smallest argument that is not NULL."),
        -1);
    functions
        .define(
            CoreFunction.REQUIRE_SINGLE_ROW,
            "require_single_row",
            "TRUE if a row count is at most 1, otherwise an error. Guards scalar subqueries.")
        .addRows(Signature.of(BIGINT), BOOLEAN, ConditionalFunctions::requireSingleRow);
    functions
        .define(
            CoreFunction.ERROR,
            "error",
            "Fails the query with `USER_ERROR` and this message if a row reaches the call. The result converts to any type. A NULL message gives NULL.")
        .addRows(
            Signature.of(Type.VARCHAR),
            TypeCoercion.UNTYPED_NULL.type(),
            row -> {
              throw new WaybillException(ErrorCode.USER_ERROR, row.getString(0));
            });
  }

  private static void defineComparison(ScalarFunction operator) {
    operator.addKernel(
        Signature.ofUntyped(2),
        arguments -> operator.createCall(coerceForComparison(arguments), BOOLEAN),
        call ->
            new ComparisonPredicate(
                (ComparisonOperator) call.function(), call.arguments().getFirst().type()));
  }

  private static void defineNullTests(FunctionSet functions) {
    functions
        .define(CoreFunction.IS_NULL, "is_null", "`x IS NULL`.")
        .addKernel(Signature.ofUntyped(1), BOOLEAN, _ -> new NullTestKernel());
    defineNegation(functions.define("is_not_null", "`x IS NOT NULL`."), 1, "is_null");
    ScalarFunction notDistinct =
        functions.define(
            CoreFunction.IS_NOT_DISTINCT_FROM,
            "is_not_distinct_from",
            "`x IS NOT DISTINCT FROM y`: equality in which NULL equals NULL.");
    notDistinct.addKernel(
        Signature.ofUntyped(2),
        arguments -> notDistinct.createCall(coerceForComparison(arguments), BOOLEAN),
        call -> new NotDistinctKernel(call.arguments().getFirst().type()));
    defineNegation(
        functions.define("is_distinct_from", "`x IS DISTINCT FROM y`."), 2, "is_not_distinct_from");
  }

  private static void defineBooleanTests(FunctionSet functions) {
    ScalarFunction not = functions.define(CoreFunction.NOT, "not", "`NOT x`.");
    not.addKernel(
        Signature.ofUntyped(1),
        arguments -> not.createCall(TypeCoercion.coerceAll(arguments, BOOLEAN), BOOLEAN),
        call -> new RangePredicate(new KeyRange(call.arguments().getFirst(), 0, 0)));
    functions
        .define("is_true", "`x IS TRUE`.")
        .addMacro(
            Signature.ofUntyped(1),
            arguments ->
                SpecialForms.createCoalesce(
                    List.of(TypeCoercion.coerce(arguments.getFirst(), BOOLEAN), Literal.FALSE)));
    functions
        .define("is_false", "`x IS FALSE`.")
        .addMacro(
            Signature.ofUntyped(1),
            arguments -> resolveCall("is_true", resolveCall("not", arguments)));
    defineNegation(functions.define("is_not_true", "`x IS NOT TRUE`."), 1, "is_true");
    defineNegation(functions.define("is_not_false", "`x IS NOT FALSE`."), 1, "is_false");
  }

  private static void defineChoices(FunctionSet functions) {
    functions
        .define(
            "coalesce", "The first argument that is not NULL. Later arguments are not evaluated.")
        .addMacro(Signature.ofVariadic(1), SpecialForms::createCoalesce);
    functions
        .define("ifnull nvl", "`coalesce` of two arguments.")
        .addMacro(Signature.ofUntyped(2), SpecialForms::createCoalesce);
    functions
        .define("if", "`if(condition, a, b)` is `CASE WHEN condition THEN a ELSE b END`.")
        .addMacro(Signature.ofUntyped(3), SpecialForms::createCase);
    functions
        .define("nullif", "NULL if the arguments are equal, otherwise the first.")
        .addMacro(
            Signature.ofUntyped(2),
            arguments ->
                SpecialForms.createCase(
                    List.of(
                        resolveCall("=", arguments),
                        TypeCoercion.UNTYPED_NULL,
                        NumericParameters.convertBesideNumber(arguments).getFirst())));
  }

  private static void defineNegation(
      ScalarFunction function, int argumentCount, String negatedName) {
    function.addMacro(
        Signature.ofUntyped(argumentCount),
        arguments -> resolveCall("not", resolveCall(negatedName, arguments)));
  }

  private static void defineExtremum(ScalarFunction function, int preferredSign) {
    function.addKernel(
        Signature.ofVariadic(1),
        arguments -> {
          Type type = TypeCoercion.resolveCommonType(arguments);
          return function.createCall(TypeCoercion.coerceAll(arguments, type), type);
        },
        call -> createExtremumKernel(call, preferredSign));
  }

  private static Kernel createExtremumKernel(Call call, int preferredSign) {
    int count = call.arguments().size();
    RowFunction selection = row -> selectExtremum(row, count, preferredSign);
    if (KeyNormalizer.isRequired(call.type())) {
      List<KeyNormalizer> normalizers =
          call.arguments().stream().map(_ -> new KeyNormalizer(call.type())).toList();
      var keyedCall =
          new Call(
              call.function(),
              Collections.nCopies(2 * count, call.arguments().getFirst()),
              call.type());
      Kernel keyedKernel = new RowKernel(keyedCall, false, selection);
      return (arguments, rowCount) -> {
        Vector[] valuesAndKeys = Arrays.copyOf(arguments, 2 * count);
        for (int index = 0; index < count; index++) {
          valuesAndKeys[count + index] =
              normalizers.get(index).normalizeValues(arguments[index], rowCount);
        }
        return keyedKernel.apply(valuesAndKeys, rowCount);
      };
    }
    Kernel generalKernel = new RowKernel(call, false, selection);
    if (count != 2
        || call.type().isFloatingPoint()
        || call.type().getPhysicalType() != PhysicalType.LONG) {
      return generalKernel;
    }
    Kernel pairKernel = new WordKernel(call, preferredSign > 0 ? Math::max : Math::min);
    return (arguments, rowCount) ->
        (arguments[0].nulls() == null && arguments[1].nulls() == null ? pairKernel : generalKernel)
            .apply(arguments, rowCount);
  }

  /** Selects among the first {@code count} arguments by the order of the last {@code count}. */
  private static void selectExtremum(Row row, int count, int preferredSign) {
    int keyOffset = row.getArgumentCount() - count;
    int bestIndex = 0;
    for (int index = 1; index < count; index++) {
      if (row.isNull(bestIndex)
          || (!row.isNull(index)
              && Integer.signum(row.compareArguments(keyOffset + index, keyOffset + bestIndex))
                  == preferredSign)) {
        bestIndex = index;
      }
    }
    row.setArgument(bestIndex);
  }

  private static Expression expandBetween(List<Expression> arguments) {
    if (TypeCoercion.resolveComparisonType(arguments).equals(Type.TIMESTAMP_NS)
        && arguments.stream().noneMatch(argument -> argument.type().equals(Type.VARCHAR))) {
      return SpecialForms.createAnd(
          List.of(
              resolveCall(">=", arguments.get(0), arguments.get(1)),
              resolveCall("<=", arguments.get(0), arguments.get(2))));
    }
    List<Expression> coerced = coerceForComparison(arguments);
    return SpecialForms.createAnd(
        List.of(
            new Call(
                ComparisonOperator.GREATER_OR_EQUAL,
                List.of(coerced.get(0), coerced.get(1)),
                BOOLEAN),
            new Call(
                ComparisonOperator.LESS_OR_EQUAL,
                List.of(coerced.get(0), coerced.get(2)),
                BOOLEAN)));
  }

  private static void requireSingleRow(Row row) {
    if (row.getLong(0) > 1) {
      throw new WaybillException(
          ErrorCode.CARDINALITY_VIOLATION, "A scalar subquery returned more than one row");
    }
    row.setBoolean(true);
  }
}
