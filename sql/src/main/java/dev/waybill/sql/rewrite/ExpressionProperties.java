package dev.waybill.sql.rewrite;

import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The properties of expressions that decide whether a rewrite is legal. */
public final class ExpressionProperties {
  /** Functions that accept every input, and fail only if their result exceeds its type. */
  private static final Set<String> TOTAL_FUNCTIONS =
      Set.of(
          """
          + - * / // % negate abs round round_even ceil floor trunc exp || concat concat_ws lpad rpad
          overlay repeat replace translate initcap md5 sha1 sha256 levenshtein age dayname monthname
          epoch_ms epoch_us to_years to_quarters to_months to_weeks to_days to_hours to_minutes
          to_seconds to_milliseconds to_microseconds\
          """
              .split("\\s"));

  /**
   * Functions that are total if their pattern, format, unit or zone, at this index, is constant.
   */
  private static final Map<String, Integer> PARAMETER_INDEXES =
      Stream.concat(
              Stream.of(
                      "date_part", "date_trunc", "date_diff", "date_sub", "time_bucket", "timezone")
                  .map(name -> Map.entry(name, 0)),
              Stream.of(
                      "strftime",
                      "to_char",
                      "try_strptime",
                      "similar_to",
                      "regexp_matches",
                      "regexp_full_match",
                      "regexp_replace",
                      "regexp_extract",
                      "regexp_substr",
                      "regexp_count")
                  .map(name -> Map.entry(name, 1)))
          .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

  private ExpressionProperties() {}

  /**
   * Returns whether {@code expression} can fail for a reason other than arithmetic overflow, as a
   * cast of text or a logarithm can. Queries rely on joins to keep invalid values from such an
   * expression, so it is never evaluated before a join that precedes it.
   */
  public static boolean canRejectInput(Expression expression) {
    if (expression.arguments().stream().anyMatch(ExpressionProperties::canRejectInput)) {
      return true;
    }
    if ((expression instanceof Call call && isTotal(call)) || isCastToWidestDecimal(expression)) {
      return false;
    }
    return FunctionRegistry.canFail(
        Expressions.mapArguments(
            expression,
            argument -> argument instanceof Literal ? argument : new Column(0, argument.type())));
  }

  /** Comparisons insert such casts implicitly, although they may lose integer digits. */
  private static boolean isCastToWidestDecimal(Expression expression) {
    Type type = expression.type();
    if (!Expressions.isForm(expression, Form.CAST)
        || !type.isDecimal()
        || type.precision() < Type.MAX_DECIMAL_PRECISION) {
      return false;
    }
    Type sourceType = expression.arguments().getFirst().type();
    return sourceType.isDecimal() || sourceType.isInteger();
  }

  private static boolean isTotal(Call call) {
    Integer parameterIndex = PARAMETER_INDEXES.get(call.name());
    return parameterIndex == null
        ? TOTAL_FUNCTIONS.contains(call.name())
        : call.arguments().get(parameterIndex) instanceof Literal;
  }

  /** Returns whether equal values are indistinguishable, unlike 0.0 and -0.0 or 1 day and 24 h. */
  public static boolean hasExactEquality(Expression expression) {
    return !expression.type().isFloatingPoint() && !expression.type().equals(Type.INTERVAL);
  }

  /** Returns whether {@code condition} cannot be TRUE when all of {@code columns} are NULL. */
  public static boolean rejectsNulls(Expression condition, Collection<Column> columns) {
    List<Expression> arguments = condition.arguments();
    if (Expressions.isForm(condition, Form.AND)) {
      return arguments.stream().anyMatch(argument -> rejectsNulls(argument, columns));
    } else if (Expressions.isForm(condition, Form.OR)) {
      return arguments.stream().allMatch(argument -> rejectsNulls(argument, columns));
    } else if (Expressions.isCall(condition, "not")
        && Expressions.isCall(arguments.getFirst(), "is_null")) {
      return propagatesNulls(arguments.getFirst().arguments().getFirst(), columns);
    }
    return propagatesNulls(condition, columns);
  }

  /** Returns whether {@code expression} is NULL when all of {@code columns} are NULL. */
  public static boolean propagatesNulls(Expression expression, Collection<Column> columns) {
    Predicate<Expression> isNull = argument -> propagatesNulls(argument, columns);
    return switch (expression) {
      case Column column -> columns.contains(column);
      case Literal literal -> literal.isNull();
      case Call call ->
          FunctionRegistry.propagatesNull(call) && call.arguments().stream().anyMatch(isNull);
      case SpecialForm special ->
          switch (special.form()) {
            case CAST, TRY_CAST, IN -> isNull.test(special.arguments().getFirst());
            case AND, OR, COALESCE -> special.arguments().stream().allMatch(isNull);
            case CASE -> getCaseResults(special).stream().allMatch(isNull);
          };
    };
  }

  /** Returns the THEN and ELSE expressions of a CASE. */
  public static List<Expression> getCaseResults(Expression caseExpression) {
    List<Expression> arguments = caseExpression.arguments();
    return IntStream.range(0, arguments.size())
        .filter(index -> index % 2 == 1 || index == arguments.size() - 1)
        .mapToObj(arguments::get)
        .toList();
  }
}
