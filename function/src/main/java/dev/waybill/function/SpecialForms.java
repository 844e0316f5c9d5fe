package dev.waybill.function;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.function.cast.Casts;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import java.util.ArrayList;
import java.util.List;

/** Creates type-checked {@link SpecialForm} expressions, with implicit casts. */
public final class SpecialForms {
  private SpecialForms() {}

  /** Returns a cast. The result is never a literal, so its type is fixed. */
  public static Expression createCast(Expression value, Type type) {
    return createConversion(Form.CAST, value, type);
  }

  /**
   * Returns a cast that the statement spells out. Comparisons undo an implicit cast that rounds
   * numeric text or drops nanoseconds, so a second cast, which the optimizer removes, hides this
   * one.
   */
  public static Expression createExplicitCast(Expression value, Type type) {
    boolean canBeUndone =
        value.type().equals(Type.VARCHAR)
            ? type.isNumeric()
            : value.type().equals(Type.TIMESTAMP_NS) && type.equals(Type.TIMESTAMP);
    Expression cast = createCast(value, type);
    return canBeUndone ? createCast(cast, type) : cast;
  }

  public static Expression createTryCast(Expression value, Type type) {
    return createConversion(Form.TRY_CAST, value, type);
  }

  /** {@code arguments} are pairs of condition and result, then the mandatory ELSE result. */
  public static Expression createCase(List<Expression> arguments) {
    List<Expression> results = new ArrayList<>(List.of(arguments.getLast()));
    for (int index = 1; index < arguments.size(); index += 2) {
      results.add(arguments.get(index));
    }
    Type type = TypeCoercion.resolveCommonType(results);
    List<Expression> coerced = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      boolean isCondition = index % 2 == 0 && index < arguments.size() - 1;
      coerced.add(TypeCoercion.coerce(arguments.get(index), isCondition ? Type.BOOLEAN : type));
    }
    return new SpecialForm(Form.CASE, List.copyOf(coerced), type);
  }

  public static Expression createCoalesce(List<Expression> arguments) {
    Type type = TypeCoercion.resolveCommonType(arguments);
    return new SpecialForm(Form.COALESCE, TypeCoercion.coerceAll(arguments, type), type);
  }

  public static Expression createIn(Expression value, List<Expression> candidates) {
    List<Expression> arguments = new ArrayList<>(candidates);
    arguments.addFirst(value);
    return new SpecialForm(Form.IN, TypeCoercion.coerceForComparison(arguments), Type.BOOLEAN);
  }

  /** Returns the conjunction of any number of {@code conditions}. */
  public static Expression createAnd(List<Expression> conditions) {
    return conditions.isEmpty() ? Literal.TRUE : createConnective(Form.AND, conditions);
  }

  /** Returns the disjunction of any number of {@code conditions}. */
  public static Expression createOr(List<Expression> conditions) {
    return conditions.isEmpty() ? Literal.FALSE : createConnective(Form.OR, conditions);
  }

  /** Keeps nested operands, because one of them may be a GROUP BY key. */
  private static Expression createConnective(Form form, List<Expression> conditions) {
    List<Expression> operands = TypeCoercion.coerceAll(conditions, Type.BOOLEAN);
    return operands.size() == 1
        ? operands.getFirst()
        : new SpecialForm(form, List.copyOf(operands), Type.BOOLEAN);
  }

  private static Expression createConversion(Form form, Expression value, Type type) {
    if (Expressions.isCall(value, CoreFunction.ERROR)) {
      return new SpecialForm(
          form, List.of(new Call(CoreFunction.ERROR, value.arguments(), type)), type);
    }
    Expression source =
        value instanceof Literal literal && literal.isNull()
            ? Literal.of(type, null)
            : NestedCoercion.convertArguments(
                value, type, (argument, target) -> createConversion(form, argument, target));
    if (!Casts.isSupported(source.type(), type)) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY, "Cannot cast %s to %s".formatted(source.type(), type));
    }
    var conversion = new SpecialForm(form, List.of(source), type);
    return (type.equals(Type.TIMESTAMP_NS) || type.equals(Type.VARCHAR))
            && NanosecondRange.dropsNanoseconds(source)
        ? new SpecialForm(
            Form.COALESCE,
            List.of(
                createConversion(form, NanosecondRange.extractNanoseconds(source), type),
                conversion),
            type)
        : conversion;
  }
}
