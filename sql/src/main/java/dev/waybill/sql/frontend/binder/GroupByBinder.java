package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;

import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.sql.frontend.binder.DeferredValue.AggregateValue;
import dev.waybill.sql.frontend.binder.DeferredValue.GroupingValue;
import dev.waybill.sql.frontend.binder.DeferredValue.WindowValue;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.frontend.parser.SqlParser.CubeContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.GroupByContext;
import dev.waybill.sql.frontend.parser.SqlParser.GroupingElementContext;
import dev.waybill.sql.frontend.parser.SqlParser.GroupingSetsContext;
import dev.waybill.sql.frontend.parser.SqlParser.GroupingSuffixContext;
import dev.waybill.sql.frontend.parser.SqlParser.RollupContext;
import dev.waybill.sql.frontend.parser.SqlParser.SimpleGroupingContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Expands a GROUP BY clause to its list of grouping sets. */
final class GroupByBinder {
  private static final List<List<Expression>> ONE_EMPTY_SET = List.of(List.of());

  private final ExpressionBinder binder;
  private final SelectList selectList;

  GroupByBinder(ExpressionBinder binder, SelectList selectList) {
    this.binder = binder.withUngroupedInput();
    this.selectList = selectList;
  }

  List<List<Expression>> bindGroupingSets(@Nullable GroupByContext syntax) {
    if (syntax == null) {
      return ONE_EMPTY_SET;
    }
    if (syntax.ALL() != null) {
      return List.of(Lists.filter(selectList.getValues(), this::isImplicitKey));
    }
    GroupingSuffixContext suffix = syntax.groupingSuffix();
    if (suffix != null) {
      List<List<Expression>> keys = Lists.map(bindListedKeys(syntax), List::of);
      if (suffix.SETS() != null) {
        return multiplySets(ONE_EMPTY_SET, bindSets(suffix.groupingElement()));
      }
      return suffix.CUBE() != null ? createCube(keys) : createRollup(keys);
    }
    return syntax.groupingElement().stream()
        .map(this::bindElement)
        .reduce(ONE_EMPTY_SET, GroupByBinder::multiplySets);
  }

  /**
   * Returns the keys before WITH ROLLUP, WITH CUBE or a trailing GROUPING SETS, in the order of the
   * bits of {@code grouping_id()}.
   */
  List<Expression> bindListedKeys(@Nullable GroupByContext syntax) {
    if (syntax == null || syntax.groupingSuffix() == null) {
      return List.of();
    }
    if (!syntax.groupingElement().stream().allMatch(SimpleGroupingContext.class::isInstance)) {
      throw createInvalid(
          syntax, "Only expressions can precede WITH ROLLUP, WITH CUBE or GROUPING SETS");
    }
    return bindSets(syntax.groupingElement()).stream().flatMap(List::stream).toList();
  }

  /** Returns the keys as written, or none unless there is a ROLLUP, CUBE or GROUPING SETS. */
  static List<ParserRuleContext> listGroupingSetKeys(@Nullable GroupByContext syntax) {
    return syntax == null
            || (syntax.groupingSuffix() == null
                && syntax.groupingElement().stream()
                    .allMatch(SimpleGroupingContext.class::isInstance))
        ? List.of()
        : streamKeys(syntax).toList();
  }

  private static Stream<ParserRuleContext> streamKeys(ParserRuleContext node) {
    return node instanceof ExpressionContext
        ? Syntax.getRowFields(node).stream().map(Syntax::unwrapExpression)
        : node.getRuleContexts(ParserRuleContext.class).stream().flatMap(GroupByBinder::streamKeys);
  }

  private boolean isImplicitKey(Expression item) {
    return (!Constants.isConstant(item)
            || binder.getState().getQueryRules().groupsByConstantItems())
        && Expressions.findColumns(item).stream()
            .map(binder.getScope()::getDeferredValue)
            .noneMatch(value ->
                value instanceof AggregateValue
                    || value instanceof GroupingValue
                    || value instanceof WindowValue
                    || value instanceof DeferredValue.GeneratorValue);
  }

  private List<List<Expression>> bindElement(GroupingElementContext element) {
    return switch (element) {
      case SimpleGroupingContext simple -> List.of(bindKeys(simple.expression()));
      case GroupingSetsContext sets -> bindSets(sets.groupingElement());
      case CubeContext cube ->
          createCube(Lists.map(cube.expressions().expression(), this::bindKeys));
      case RollupContext rollup ->
          createRollup(Lists.map(rollup.expressions().expression(), this::bindKeys));
      default -> ONE_EMPTY_SET;
    };
  }

  private List<List<Expression>> bindSets(List<GroupingElementContext> elements) {
    return elements.stream()
        .flatMap(set -> bindElement(set).stream())
        .limit(SqlLimits.MAX_GROUPING_SET_COUNT + 1L)
        .toList();
  }

  private static List<List<Expression>> createCube(List<List<Expression>> elements) {
    return elements.stream()
        .map(keys -> List.of(keys, List.<Expression>of()))
        .reduce(ONE_EMPTY_SET, GroupByBinder::multiplySets);
  }

  private static List<List<Expression>> createRollup(List<List<Expression>> elements) {
    List<List<Expression>> sets = new ArrayList<>(ONE_EMPTY_SET);
    for (List<Expression> keys : elements) {
      checkSetCount(sets.size());
      sets.addFirst(concatenate(sets.getFirst(), keys));
    }
    return sets;
  }

  private List<Expression> bindKeys(ExpressionContext keys) {
    return Syntax.getRowFields(keys).stream()
        .map(key -> selectList.findByPosition(key).orElseGet(() -> binder.bindExpression(key)))
        .toList();
  }

  private static List<List<Expression>> multiplySets(
      List<List<Expression>> left, List<List<Expression>> right) {
    checkSetCount((long) left.size() * right.size());
    return left.stream()
        .flatMap(leftSet -> right.stream().map(rightSet -> concatenate(leftSet, rightSet)))
        .toList();
  }

  private static void checkSetCount(long setCount) {
    SqlLimits.checkLimit("number of grouping sets", setCount, SqlLimits.MAX_GROUPING_SET_COUNT);
  }
}
