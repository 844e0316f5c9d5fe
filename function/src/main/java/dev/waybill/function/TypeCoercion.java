package dev.waybill.function;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.function.kernel.Words;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** DuckDB's implicit casts and common supertypes. */
public final class TypeCoercion {
  /** The keyword NULL. */
  public static final Literal UNTYPED_NULL = Literal.of(Type.INTEGER, null);

  /** The keyword NULL of the Spark dialect, whose type persists in columns and nested values. */
  public static final Literal VOID_NULL = Literal.of(Type.VOID, null);

  /** Each kind converts implicitly to the later kinds of its list. */
  private static final List<List<TypeKind>> WIDENING_ORDERS =
      List.of(
          List.of(
              TypeKind.TINYINT,
              TypeKind.SMALLINT,
              TypeKind.INTEGER,
              TypeKind.BIGINT,
              TypeKind.DECIMAL,
              TypeKind.REAL,
              TypeKind.DOUBLE),
          List.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ),
          List.of(TypeKind.TIMESTAMP_NS, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ));

  private TypeCoercion() {}

  /** Returns the type of a UNION column whose inputs have the given types. */
  public static Optional<Type> findCommonType(Type left, Type right) {
    return Optional.ofNullable(combineTypes(left, right, false));
  }

  /**
   * Returns the common type of {@code expressions}, in which literals are untyped. Beside a
   * constant such as 9999-12-31, which it cannot hold, TIMESTAMP_NS becomes TIMESTAMP.
   */
  public static Type resolveCommonType(List<Expression> expressions) {
    Type type = resolveType(expressions, false);
    return type.equals(Type.TIMESTAMP_NS)
            && expressions.stream().anyMatch(NanosecondRange::requiresChoice)
        ? Type.TIMESTAMP
        : type;
  }

  /** Like {@link #resolveCommonType}, but never drops fractional digits of a DECIMAL. */
  public static Type resolveComparisonType(List<Expression> expressions) {
    return resolveType(expressions, true);
  }

  /** Converts {@code operands} to one type, for comparisons of the first with each other one. */
  public static List<Expression> coerceForComparison(List<Expression> values) {
    List<Expression> operands =
        TextComparisons.convertOperands(
            TextComparisons.convertTimeLiterals(NumericParameters.convertBesideNumber(values)));
    Type type = resolveComparisonType(operands);
    if (type.equals(Type.TIMESTAMPTZ)
        && operands.stream().anyMatch(NanosecondRange::hasNanoseconds)) {
      // The zone is UTC, so an instant equals its local time, which compares with nanoseconds.
      return coerceForComparison(
          operands.stream()
              .map(operand ->
                  operand.type().equals(type) ? coerce(operand, Type.TIMESTAMP) : operand)
              .toList());
    }
    if ((type.equals(Type.TIMESTAMP) || type.equals(Type.TIMESTAMP_NS))
        && operands.stream().anyMatch(NanosecondRange::dropsNanoseconds)) {
      return operands.stream().map(NanosecondRange::convertToEpochNanoseconds).toList();
    }
    // Two clamped values could be equal wrongly, so each comparison requires an unclamped operand.
    boolean canClamp =
        type.equals(Type.TIMESTAMP_NS)
            && (operands.getFirst().type().equals(type)
                || operands.stream().skip(1).allMatch(operand -> operand.type().equals(type)));
    return canClamp
        ? operands.stream().map(TypeCoercion::clampToNanoseconds).toList()
        : coerceAll(operands, type);
  }

  /** Returns {@code expression} if it has {@code type}, and otherwise its cast to {@code type}. */
  public static Expression coerce(Expression expression, Type type) {
    if (expression.type().equals(type)) {
      return expression;
    }
    Expression source = NumericParameters.convertForTarget(expression, type);
    Expression cast =
        SpecialForms.createCast(
            type.containsType(Type.TIMESTAMPTZ::equals)
                    && !type.containsType(Type.TIMESTAMP_NS::equals)
                ? NanosecondRange.requireWholeMicroseconds(source, type.toString())
                : source,
            type);
    return expression instanceof Literal ? ConstantFolder.foldConstants(cast) : cast;
  }

  public static List<Expression> coerceAll(List<Expression> expressions, Type type) {
    return expressions.stream().map(expression -> coerce(expression, type)).toList();
  }

  /** Returns whether {@code source} converts implicitly to the different kind {@code target}. */
  public static boolean canWiden(TypeKind source, TypeKind target) {
    for (List<TypeKind> order : WIDENING_ORDERS) {
      if (order.contains(source)) {
        return order.indexOf(source) < order.indexOf(target);
      }
    }
    return false;
  }

  /**
   * Returns whether {@code expression} converts to any type: the keyword NULL, a VOID value or
   * {@code error()}.
   */
  public static boolean isUntyped(Expression expression) {
    return expression.equals(UNTYPED_NULL)
        || expression.type().equals(Type.VOID)
        || Expressions.isCall(expression, CoreFunction.ERROR);
  }

  public static boolean isNumber(Expression expression) {
    return expression.type().isNumeric() && !isUntyped(expression);
  }

  /** Returns the type of a part that none of {@code expressions} gives a type. */
  static Type getUntypedType(List<Expression> expressions) {
    return expressions.stream()
            .anyMatch(expression -> expression.type().containsType(Type.VOID::equals))
        ? Type.VOID
        : UNTYPED_NULL.type();
  }

  public static boolean isStringLiteral(Expression expression) {
    return expression instanceof Literal && expression.type().kind() == TypeKind.VARCHAR;
  }

  /**
   * Returns whether {@code expression} is an integer literal that the integer {@code type} holds.
   */
  public static boolean isIntegerLiteralOf(Expression expression, Type type) {
    return expression instanceof Literal literal
        && !literal.isNull()
        && literal.type().isInteger()
        && type.isInteger()
        && literal.low() >= Words.getMinimum(type)
        && literal.low() <= Words.getMaximum(type);
  }

  private static Type resolveType(List<Expression> values, boolean isComparison) {
    List<Expression> expressions = NumericParameters.convertBesideNumber(values);
    if (expressions.stream().anyMatch(expression -> expression.type().isNested())) {
      return NestedCoercion.resolveCommonType(
          expressions, (left, right) -> requireCommonType(left, right, isComparison));
    }
    Type common = null;
    Expression onlyTyped = null;
    for (Expression expression : expressions) {
      Type type = expression.type();
      if (isUntyped(expression) || isStringLiteral(expression)) {
        continue;
      }
      boolean isFirst = common == null;
      if (common == null
          || (onlyTyped != null
              && !(expression instanceof Literal)
              && isIntegerLiteralOf(onlyTyped, type))) {
        common = type;
      } else if (onlyTyped instanceof Literal || !isIntegerLiteralOf(expression, common)) {
        common = requireCommonType(common, type, isComparison);
      }
      onlyTyped = isFirst ? expression : null;
    }
    if (common != null) {
      return common;
    }
    return expressions.stream().anyMatch(TypeCoercion::isStringLiteral)
        ? Type.VARCHAR
        : getUntypedType(expressions);
  }

  /** Converts {@code operand} so that a value such as 9999-12-31 keeps its order. */
  private static Expression clampToNanoseconds(Expression operand) {
    Expression exact = coerce(operand, Type.TIMESTAMP_NS);
    boolean canExceedRange =
        operand instanceof Literal
            ? !(exact instanceof Literal)
            : operand.type().equals(Type.DATE) || operand.type().equals(Type.TIMESTAMP);
    return canExceedRange
        ? FunctionRegistry.resolveCall(
            CoreFunction.CLAMP_TIMESTAMP_NS, coerce(operand, Type.TIMESTAMP))
        : exact;
  }

  private static Type requireCommonType(Type left, Type right, boolean isComparison) {
    Type common = combineTypes(left, right, isComparison);
    if (common == null) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "Cannot %s values of types %s and %s without an explicit cast"
              .formatted(isComparison ? "compare" : "combine", left, right));
    }
    return common;
  }

  private static @Nullable Type combineTypes(Type left, Type right, boolean isComparison) {
    if ((left.isDecimal() && (right.isDecimal() || right.isInteger()))
        || (left.isInteger() && right.isDecimal())) {
      return combineDecimals(left, right, isComparison);
    }
    if (left.kind() == TypeKind.VARCHAR && right.kind() == TypeKind.VARCHAR) {
      return left.equals(right) ? left : Type.JSON;
    }
    if (left.equals(Type.NUMBER_KEY) || right.equals(Type.NUMBER_KEY)) {
      return TextComparisons.combineWithKey(left.equals(Type.NUMBER_KEY) ? right : left);
    }
    if (isComparison && (left.kind() == TypeKind.VARCHAR || right.kind() == TypeKind.VARCHAR)) {
      return TextComparisons.resolveTypeBesideText(left.kind() == TypeKind.VARCHAR ? right : left);
    }
    if (left.equals(right) || isConvertible(right, left, isComparison)) {
      return left;
    }
    return isConvertible(left, right, isComparison) ? right : null;
  }

  private static boolean isConvertible(Type source, Type target, boolean isComparison) {
    return switch (source.kind()) {
      case BOOLEAN -> isComparison ? target.isNumeric() : target.isInteger();
      case VARCHAR -> false;
      // A function argument loses its nanoseconds, but a common type keeps them.
      case TIMESTAMP_NS -> target.equals(Type.TIMESTAMPTZ);
      case DATE, TIMESTAMP ->
          target.equals(Type.TIMESTAMP_NS) || canWiden(source.kind(), target.kind());
      case TINYINT,
          SMALLINT,
          INTEGER,
          BIGINT,
          REAL,
          DOUBLE,
          DECIMAL,
          VARBINARY,
          TIME,
          TIMESTAMPTZ,
          INTERVAL,
          LIST,
          STRUCT,
          MAP ->
          canWiden(source.kind(), target.kind());
    };
  }

  private static Type combineDecimals(Type leftType, Type rightType, boolean isComparison) {
    if (leftType.isIntegerOrHugeint() && rightType.isIntegerOrHugeint()) {
      return Type.HUGEINT;
    }
    Type left = leftType.toDecimalType();
    Type right = rightType.toDecimalType();
    int integerDigits =
        Math.max(left.precision() - left.scale(), right.precision() - right.scale());
    int scale = Math.max(left.scale(), right.scale());
    int precision = Math.min(integerDigits + scale, Type.MAX_DECIMAL_PRECISION);
    boolean keepsScale = isComparison || left.scale() == 0 || right.scale() == 0;
    return Type.ofDecimal(precision, keepsScale ? scale : precision - integerDigits);
  }
}
