package dev.waybill.function;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.function.cast.Casts;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates nested expressions over {@link #COLUMNS}, of which some fail for some rows. */
final class RandomExpressions {
  private static final List<Type> TYPES =
      List.of(
          Type.BOOLEAN,
          Type.BIGINT,
          Type.INTEGER,
          Type.DOUBLE,
          Type.ofDecimal(12, 2),
          Type.ofDecimal(38, 2),
          Type.VARCHAR,
          Type.INTERVAL);
  static final List<Column> COLUMNS =
      IntStream.range(0, 2 * TYPES.size())
          .mapToObj(id -> new Column(id, TYPES.get(id / 2)))
          .toList();
  private static final Map<Type, List<Literal>> VALUES =
      TYPES.stream().collect(Collectors.toMap(type -> type, SampleValues::listValues));

  private final Random random;
  private final Map<Type, Expression> previousByType = new HashMap<>();

  RandomExpressions(Random random) {
    this.random = random;
  }

  Type pickType() {
    return pickElement(TYPES);
  }

  /** Without {@code allowsExtremes}, the value is small and not NULL, as fast paths require. */
  Literal pickValue(Type type, boolean allowsExtremes) {
    List<Literal> values = VALUES.get(type);
    return pickElement(
        allowsExtremes ? values : values.subList(0, Math.min(10, values.size() - 1)));
  }

  Expression createExpression(Type type, int depth) {
    if (depth == 0) {
      return random.nextInt(3) == 0
          ? pickValue(type, true)
          : COLUMNS.get(2 * TYPES.indexOf(type) + random.nextInt(2));
    }
    Supplier<Expression> operand = () -> createExpression(type, random.nextInt(depth));
    Supplier<Expression> condition = () -> createExpression(Type.BOOLEAN, depth - 1);
    Expression expression =
        switch (random.nextInt(8)) {
          case 0 ->
              SpecialForms.createCase(
                  List.of(
                      condition.get(),
                      operand.get(),
                      condition.get(),
                      operand.get(),
                      operand.get()));
          case 1 ->
              resolveCall("if", condition.get(), pickValue(type, true), pickValue(type, true));
          case 2 -> resolveCall("coalesce", operand.get(), operand.get(), operand.get());
          case 3 -> previousByType.getOrDefault(type, operand.get());
          default ->
              type.equals(Type.BOOLEAN)
                  ? createCondition(condition, depth)
                  : createCall(type, operand, depth);
        };
    previousByType.put(type, TypeCoercion.coerce(expression, type));
    return previousByType.get(type);
  }

  private Expression createCondition(Supplier<Expression> condition, int depth) {
    Type type = pickType();
    Supplier<Expression> operand = () -> createExpression(type, random.nextInt(depth));
    return switch (random.nextInt(8)) {
      case 0 -> SpecialForms.createAnd(List.of(condition.get(), condition.get(), condition.get()));
      case 1 -> SpecialForms.createOr(List.of(condition.get(), condition.get(), condition.get()));
      case 2 -> resolveCall("not", condition.get());
      case 3 -> resolveCall("is_null", operand.get());
      case 4 ->
          SpecialForms.createIn(
              operand.get(),
              List.of(pickValue(type, true), pickValue(type, true), createExpression(type, 0)));
      case 5 -> resolveCall("between", operand.get(), pickValue(type, true), pickValue(type, true));
      case 6 ->
          resolveCall(
              "like",
              createExpression(Type.VARCHAR, depth - 1),
              Literal.of(
                  Type.VARCHAR,
                  pickElement(List.of("%b%", "a%", "%ca%", "a%b%c", "%a%c%", "_b%"))));
      default ->
          resolveCall(
              pickElement(List.of("=", "<>", "<", "<=", ">", ">=")), operand.get(), operand.get());
    };
  }

  private Expression createCall(Type type, Supplier<Expression> operand, int depth) {
    if (random.nextInt(6) == 0) {
      Type source = pickType();
      return SpecialForms.createCast(
          createExpression(Casts.isSupported(source, type) ? source : Type.VARCHAR, depth - 1),
          type);
    }
    if (!type.equals(Type.VARCHAR)) {
      return resolveCall(
          pickElement(
              List.of(
                  "+", "-", type.isNumeric() ? "*" : "least", type.isNumeric() ? "%" : "greatest")),
          operand.get(),
          operand.get());
    }
    return switch (random.nextInt(3)) {
      case 0 -> resolveCall("||", operand.get(), operand.get());
      case 1 -> resolveCall("substring", operand.get(), Literal.of(Type.BIGINT, 2));
      default -> resolveCall(pickElement(List.of("upper", "lower", "trim")), operand.get());
    };
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
