package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;

import dev.waybill.common.type.ListType;
import dev.waybill.common.type.Type;
import dev.waybill.function.Closures;
import dev.waybill.function.NestedCoercion;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.TextComparisons;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.scalar.ListAggregates;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.algebra.Guards;
import dev.waybill.sql.frontend.parser.SqlParser;
import dev.waybill.sql.frontend.parser.SqlParser.BetweenContext;
import dev.waybill.sql.frontend.parser.SqlParser.ComparatorContext;
import dev.waybill.sql.frontend.parser.SqlParser.ComparisonContext;
import dev.waybill.sql.frontend.parser.SqlParser.DistinctFromContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionsContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.InContext;
import dev.waybill.sql.frontend.parser.SqlParser.InListContext;
import dev.waybill.sql.frontend.parser.SqlParser.LikeContext;
import dev.waybill.sql.frontend.parser.SqlParser.NegationContext;
import dev.waybill.sql.frontend.parser.SqlParser.NullTestContext;
import dev.waybill.sql.frontend.parser.SqlParser.ParameterContext;
import dev.waybill.sql.frontend.parser.SqlParser.PredicateContext;
import dev.waybill.sql.frontend.parser.SqlParser.QuantifiedContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.TruthTestContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;

/** Translates comparisons and other predicates. */
final class PredicateBinder {
  private static final String NULL_SAFE_EQUALITY = "is_not_distinct_from";
  private static final Set<String> EQUALITY_OPERATORS = Set.of("=", "<>", NULL_SAFE_EQUALITY);

  private final ExpressionBinder binder;

  PredicateBinder(ExpressionBinder binder) {
    this.binder = binder;
  }

  Expression bindPredicate(PredicateContext syntax) {
    Expression result =
        switch (syntax) {
          case NegationContext negation -> binder.bindCondition(negation.predicate());
          case ComparisonContext comparison ->
              bindComparison(
                  getOperator(comparison.comparator()),
                  comparison.predicate(0),
                  comparison.predicate(1));
          case DistinctFromContext distinct ->
              negateCondition(
                  bindComparison(NULL_SAFE_EQUALITY, distinct.predicate(0), distinct.predicate(1)));
          case NullTestContext test when test.NOTNULL() != null ->
              resolveCall("is_not_null", binder.bindExpression(test.predicate()));
          case NullTestContext test ->
              resolveCall("is_null", binder.bindExpression(test.predicate()));
          case TruthTestContext test ->
              resolveCall(
                  test.TRUE() != null ? "is_true" : "is_false",
                  binder.bindCondition(test.predicate()));
          case BetweenContext between -> bindBetween(between);
          case LikeContext like -> bindLike(like);
          case InContext in -> bindIn(in);
          case InListContext in -> bindInList(in);
          case QuantifiedContext quantified -> bindQuantified(quantified);
          default ->
              throw new IllegalArgumentException("Unexpected predicate: " + syntax.getClass());
        };
    return syntax.getToken(SqlParser.NOT, 0) == null ? result : negateCondition(result);
  }

  private Expression bindComparison(
      String operator, ParserRuleContext left, ParserRuleContext right) {
    List<? extends ParserRuleContext> leftFields = Syntax.getRowFields(left);
    List<? extends ParserRuleContext> rightFields = Syntax.getRowFields(right);
    if (leftFields.size() == 1 || rightFields.size() == 1) {
      return resolveCall(
          operator, bindOperands(List.of(left, right), EQUALITY_OPERATORS.contains(operator)));
    }
    if (leftFields.size() != rightFields.size()) {
      throw createInvalid(
          left,
          "Cannot compare %d values with %d values"
              .formatted(leftFields.size(), rightFields.size()));
    }
    List<List<Expression>> pairs = new ArrayList<>();
    for (int index = 0; index < leftFields.size(); index++) {
      pairs.add(
          bindOperands(
              List.of(leftFields.get(index), rightFields.get(index)),
              EQUALITY_OPERATORS.contains(operator)));
    }
    return compareRows(operator, pairs);
  }

