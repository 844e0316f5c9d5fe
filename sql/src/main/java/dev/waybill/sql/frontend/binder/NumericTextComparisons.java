package dev.waybill.sql.frontend.binder;

import static java.util.stream.Collectors.toSet;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.function.Closures;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.TextComparisons;
import dev.waybill.function.TypeCoercion;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.NumericTextColumn;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Compares a {@link NumericTextColumn} by value with numbers and numeric parameters, and refuses a
 * string constant whose comparisons as text and by value select different partitions.
 */
record NumericTextComparisons(TextOriginTracer tracer) {
  private static final Pattern UNPADDED_NUMBER =
      Pattern.compile("-?(?=.{1,38}$)(0|[1-9][0-9]*)(\\.[0-9]+)?");

  Expression resolveExpression(Expression original) {
    Expression expression = Expressions.mapArguments(original, this::resolveExpression);
    if (expression instanceof Call call && call.function() instanceof Closure closure) {
      return resolveClosure(call, closure);
    } else if (expression.arguments().size() > 1
        && expression.arguments().getFirst().type().isNested()) {
      return resolveNestedOperands(expression);
    }
    if (ComparisonOperator.findOperator(expression) == null
        && !Expressions.isCall(expression, CoreFunction.IS_NOT_DISTINCT_FROM)
        && !Expressions.isForm(expression, Form.IN)) {
      return expression;
    }
    List<Expression> operands = expression.arguments();
    if (operands.getFirst().type().isNumeric()) {
      List<Expression> numbers = Lists.map(operands, this::widenImplicitCast);
      return numbers.equals(operands) ? expression : replaceOperands(expression, numbers);
    }
    if (!operands.getFirst().type().equals(Type.VARCHAR)) {
      return expression;
    }
    return expression instanceof Call call ? resolveTextCall(call) : resolveTextList(expression);
  }

  private Expression resolveClosure(Call call, Closure closure) {
    Expression body =
        new NumericTextComparisons(tracer.enterClosure(closure, call.arguments()))
            .resolveExpression(closure.body());
    boolean canFail = closure.kind() != Closure.Kind.TRY && FunctionRegistry.canFail(body);
    return body.equals(closure.body())
        ? call
        : new Call(
            new Closure(closure.kind(), closure.parameters(), body, canFail),
            call.arguments(),
            call.type());
  }

  /**
   * A search in a list finds the elements of equal value. Other comparisons by value are refused.
   */
  private Expression resolveNestedOperands(Expression expression) {
    Expression first = expression.arguments().getFirst();
    Expression last = expression.arguments().getLast();
    if (expression.type().isNested()
        || expression.arguments().stream()
            .skip(1)
            .noneMatch(other -> comparesByValue(first, other))) {
      return expression;
    }
    if (expression instanceof Call call
        && call.arguments().size() == 2
        && last.type().equals(Type.VARCHAR)) {
      Expression elements =
          Closures.applyToElements(
              Closure.Kind.LIST_TRANSFORM,
              first,
              element -> {
                Expression isEqual =
                    FunctionRegistry.resolveCall(
                        ComparisonOperator.EQUAL,
                        convertText(element, tracer.findOrigin(first)),
                        convertText(last));
                return SpecialForms.createCase(List.of(isEqual, last, element));
              });
      return new Call(call.function(), List.of(elements, last), call.type());
    }
    throw new WaybillException(
        ErrorCode.INVALID_QUERY,
        "Cannot compare a zero-padded column with a numeric parameter inside values of type %s; compare the values one by one, or cast both to a number"
            .formatted(first.type()));
  }

  /** The cast to the other operand's type could round or overflow. */
  private Expression widenImplicitCast(Expression operand) {
    if (!Expressions.isForm(operand, Form.CAST)) {
      return operand;
    }
    Expression text = TextComparisons.getText(operand.arguments().getFirst());
    TextOrigin origin = tracer.findOrigin(text);
    if (origin.columns().isEmpty()) {
      return operand;
    }
    return origin.hasOnlyColumns()
        ? convertText(text)
        : SpecialForms.createCast(
            text, TypeCoercion.resolveComparisonType(List.of(operand, convertText(text))));
  }

  private Expression resolveTextCall(Call comparison) {
    Expression left = comparison.arguments().getFirst();
    Expression right = comparison.arguments().getLast();
    if (comparesByValue(left, right)) {
      return compareByValue(comparison);
    }
    ComparisonOperator operator =
        Objects.requireNonNullElse(
            ComparisonOperator.findOperator(comparison), ComparisonOperator.EQUAL);
    checkUnambiguous(left, operator, List.of(right));
    checkUnambiguous(right, operator.getCommutator(), List.of(left));
    return comparison;
  }

