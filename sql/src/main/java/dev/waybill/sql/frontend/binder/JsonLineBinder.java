package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Formats the members of JSON lines as Spark's {@code to_json} does. That function boxes each
 * value, so only nested values and rare types use it.
 */
record JsonLineBinder(Dialect spark, FileOptions options) {
  /** A decimal with a larger scale can have an exponent in JSON. */
  private static final int MAX_PLAIN_SCALE = 6;

  private static final Map<Type, String> PATTERNS =
      Map.of(
          Type.TIMESTAMPTZ,
          "yyyy-MM-dd'T'HH:mm:ss.SSSXXXXX",
          Type.TIMESTAMP,
          "yyyy-MM-dd'T'HH:mm:ss.SSS");

  /** Returns the JSON text of {@code value}, which is NULL if its member is omitted. */
  Expression bindMember(Expression value) {
    Expression text = formatValue(value).orElseGet(() -> formatAsElement(value));
    return options.getFlag("ignorenullfields", true)
        ? text
        : SpecialForms.createCoalesce(List.of(text, createText("null")));
  }

  /** {@code to_json} accepts only nested values. */
  private Expression formatAsElement(Expression value) {
    Expression list = formatNestedValue(spark.resolveCall("array", value));
    Expression end =
        spark.resolveCall("-", spark.resolveCall("length", list), Literal.of(Type.INTEGER, 2L));
    return spark.resolveCall(
        "nullif",
        spark.resolveCall("substring", list, Literal.of(Type.INTEGER, 2L), end),
        createText("null"));
  }

  private Optional<Expression> formatValue(Expression value) {
    Type type = value.type();
    Optional<String> pattern =
        options.findPattern(type).or(() -> Optional.ofNullable(PATTERNS.get(type)));
    if (type.isNested()) {
      return Optional.of(formatNestedValue(value));
    } else if (pattern.isPresent()) {
      return Optional.of(
          quoteText(spark.resolveCall("date_format", value, createText(pattern.get()))));
    }
    Expression text = spark.createCast(value, Type.VARCHAR);
    if (type.equals(Type.VARCHAR) || type.equals(Type.DATE)) {
      return Optional.of(quoteText(text));
    } else if (type.isFloatingPoint()) {
      return Optional.of(
          SpecialForms.createCase(List.of(resolveCall("isfinite", value), text, quoteText(text))));
    }
    return Optional.of(text)
        .filter(_ ->
            type.isInteger()
                || type.equals(Type.BOOLEAN)
                || (type.isDecimal() && type.scale() <= MAX_PLAIN_SCALE));
  }

  private Expression formatNestedValue(Expression value) {
    return spark.resolveCall("to_json", value, options.bindJsonOptions(spark, "ignoreNullFields"));
  }

  private static Expression quoteText(Expression text) {
    return SpecialForms.createCast(resolveCall("to_json", text), Type.VARCHAR);
  }

  private static Literal createText(String text) {
    return Literal.of(Type.VARCHAR, text);
  }
}