  /** As in DuckDB, a NULL field equals NULL and is greater than any other value. */
  private static Expression compareRows(String operator, List<List<Expression>> pairs) {
    return switch (operator) {
      case "=", NULL_SAFE_EQUALITY ->
          SpecialForms.createAnd(
              pairs.stream().map(pair -> resolveCall(NULL_SAFE_EQUALITY, pair)).toList());
      case "<" -> {
        List<Expression> branches = new ArrayList<>();
        for (List<Expression> pair : pairs) {
          branches.add(resolveCall("is_distinct_from", pair));
          branches.add(
              SpecialForms.createCoalesce(
                  List.of(resolveCall("<", pair), resolveCall("is_null", pair.getLast()))));
        }
        branches.add(Literal.FALSE);
        yield SpecialForms.createCase(branches);
      }
      case ">" -> compareRows("<", pairs.stream().map(List::reversed).toList());
      default -> negateCondition(compareRows(negateOperator(operator), pairs));
    };
  }

  private Expression bindBetween(BetweenContext syntax) {
    List<Expression> operands =
        bindOperands(
            List.of(syntax.predicate(), syntax.value(0), syntax.value(1)), /* isEquality= */ false);
    Expression result = resolveCall("between", operands);
    return syntax.SYMMETRIC() == null
        ? result
        : SpecialForms.createOr(
            List.of(
                result, resolveCall("between", operands.get(0), operands.get(2), operands.get(1))));
  }

  private Expression bindLike(LikeContext syntax) {
    List<Expression> arguments =
        syntax.getRuleContexts(ParserRuleContext.class).stream()
            .map(binder::bindExpression)
            .toList();
    if (syntax.SIMILAR() != null) {
      return resolveCall("similar_to", arguments);
    }
    return resolveCall(syntax.ILIKE() != null ? "ilike" : "like", arguments);
  }

  private Expression bindIn(InContext syntax) {
    if (syntax.query() != null) {
      return bindAnyRow("=", syntax.predicate(), syntax.query());
    } else if (Syntax.getRowFields(syntax.predicate()).size() > 1) {
      return bindAnyValue("=", syntax.predicate(), syntax.expressions());
    }
    List<Expression> operands =
        bindOperands(
            concatenate(List.of(syntax.predicate()), syntax.expressions().expression()),
            /* isEquality= */ true);
    return SpecialForms.createIn(operands.getFirst(), operands.subList(1, operands.size()));
  }

  /** {@code x op ALL (s)} is {@code NOT (x negated_op ANY (s))}, also in three-valued logic. */
  private Expression bindQuantified(QuantifiedContext syntax) {
    String operator = getOperator(syntax.comparator());
    return syntax.ALL() == null
        ? bindAny(operator, syntax)
        : negateCondition(bindAny(negateOperator(operator), syntax));
  }

  private Expression bindAny(String operator, QuantifiedContext syntax) {
    if (syntax.query() != null) {
      return bindAnyRow(operator, syntax.predicate(), syntax.query());
    }
    // Separate comparisons with the elements of a literal can prune files.
    ExpressionsContext candidates = Syntax.findListElements(syntax.expression());
    if (candidates != null) {
      return bindAnyValue(operator, syntax.predicate(), candidates);
    }
    Expression value = binder.bindExpression(syntax.predicate());
    Expression list =
        UnnestBinder.requireList(binder.bindExpression(syntax.expression()), "ANY or ALL");
    Expression child = NestedCoercion.describeChild(list, 0);
    Type elementType =
        TextComparisons.comparesTextWithNumber(child, value)
            ? child.type()
            : TypeCoercion.resolveComparisonType(List.of(child, value));
    Expression matches =
        Closures.applyToElements(
            Closure.Kind.LIST_TRANSFORM,
            TypeCoercion.coerce(list, new ListType(elementType)),
            element -> resolveCall(operator, value, element));
    return ListAggregates.testAny(matches);
  }

  private Expression bindInList(InListContext syntax) {
    return resolveCall(
        "contains",
        syntax.list() != null
            ? new NestedValueBinder(binder).bindList(syntax.list())
            : binder.bindColumn(syntax.name()),
        binder.bindExpression(syntax.predicate()));
  }

