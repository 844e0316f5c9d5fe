package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Type;
import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Lists;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Traces the parameters that a text can be, through choices such as CASE and through the columns of
 * subqueries.
 */
final class ParameterOrigins {
  private static final Pattern PLUS_SIGN = Pattern.compile("^\\+(?!-)");

  private final Predicate<Literal> isParameter;

  /** Keyed by identity, because the placeholders of type resolution and of lambdas reuse ids. */
  private final IdentityHashMap<Column, Set<String>> numbersByColumn = new IdentityHashMap<>();

  ParameterOrigins(Predicate<Literal> isParameter) {
    this.isParameter = isParameter;
  }

  /** Declares that each of {@code outputs} has the values at its index in {@code rows}. */
  void addColumns(List<Column> outputs, List<? extends List<? extends Expression>> rows) {
    for (int index = 0; index < outputs.size(); index++) {
      int columnIndex = index;
      Set<String> numbers = new LinkedHashSet<>();
      if (rows.stream().allMatch(row -> collectNumbers(row.get(columnIndex), numbers))) {
        numbersByColumn.put(outputs.get(index), numbers);
      }
    }
  }

  /**
   * Declares that {@code output} has one of {@code values}. If it is selected by the order of the
   * texts, which is not that of their numbers, they must be one parameter.
   */
  void addSelection(Column output, List<Expression> values, boolean usesTextOrder) {
    Set<String> numbers = new LinkedHashSet<>();
    if (values.stream().allMatch(value -> collectNumbers(value, numbers))
        && (!usesTextOrder || numbers.size() == 1)) {
      numbersByColumn.put(output, numbers);
    }
  }

  /**
   * Returns {@code text} as a number if all of its values are numeric parameters, and otherwise
   * unchanged.
   */
  Expression convertToNumber(Expression text, DialectRules rules) {
    Set<String> texts = new LinkedHashSet<>();
    if (!collectNumbers(text, texts) || texts.isEmpty()) {
      return text;
    }
    List<Expression> numbers = Lists.map(texts, rules.expressions()::parseNumber);
    return text instanceof Literal
        ? numbers.getFirst()
        : SpecialForms.createExplicitCast(text, rules.dialect().resolveCommonType(numbers));
  }

  /** Returns false if {@code text} can have a value other than NULL and numeric parameters. */
  private boolean collectNumbers(Expression text, Set<String> numbers) {
    if (!text.type().equals(Type.VARCHAR)) {
      return false;
    } else if (text instanceof Literal literal) {
      String number =
          isParameter.test(literal)
              ? PLUS_SIGN.matcher(literal.text().strip()).replaceFirst("")
              : "";
      if (!Constants.isNumber(number)) {
        return literal.isNull();
      }
      numbers.add(number);
      return true;
    } else if (text instanceof Column column && numbersByColumn.containsKey(column)) {
      numbers.addAll(numbersByColumn.get(column));
      return true;
    } else if (text instanceof SpecialForm choice && choice.form() == SpecialForm.Form.CASE) {
      return ExpressionProperties.getCaseResults(choice).stream()
          .allMatch(result -> collectNumbers(result, numbers));
    }
    return Expressions.isForm(text, SpecialForm.Form.COALESCE)
        && text.arguments().stream().allMatch(argument -> collectNumbers(argument, numbers));
  }
}
