package dev.waybill.testing.differential;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.function.aggregate.AggregateFunctions;
import dev.waybill.function.aggregate.FunctionDescription;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Generates calls of every registered aggregate and window function from its parameter names. A
 * result may have rounding errors, so only the outermost select list may have such a call.
 */
final class RegisteredAggregates {
  /** DuckDB has no sketches. {@code InlinedFunctionTest} covers them. */
  static final List<FunctionDescription> FUNCTIONS =
      AggregateFunctions.listDescriptions().stream()
          .filter(function -> !function.getName().startsWith("hll_"))
          .toList();

  enum Modifier {
    DISTINCT,
    FILTER,
    ORDER_BY
  }

  private static final List<Type> VALUE_TYPES =
      List.of(Type.BIGINT, Type.DOUBLE, Type.ofDecimal(9, 4), Type.VARCHAR, Type.DATE);
  private static final Pattern PARAMETER_NAME = Pattern.compile("\\w+");

  /** Cancellation gives DuckDB an absolute error, and an arbitrary result for equal values. */
  private static final String HIGHER_MOMENT = "CASE WHEN var_pop%2$s > 0 THEN %1$s + 1e5 END";

  /**
   * Reduces a result to the part that DuckDB confirms. The arguments are the call with and without
   * its name.
   */
  private static final Map<String, String> RESULT_TEMPLATES =
      Map.of(
          "geometric_mean",
          "/*DuckDB exp*/(%s)",
          "approx_count_distinct",
          "(%s > 0)",
          "skewness",
          HIGHER_MOMENT,
          "kurtosis",
          HIGHER_MOMENT,
          "kurtosis_pop",
          HIGHER_MOMENT);

  private final RegisteredScalars scalars;

  RegisteredAggregates(QueryGenerator queries, GeneratedRelation input) {
    scalars = new RegisteredScalars(queries, input.columns());
  }

  /** Expands {@code geometric_mean}, which in DuckDB is a macro without modifiers. */
  static String translateToDuckDb(String sql) {
    return sql.replace("geometric_mean(", "avg(")
        .replace("try_sum(", "sum(")
        .replaceAll("/\\*DuckDB (\\w+)\\*/", "$1");
  }

  /** Returns a call with random modifiers. {@code over} is empty or an OVER clause. */
  Term createAnyCall(Choices choices, String over) {
    List<Modifier> modifiers =
        Arrays.stream(Modifier.values()).filter(_ -> choices.isPicked(30)).toList();
    return new Term(
        createCall(choices, choices.pickElement(FUNCTIONS), modifiers, over), TermType.DOUBLE, 0);
  }

  String createCall(
      Choices choices, FunctionDescription function, List<Modifier> modifiers, String over) {
    List<String> parameters = pickParameters(choices, function);
    Type valueType =
        choices.pickElement(
            VALUE_TYPES.stream()
                .filter(type -> type.isNumeric() || !parameters.contains("y"))
                .filter(type -> findOverload(function, parameters, type).isPresent())
                .toList());
    boolean isOrderSensitive =
        findOverload(function, parameters, valueType).orElseThrow().isOrderSensitive();
    List<String> arguments =
        function.getName().equals("geometric_mean")
            ? List.of(scalars.expandParameters(choices, "/*DuckDB ln*/(<DOUBLE>)"))
            : createArguments(choices, parameters, valueType);
    String name = function.getName();
    if (parameters.contains("key") && !over.isEmpty()) {
      // ORDER BY is unavailable, so a tie must imply equal values.
      arguments = List.of(arguments.getFirst(), "md5(%s::VARCHAR)".formatted(arguments.getFirst()));
      isOrderSensitive = false;
    }
    boolean isAggregate = over.isEmpty() || !(name.equals("first") || name.equals("last"));
    boolean isDistinct = modifiers.contains(Modifier.DISTINCT) && isAggregate;
    String orderBy = "";
    if (isOrderSensitive || (modifiers.contains(Modifier.ORDER_BY) && over.isEmpty())) {
      boolean ordersByValue = name.equals("mode") || !isOrderSensitive;
      String leadingKey =
          isDistinct || ordersByValue || !modifiers.contains(Modifier.ORDER_BY)
              ? ""
              : scalars.expandParameters(choices, "<BIGINT>{| DESC}, ");
      orderBy =
          " ORDER BY "
              + leadingKey
              + arguments.getFirst()
              + (ordersByValue && !over.isEmpty() ? "" : AggregateGenerator.pickSortOrder(choices));
    }
    if (name.equals("mode") && arguments.getFirst().matches("DATE '[^']*'")) {
      // DuckDB fails to order the mode of a DATE constant, which has no ties.
      orderBy = "";
    }
    String clauses =
        "(%s%s%s)%s%s"
            .formatted(
                isDistinct ? "DISTINCT " : "",
                Term.joinElements(arguments),
                orderBy,
                modifiers.contains(Modifier.FILTER) && isAggregate
                    ? scalars.expandParameters(choices, " FILTER (WHERE <BIGINT> {<|>} 5)")
                    : "",
                // A call with ORDER BY requires a window without it.
                orderBy.isEmpty() ? over : over.replaceFirst("ORDER BY.*", ")"));
    return RESULT_TEMPLATES.getOrDefault(name, "%s").formatted(name + clauses, clauses);
  }

  /** Returns a call of a function that is not an aggregate, without its OVER clause. */
  String createWindowCall(Choices choices, FunctionDescription function) {
    return "%s(%s)"
        .formatted(
            function.getName(),
            Term.joinElements(
                createArguments(
                    choices, pickParameters(choices, function), choices.pickElement(VALUE_TYPES))));
  }

  private static List<String> pickParameters(Choices choices, FunctionDescription function) {
    List<String> names =
        PARAMETER_NAME.matcher(function.parameters()).results().map(MatchResult::group).toList();
    return names.size() > 1
            && function.acceptsArgumentCount(names.size() - 1)
            && choices.isPicked(20)
        ? names.subList(0, names.size() - 1)
        : names;
  }

  private List<String> createArguments(Choices choices, List<String> parameters, Type valueType) {
    return parameters.stream()
        .map(parameter ->
            switch (parameter) {
              case "separator" -> "'{/||, }'";
              case "fraction" -> "{0.25|0.5|0.875|1}";
              case "offset", "n", "bucket_count" -> "{1|2|3}";
              default -> "<" + getType(parameter, valueType).kind() + ">";
            })
        .map(template -> scalars.expandParameters(choices, template))
        .toList();
  }

  private static Type getType(String parameter, Type valueType) {
    return switch (parameter) {
      case "x", "y", "default" -> valueType;
      case "key" -> Type.BIGINT;
      case "condition" -> Type.BOOLEAN;
      case "text", "separator" -> Type.VARCHAR;
      case "fraction" -> Type.DOUBLE;
      default -> throw new IllegalArgumentException("No type for the parameter " + parameter);
    };
  }

  private static Optional<AggregateFunction> findOverload(
      FunctionDescription function, List<String> parameters, Type valueType) {
    try {
      return Optional.of(
          AggregateFunctions.resolve(
              function.getName(),
              parameters.stream().map(parameter -> getType(parameter, valueType)).toList()));
    } catch (WaybillException _) {
      return Optional.empty();
    }
  }
}
