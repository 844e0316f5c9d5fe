package dev.waybill.function.spark;

import static dev.waybill.common.type.Type.DOUBLE;
import static dev.waybill.common.type.Type.INTEGER;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.function.NumericParameters;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.spark.library.TypeAmbiguity;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.util.List;
import java.util.stream.Collectors;

/** A call that is being bound. */
record SparkCall(SparkDialect dialect, String name, List<Expression> arguments) {
  int getCount() {
    return arguments.size();
  }

  Expression get(int index) {
    return arguments.get(index);
  }

  Type getType(int index) {
    return get(index).type();
  }

  ErrorMode getMode() {
    return name.startsWith("try_") ? ErrorMode.TRY : dialect.getMode();
  }

  SparkCall withArguments(List<Expression> values) {
    return new SparkCall(dialect, name, values);
  }

  /** Returns this call with its numeric parameters as numbers, if an argument is a number. */
  SparkCall convertParameters() {
    return withArguments(NumericParameters.convertBesideNumber(arguments));
  }

  /** Returns a numeric argument. A string or NULL becomes a DOUBLE. */
  Expression getNumber(int index) {
    Expression value = NumericParameters.convertToNumber(get(index));
    return getNumber(index, TypeCoercion.isNumber(value) ? value.type() : DOUBLE);
  }

  /** Returns a number or string as {@code type}, or zero if the argument is absent. */
  Expression getNumber(int index, Type type) {
    Expression value = index < getCount() ? get(index) : Literal.of(INTEGER, 0L);
    checkArguments(value.type().isNumeric() || SparkTypes.isString(value.type()));
    return dialect.coerce(value, type);
  }

  List<Expression> coerceToCommonType() {
    TypeAmbiguity.checkFieldNames(arguments.stream().map(Expression::type).toList());
    return dialect.coerceAll(arguments, dialect.resolveCommonType(arguments));
  }

  void checkArguments(boolean isValid) {
    if (!isValid) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "Function %s does not accept (%s)"
              .formatted(
                  name,
                  arguments.stream()
                      .map(argument -> SparkTypes.formatType(argument.type()))
                      .collect(Collectors.joining(", "))));
    }
  }
}