  private Expression resolveTextList(Expression membership) {
    Expression value = membership.arguments().getFirst();
    List<Expression> candidates = membership.arguments().subList(1, membership.arguments().size());
    List<Expression> numbers = Lists.filter(candidates, other -> comparesByValue(value, other));
    List<Expression> texts = Lists.filter(candidates, other -> !comparesByValue(value, other));
    checkUnambiguous(value, ComparisonOperator.EQUAL, texts);
    texts.forEach(text -> checkUnambiguous(text, ComparisonOperator.EQUAL, List.of(value)));
    if (numbers.isEmpty()) {
      return membership;
    }
    Expression byValue = compareByValue(SpecialForms.createIn(value, numbers));
    return texts.isEmpty()
        ? byValue
        : SpecialForms.createOr(List.of(byValue, SpecialForms.createIn(value, texts)));
  }

  private boolean comparesByValue(Expression left, Expression right) {
    return comparesByValue(tracer.findOrigin(left), tracer.findOrigin(right));
  }

  private static boolean comparesByValue(TextOrigin left, TextOrigin right) {
    return (!left.getPaddedColumns().isEmpty() && isNumericParameter(right))
        || (!right.getPaddedColumns().isEmpty() && isNumericParameter(left))
        || IntStream.range(0, left.fields().size())
            .anyMatch(index -> comparesByValue(left.getField(index), right.getField(index)));
  }

  static boolean isNumericParameter(TextOrigin origin) {
    return origin.hasOnlyParameters()
        && origin.parameters().stream().allMatch(UNPADDED_NUMBER.asMatchPredicate());
  }

  /** Values that are no numbers, such as the label of a total row, still compare as text. */
  private Expression compareByValue(Expression comparison) {
    List<Expression> texts = comparison.arguments();
    Expression byValue = replaceOperands(comparison, Lists.map(texts, this::convertText));
    return texts.stream()
            .map(tracer::findOrigin)
            .allMatch(origin -> origin.hasOnlyColumns() || origin.hasOnlyParameters())
        ? byValue
        : SpecialForms.createCoalesce(List.of(byValue, comparison));
  }

  private Expression convertText(Expression text) {
    return convertText(text, tracer.findOrigin(text));
  }

  private static Expression convertText(Expression text, TextOrigin origin) {
    if (!origin.columns().isEmpty()) {
      return SpecialForms.createTryCast(text, origin.getNumericType());
    }
    int scale =
        origin.parameters().stream()
            .mapToInt(value -> new BigDecimal(value).scale())
            .max()
            .orElseThrow();
    return SpecialForms.createCast(text, Type.ofDecimal(Type.MAX_DECIMAL_PRECISION, scale));
  }

  private static Expression replaceOperands(Expression comparison, List<Expression> operands) {
    return comparison instanceof Call call
        ? FunctionRegistry.resolveCall(call.function(), operands)
        : SpecialForms.createIn(operands.getFirst(), operands.subList(1, operands.size()));
  }

  private void checkUnambiguous(
      Expression text, ComparisonOperator operator, List<Expression> others) {
    for (NumericTextColumn column : tracer.findOrigin(text).getPaddedColumns()) {
      // The default in coalesce(month, '0') is not the other side of a join on that expression.
      Set<String> constants =
          others.stream()
              .map(tracer::findOrigin)
              .filter(origin -> origin.columns().isEmpty())
              .flatMap(origin -> Lists.union(origin.constants(), origin.parameters()).stream())
              .collect(toSet());
      Map<BigDecimal, String> constantsByValue = new TreeMap<>();
      constants.stream()
          .filter(UNPADDED_NUMBER.asMatchPredicate())
          .forEach(constant -> constantsByValue.put(new BigDecimal(constant), constant));
      if (!constantsByValue.isEmpty()) {
        checkPartitions(column, operator, constants, constantsByValue);
      }
    }
  }

  private static void checkPartitions(
      NumericTextColumn column,
      ComparisonOperator operator,
      Set<String> constants,
      Map<BigDecimal, String> constantsByValue) {
    for (String text : column.numberTexts()) {
      var value = new BigDecimal(text);
      if (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_EQUAL) {
        String constant = constantsByValue.get(value);
        if (constant != null && !constants.contains(text)) {
          throw createAmbiguityError(column, operator, constant, text);
        }
        continue;
      }
      constantsByValue.forEach((number, constant) -> {
        if (acceptsOrder(operator, text.compareTo(constant))
            != acceptsOrder(operator, value.compareTo(number))) {
          throw createAmbiguityError(column, operator, constant, text);
        }
      });
    }
  }

  private static boolean acceptsOrder(ComparisonOperator operator, int order) {
    return switch (operator) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
    };
  }

  private static WaybillException createAmbiguityError(
      NumericTextColumn column, ComparisonOperator operator, String constant, String partition) {
    String prefix = column.name() + " " + operator.displayName();
    String padded = column.padNumber(constant);
    return new WaybillException(
        ErrorCode.INVALID_QUERY,
        "%s '%s' is ambiguous: for the zero-padded partition column %s, the value %s compares differently as text and as a number. Write %s %s to compare numbers, or %s '%s'%s to compare text"
            .formatted(
                prefix,
                constant,
                column.name(),
                partition,
                prefix,
                constant,
                prefix,
                padded,
                padded.equals(constant) ? "::VARCHAR" : ""));
  }
}
