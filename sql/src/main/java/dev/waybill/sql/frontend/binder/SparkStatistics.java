package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.algebra.Decorrelator;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Translates Spark's moments, correlations and regressions to the shared aggregates. */
record SparkStatistics(SparkAggregateBinder call, Dialect dialect, List<Expression> arguments) {
  static final Literal ZERO = Literal.of(Type.DOUBLE, 0.0);
  static final Literal NULL_DOUBLE = Literal.of(Type.DOUBLE, null);

  /** Removes the correction for a sample from the shared function, which requires three rows. */
  Expression bindSkewness() {
    Expression count = SpecialForms.createCast(deferStatistic("count"), Type.DOUBLE);
    Expression countLessTwo = resolveCall("-", count, Literal.of(Type.DOUBLE, 2.0));
    Expression factor =
        resolveCall(
            "/",
            countLessTwo,
            resolveCall("sqrt", resolveCall("-", resolveCall("*", count, count), count)));
    return SpecialForms.createCase(
        List.of(
            resolveCall("isnan", deferStatistic("var_pop")),
            deferStatistic("var_pop"),
            resolveCall("=", deferStatistic("var_pop"), ZERO),
            NULL_DOUBLE,
            resolveCall("=", countLessTwo, ZERO),
            ZERO,
            resolveCall("*", deferStatistic("skewness"), factor)));
  }

  /** The shared function squares a square root, which changes the last digits. */
  Expression bindDetermination() {
    Expression divisor = resolveCall("*", deferStatistic("regr_sxx"), deferStatistic("regr_syy"));
    Expression dividend = resolveCall("*", deferStatistic("regr_sxy"), deferStatistic("regr_sxy"));
    return resolveCall(
        "if",
        SpecialForms.createAnd(
            List.of(resolveCall(">", divisor, ZERO), resolveCall("isfinite", divisor))),
        dialect.resolveCall("try_divide", List.of(dividend, divisor)),
        deferStatistic("regr_r2"));
  }

  /** A constant argument gives NULL. Spark 4.1 instead raises an error for it in ANSI mode. */
  Expression bindCorrelation() {
    Expression divisor =
        resolveCall(
            "sqrt", resolveCall("*", deferStatistic("regr_sxx"), deferStatistic("regr_syy")));
    return Decorrelator.applyGuard(
        resolveCall(">", deferStatistic("regr_count"), Literal.of(Type.BIGINT, 1L)),
        dialect.resolveCall("try_divide", List.of(deferStatistic("regr_sxy"), divisor)));
  }

  /**
   * The shared statistics fail if a power of a value is not finite, so they read 0 instead, and a
   * separate aggregate makes the result NaN.
   */
  Expression deferStatistic(String function) {
    List<Expression> values = Lists.map(arguments, call::castToDouble);
    boolean areFinite =
        arguments.stream()
            .map(Expression::type)
            .allMatch(type -> type.isInteger() || type.isDecimal());
    if (areFinite || function.matches("(regr_)?count|covar_\\w+|regr_sxy")) {
      return call.deferCall(function, values);
    }
    List<Expression> powers = new ArrayList<>();
    List<Expression> finiteValues = new ArrayList<>();
    for (Expression value : values) {
      int exponent = getHighestExponent(function, powers.size() < values.size() - 1);
      powers.add(
          Collections.nCopies(exponent, value).stream()
              .reduce((left, right) -> resolveCall("*", left, right))
              .orElseThrow());
      finiteValues.add(
          resolveCall(
              "if", resolveCall("not", resolveCall("isfinite", powers.getLast())), ZERO, value));
    }
    Expression result = call.deferCall(function, finiteValues);
    Expression first = function.equals("regr_sxx") ? powers.getLast() : powers.getFirst();
    Expression last = function.equals("regr_syy") ? powers.getFirst() : powers.getLast();
    Expression zeroOrNan =
        call.deferCall(
            "max",
            List.of(resolveCall("*", resolveCall("*", first, ZERO), last)),
            values.size() > 1 ? call.createNotNullTests() : List.of());
    // A statistic of a sample is NULL for one row, whatever its value.
    Expression nan =
        function.matches("variance|stddev|\\w+_samp")
            ? resolveCall("+", result, zeroOrNan)
            : zeroOrNan;
    return resolveCall("if", resolveCall("isnan", zeroOrNan), nan, result);
  }

  /** {@code isDependent} selects the argument {@code y} of a regression. */
  private static int getHighestExponent(String function, boolean isDependent) {
    return switch (function) {
      case "kurtosis_pop" -> 4;
      case "skewness" -> 3;
      case "regr_slope", "regr_intercept" -> isDependent ? 1 : 2;
      case "regr_avgx", "regr_avgy" -> 1;
      default -> 2;
    };
  }
}