  private Expression bindAnyValue(
      String operator, PredicateContext left, ExpressionsContext candidates) {
    return SpecialForms.createOr(
        Lists.map(candidates.expression(), candidate -> bindComparison(operator, left, candidate)));
  }

  private Expression bindAnyRow(String operator, PredicateContext left, QueryContext query) {
    List<Expression> fields =
        Syntax.getRowFields(left).stream().map(binder::bindExpression).toList();
    if (fields.stream().noneMatch(Guards::canFail) || !isInTry(left)) {
      return binder.createSubqueryBinder().bindAny(operator, fields, query);
    }
    // The join evaluates the fields outside TRY, so only a second evaluation in place may fail.
    Expression result =
        binder
            .createSubqueryBinder()
            .bindAny(operator, Lists.map(fields, Closures::createTry), query);
    return resolveCall(
        CoreFunction.LIST_ELEMENT,
        resolveCall(
            CoreFunction.LIST_VALUE,
            concatenate(List.of(result), Lists.map(fields, Expressions::createIsNull))),
        Literal.of(Type.BIGINT, 1L));
  }

  private static boolean isInTry(ParserRuleContext syntax) {
    for (ParserRuleContext node = syntax;
        node != null && !(node instanceof QueryContext);
        node = node.getParent()) {
      if (node instanceof FunctionCallContext call
          && Syntax.getLowerCaseIdentifier(call.functionName()).equals("try")) {
        return true;
      }
    }
    return false;
  }

  /**
   * Binds a value and those with which it is compared. Beside a number, a parameter is a number. In
   * {@code ? < ?} both are described as numbers, but each value keeps its own type.
   */
  private List<Expression> bindOperands(List<ParserRuleContext> syntaxes, boolean isEquality) {
    List<Expression> operands = new ArrayList<>(Lists.map(syntaxes, binder::bindExpression));
    Type impliedType =
        operands.stream()
            .filter(operand -> !operand.equals(TypeCoercion.UNTYPED_NULL))
            .map(Expression::type)
            .filter(type -> !type.equals(Type.VARCHAR))
            .findFirst()
            .orElse(Type.VARCHAR);
    StatementParameters parameters = binder.getState().getParameters();
    boolean ordersParameters =
        !isEquality && syntaxes.stream().allMatch(PredicateBinder::isParameter);
    for (int index = 0; index < operands.size(); index++) {
      if (Syntax.unwrapExpression(syntaxes.get(index)) instanceof ParameterContext parameter) {
        parameters.implyType(parameter, impliedType);
        if (ordersParameters) {
          parameters.preferNumber(parameter);
        }
        if (impliedType.isNumeric()) {
          operands.set(index, binder.bindNumericOperand(parameter));
        }
        if (getCounterparts(syntaxes, index).stream().noneMatch(PredicateBinder::isParameter)) {
          var comparison =
              new ParameterComparison(
                  binder.getState(), getCounterparts(operands, index), isEquality);
          parameters.addComparison(parameter, comparison);
          operands.set(index, comparison.guardValue(operands.get(index)));
        }
      }
    }
    return operands;
  }

  /** Returns the operands with which the one at {@code index} is compared. */
  private static <T> List<T> getCounterparts(List<T> operands, int index) {
    return List.copyOf(index == 0 ? operands.subList(1, operands.size()) : operands.subList(0, 1));
  }

  private static boolean isParameter(ParserRuleContext syntax) {
    return Syntax.unwrapExpression(syntax) instanceof ParameterContext;
  }

  private static String getOperator(ComparatorContext comparator) {
    return switch (comparator.getText()) {
      case "==" -> "=";
      case "!=" -> "<>";
      default -> comparator.getText();
    };
  }

  private static String negateOperator(String operator) {
    return Arrays.stream(ComparisonOperator.values())
        .filter(candidate -> candidate.displayName().equals(operator))
        .findFirst()
        .orElseThrow()
        .getNegator()
        .displayName();
  }

  private static Expression negateCondition(Expression condition) {
    return resolveCall("not", condition);
  }
}
