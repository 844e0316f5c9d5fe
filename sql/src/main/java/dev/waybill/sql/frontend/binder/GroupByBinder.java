package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;

import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.frontend.algebra.Correlation;
import dev.waybill.sql.frontend.binder.DeferredValue.AggregateValue;
import dev.waybill.sql.frontend.binder.DeferredValue.GroupingValue;
import dev.waybill.sql.frontend.binder.DeferredValue.WindowValue;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.frontend.parser.SqlParser;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.CubeContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.GroupByContext;
import dev.waybill.sql.frontend.parser.SqlParser.GroupingElementContext;
import dev.waybill.sql.frontend.parser.SqlParser.GroupingSetsContext;
import dev.waybill.sql.frontend.parser.SqlParser.GroupingSuffixContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.RollupContext;
import dev.waybill.sql.frontend.parser.SqlParser.SimpleGroupingContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Expands a GROUP BY clause to its list of grouping sets. */
final class GroupByBinder {
  private static final List<List<Expression>> ONE_EMPTY_SET = List.of(List.of());

  private final ExpressionBinder binder;
  private final SelectList selectList;
  private final Set<Expression> boundKeys = new LinkedHashSet<>();

  GroupByBinder(ExpressionBinder binder, SelectList selectList) {
    this.binder = binder.withUngroupedInput();
    this.selectList = selectList;
  }

  List<List<Expression>> bindGroupingSets(@Nullable GroupByContext syntax) {
    if (syntax == null) {
      return ONE_EMPTY_SET;
    }
    if (syntax.ALL() != null) {
      boundKeys.addAll(Lists.filter(selectList.getValues(), this::isImplicitKey));
      return List.of(List.copyOf(boundKeys));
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
   * Returns the bound keys in the order of the text, which is that of the bits of {@code
   * grouping_id()}.
   */
  Set<Expression> getBoundKeys() {
    return boundKeys;
  }

  /**
   * Returns the keys of grouping sets that are computed only from other keys, such as {@code
   * id::DOUBLE} beside {@code id}. An implicit part of an expression, as in {@code id / 2}, must
   * not match such a key, because a set can have one key without the other.
   */
  static Set<Expression> findDerivedKeys(ExpressionBinder binder, SqlParser.SelectContext select) {
    Set<Expression> columnKeys = new HashSet<>();
    Set<Expression> derivedKeys = new HashSet<>();
    for (ParserRuleContext key : listGroupingSetKeys(select.groupBy())) {
      ParserRuleContext node = findItemSyntax(binder.getScope(), select, key);
      if (Syntax.findNodes(node, ColumnReferenceContext.class).stream()
              .allMatch(reference ->
                  binder
                      .getScope()
                      .findInputColumn(Syntax.getNameParts(reference.name()))
                      .isPresent())
          && Syntax.findNodes(node, QueryContext.class).isEmpty()) {
        (node instanceof ColumnReferenceContext ? columnKeys : derivedKeys)
            .add(binder.withUngroupedInput().bindExpression(node));
      }
    }
    derivedKeys.removeIf(
        key -> Constants.isConstant(key) || !columnKeys.containsAll(Expressions.findColumns(key)));
    return derivedKeys;
  }

  /**
   * Returns the select item that {@code key} references by position or alias, or else {@code key}.
   */
  private static ParserRuleContext findItemSyntax(
      Scope scope, SqlParser.SelectContext select, ParserRuleContext key) {
    if (select.selectClause() == null
        || (key instanceof ColumnReferenceContext reference
            && scope.findInputColumn(Syntax.getNameParts(reference.name())).isPresent())) {
      return key;
    }
    int position = 0;
    for (ExpressionItemContext item :
        select.selectClause().getRuleContexts(ExpressionItemContext.class)) {
      ParserRuleContext alias = item.label() != null ? item.label() : item.identifier();
      boolean hasPosition =
          item.equals(select.selectClause().selectItem(position++))
              && key.getText().equals(Integer.toString(position));
      if (hasPosition
          || (alias != null
              && key instanceof ColumnReferenceContext
              && Syntax.getIdentifier(alias).equalsIgnoreCase(Syntax.getIdentifier(key)))) {
        return Syntax.unwrapExpression(item.expression());
      }
    }
    return key;
  }

  /** Returns the keys before WITH ROLLUP, WITH CUBE or a trailing GROUPING SETS. */
  private List<Expression> bindListedKeys(GroupByContext syntax) {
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
    return (dependsOnRow(item) || binder.getState().getQueryRules().groupsByConstantItems())
        && Expressions.findColumns(item).stream()
            .map(binder.getScope()::getDeferredValue)
            .noneMatch(value ->
                value instanceof AggregateValue
                    || value instanceof GroupingValue
                    || value instanceof WindowValue
                    || value instanceof DeferredValue.GeneratorValue);
  }

  /** An uncorrelated subquery is a constant. */
  private boolean dependsOnRow(Expression value) {
    return Expressions.findColumns(value).stream()
        .anyMatch(column ->
            switch (binder.getScope().getDeferredValue(column)) {
              case DeferredValue.ScalarSubquery(PlanNode plan) ->
                  !Correlation.findFreeColumns(plan).isEmpty();
              case DeferredValue.MarkSubquery subquery ->
                  !Correlation.findFreeColumns(subquery.plan()).isEmpty()
                      || !subquery
                          .plan()
                          .outputs()
                          .containsAll(
                              Expressions.findColumns(
                                  Expressions.splitConjuncts(subquery.condition())));
              case null, default -> true;
            });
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
    List<Expression> values = Syntax.getRowFields(keys).stream().map(this::bindKey).toList();
    boundKeys.addAll(values);
    return values;
  }

  private Expression bindKey(ParserRuleContext key) {
    Optional<Expression> item = selectList.findByPosition(key);
    if (item.isPresent()
        && selectList.hasStar()
        && binder.getState().getQueryRules().rejectsAmbiguity()) {
      throw createInvalid(key, "A position in GROUP BY is ambiguous beside * in the select list");
    }
    return item.or(() -> selectList.findFirstOfRepeatedAlias(key))
        .orElseGet(() -> binder.bindExpression(key));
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
