package dev.waybill.function;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Values;
import dev.waybill.function.scalar.FunctionCatalog;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Resolution, errors and the functions that DuckDB lacks. */
class ScalarFunctionTest {
  private static final Column TINY = new Column(0, Type.TINYINT);
  private static final Column PRICE = new Column(1, Type.ofDecimal(12, 2));

  /** Arguments are separated by semicolons, and are string literals unless they have a cast. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          initcap       | hELLO wOrld-2nd é                                  | Hello World-2nd É
          overlay       | abcdef;XY;2                                        | aXYdef
          overlay       | abcdef;XY;2;4                                      | aXYf
          lpad          | ab;4                                               | '  ab'
          width_bucket  | 5.35;0;10;5                                        | 3
          width_bucket  | 10;0;10;5                                          | 6
          width_bucket  | 11;10;0;5                                          | 0
          round_even    | 2.5                                                | 2.0
          round_even    | 0.375;2                                            | 0.38
          regexp_substr | ab12cd3;\\d+                                       | 12
          regexp_substr | ab;\\d+                                            |
          regexp_count  | ab12cd3;\\d+                                       | 2
          ~*            | ABC;a.c                                            | true
          !~*           | ABC;b                                              | true
          typeof        | 2024-01-01::DATE                                   | DATE
          to_char       | 2024-03-02 15:04:05.25;YYYY-MM-DD"T"HH24:MI:SS.MS  | 2024-03-02T15:04:05.250
          to_char       | 2024-03-02 15:04;FMDay, FMDDth Month/MON FMHH12 am | Saturday, 2nd March    /MAR 3 pm
          to_char       | 2021-01-03::DATE;IYYY-IW-ID "Q"Q D WW DDD          | 2020-53-7 Q1 1 01 003
          to_char       | 1234.5;FM999,990.00                                | 1,234.50
          to_char       | -0.25;99.9                                         | '  -.3'
          to_char       | 7;000                                              | ' 007'
          to_char       | 1234;99                                            | ' ##'
          to_date       | 05 Dec 2000;DD Mon YYYY                            | 2000-12-05
          to_timestamp  | 20001205 1:30 PM;YYYYMMDD HH12:MI AM               | 2000-12-05 13:30:00+00
          -             | 2024-03-01::DATE;2024-02-01                        | 29
          -             | 10:00::TIME;08:30::TIME                            | 01:30:00
          *             | 3::INTEGER;1.5                                     | 4.5
          +             | 2024-01-31::DATE;1 month                           | 2024-02-29 00:00:00
          """)
  void computesExpectedValue(String name, String arguments, String expected) {
    Expression text =
        SpecialForms.createCast(resolveCall(name, parseArguments(arguments)), Type.VARCHAR);

    assertThat(evaluateConstant(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          +              | 127::TINYINT;1::TINYINT | NUMERIC_OVERFLOW      | 127 + 1 is out of range for TINYINT
          sqrt           | -1                      | INVALID_ARGUMENT      | sqrt(-1.0)
          abs            | x::INTEGER              | INVALID_CAST          | Cannot cast VARCHAR 'x' to INTEGER
          length         | 1::INTEGER              | INVALID_QUERY         | does not accept (INTEGER); expected (LIST) or (VARCHAR)
          date_part      | eon;2024-01-01          | INVALID_QUERY         | unknown date field 'eon'
          regexp_matches | a;(                     | INVALID_ARGUMENT      | missing closing )
          regexp_matches | a;((a{99}){99}){99}     | INVALID_ARGUMENT      | repetition counts
          to_char        | 2024-01-01;CC           | INVALID_ARGUMENT      | unsupported template pattern
          repeat         | abc;2000000000          | LIMIT_EXCEEDED        | the limit is
          setseed        | 1                       | UNSUPPORTED_FEATURE   | Volatile function setseed()
          require_single_row | 2                   | CARDINALITY_VIOLATION | more than one row
          error          | no rows loaded          | USER_ERROR            | no rows loaded
          """)
  void reportsError(String name, String arguments, ErrorCode code, String message) {
    assertThatThrownBy(() -> evaluateConstant(resolveCall(name, parseArguments(arguments))))
        .isInstanceOfSatisfying(
            WaybillException.class, error -> assertThat(error.getCode()).isEqualTo(code))
        .hasMessageContaining(message);
  }

  @Test
  void adaptsUntypedLiterals() {
    assertThat(resolveCall("+", TINY, Literal.of(Type.INTEGER, 1)).type()).isEqualTo(Type.TINYINT);
    assertThat(resolveCall("+", TINY, Literal.of(Type.INTEGER, 1000)).type())
        .isEqualTo(Type.INTEGER);
    assertThat(resolveCall("-", Literal.of(Type.INTEGER, 1), PRICE).type())
        .isEqualTo(Type.ofDecimal(13, 2));
    assertThat(resolveCall("coalesce", Literal.of(Type.INTEGER, 1), TINY).type())
        .isEqualTo(Type.TINYINT);
    assertThat(resolveCall("upper", TypeCoercion.UNTYPED_NULL).type()).isEqualTo(Type.VARCHAR);
  }

  @Test
  void hashesEqualValuesEqually() {
    assertThat(computeHash("-0.0::DOUBLE;1 month::INTERVAL"))
        .isEqualTo(computeHash("0::DOUBLE;30 days::INTERVAL"));
    assertThat(computeHash("a;b")).isNotEqualTo(computeHash("b;a")).isNotNegative();
    assertThat(
            IntStream.range(0, 2000)
                .filter(key -> computeHash(key + "::INTEGER") % 10 == 0)
                .count())
        .isBetween(150L, 250L);
  }

  @Test
  void keepsFailingConstantUnfolded() {
    Expression failing = resolveCall("sqrt", Literal.of(Type.DOUBLE, -1.0));
    Expression guarded = resolveCall("if", Literal.FALSE, failing, resolveCall("pi"));

    assertThat(ConstantFolder.foldConstants(failing)).isEqualTo(failing);
    assertThat(ConstantFolder.foldConstants(guarded)).isEqualTo(Literal.of(Type.DOUBLE, Math.PI));
  }

  @Test
  void identifiesExpressionsThatCanFail() {
    assertThat(FunctionRegistry.canFail(resolveCall("+", PRICE, TINY))).isFalse();
    assertThat(FunctionRegistry.canFail(resolveCall("/", PRICE, TINY))).isFalse();
    assertThat(FunctionRegistry.canFail(resolveCall("is_null", resolveCall("*", PRICE, PRICE))))
        .isTrue();
    assertThat(FunctionRegistry.canFail(SpecialForms.createCast(PRICE, Type.INTEGER))).isTrue();
  }

  @Test
  void definesEachNameOnce() {
    assertThat(
            Arrays.stream(FunctionCatalog.values())
                .flatMap(category -> category.listFunctions().stream())
                .flatMap(function -> function.getNames().stream()))
        .doesNotHaveDuplicates();
  }

  private static long computeHash(String arguments) {
    return (Long) evaluateConstant(resolveCall("hash", parseArguments(arguments)));
  }

  private static Object evaluateConstant(Expression expression) {
    return Values.getValue(
        expression.type(),
        ExpressionCompiler.compileEvaluator(expression, List.of()).evaluate(new Batch(1)),
        0);
  }

  private static List<Expression> parseArguments(String arguments) {
    List<Expression> expressions = new ArrayList<>();
    for (String argument : arguments.split(";", -1)) {
      String[] parts = argument.split("::", -1);
      Literal text = Literal.of(Type.VARCHAR, parts[0]);
      expressions.add(
          parts.length == 1
              ? text
              : SpecialForms.createCast(text, Type.of(TypeKind.valueOf(parts[1]))));
    }
    return expressions;
  }
}
