package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;

import dev.waybill.function.NanosecondRange;
import dev.waybill.function.TypeCoercion;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.SortKey;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.algebra.Decorrelator;
import dev.waybill.sql.frontend.algebra.LogicalPlans;
import dev.waybill.sql.frontend.binder.DeferredValue.AggregateValue;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser;
import dev.waybill.sql.frontend.parser.SqlParser.NumberLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.OrderByContext;
import dev.waybill.sql.frontend.parser.SqlParser.ParameterContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectClauseContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectContext;
import dev.waybill.sql.frontend.parser.SqlParser.StringLiteralContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * Translates one SELECT. It binds the select list first, because the other clauses can use its
 * aliases, and then plans the clauses in their order of evaluation.
 */
final class SelectBinder {
  /** The groups of clauses in which a dialect can see different aliases. */
  enum Clause {
    SELECT_AND_GROUP_BY,
    WHERE,
    AFTER_GROUP_BY
  }

  private final SelectContext syntax;
  private final Scope scope;
  private final QueryRules rules;
  private final ColumnFactory columnFactory;
  private final ExpressionBinder binder;
  private final PlanBuilder builder;
  private final SelectList selectList;
  private final List<List<Expression>> groupingSets;
  private final Set<Expression> groupKeys;

  SelectBinder(QueryBinder queries, SelectContext syntax, Scope scope) {
    this.syntax = syntax;
    this.scope = scope;
    this.rules = queries.getState().getQueryRules();
    this.columnFactory = queries.getState().getColumnFactory();
    this.binder = new ExpressionBinder(queries, scope);
    this.builder = new PlanBuilder(queries.getState(), scope);
    scope.setAliasVisibility(rules.getAliasVisibility(Clause.SELECT_AND_GROUP_BY));
    scope.setDerivedGroupKeys(GroupByBinder.findDerivedKeys(binder, syntax));
    this.selectList = new SelectList(binder, syntax);
    var groupBy = new GroupByBinder(binder, selectList);
    this.groupingSets =
        Lists.map(groupBy.bindGroupingSets(syntax.groupBy()), SelectBinder::addEncodedChoices);
    this.groupKeys = new LinkedHashSet<>(addEncodedChoices(groupBy.getBoundKeys()));
    rules.checkSelect(syntax, scope);
  }

  Relation bindSelect(@Nullable OrderByContext orderBy) {
    scope.setAliasVisibility(rules.getAliasVisibility(Clause.WHERE));
    builder.addFilter(binder.withUngroupedInput().bindCondition(syntax.where));
    scope.setAliasVisibility(rules.getAliasVisibility(Clause.AFTER_GROUP_BY));
    Expression having = bindWithAliases(value -> !isGrouped(value), this::bindHaving);
    Expression qualify =
        bindAfterGrouping(clauseBinder -> clauseBinder.bindCondition(syntax.qualify));
    List<Expression> distinctKeys = bindDistinctKeys();
    List<SortExpression> ordering = orderBy != null ? bindOrderBy(orderBy) : List.of();
    // As in PostgreSQL and DuckDB, the order of a subquery survives a filter or projection.
    List<SortExpression> inputOrder =
        isAggregated() ? List.of() : Lists.map(scope.getInput().ordering(), SortExpression::of);
    if (isAggregated()) {
      new AggregationPlanner(binder.getState(), scope, builder, groupKeys, groupingSets)
          .addAggregation();
    }
    builder.addFilter(having);
    boolean hasOneRow = Decorrelator.hasAtMostOneRow(builder.getPlan());
    List<SortKey> generatedOrder = addWindowsAndGenerators(inputOrder);
    builder.addFilter(qualify);
    List<SortExpression> elementOrder =
        concatenate(
            new UnnestBinder(binder).addOperators(builder),
            Lists.map(generatedOrder, SortExpression::of));
    if (!inputOrder.isEmpty() || hasOneRow) {
      inputOrder = concatenate(inputOrder, elementOrder);
    }
    boolean retainsInputOrder =
        orderBy == null && (distinctKeys.isEmpty() || syntax.selectClause().ON() != null);
    return projectResult(distinctKeys, retainsInputOrder ? inputOrder : ordering);
  }

  private static List<Expression> addEncodedChoices(Collection<Expression> keys) {
    return concatenate(
        List.copyOf(keys),
        keys.stream()
            .filter(NanosecondRange::dropsNanoseconds)
            .map(NanosecondRange::encodeChoice)
            .toList());
  }

  /** With grouping sets, Spark resolves the names of HAVING before it matches the keys. */
  private Expression bindHaving(ExpressionBinder clauseBinder) {
    boolean matchesKeys =
        rules.matchesGroupKeysBeforeAliases()
            && GroupByBinder.listGroupingSetKeys(syntax.groupBy()).isEmpty();
    return (matchesKeys ? clauseBinder.withGroupedExpressions(this::isGrouped) : clauseBinder)
        .bindCondition(syntax.having);
  }

  /** As in Spark, generators precede the windows only in a block without aggregation. */
  private List<SortKey> addWindowsAndGenerators(List<SortExpression> inputOrder) {
    List<SortKey> order = isAggregated() ? List.of() : GeneratorBinder.addOperators(scope, builder);
    new WindowPlanner(builder).addWindows(scope, inputOrder);
    return isAggregated() ? GeneratorBinder.addOperators(scope, builder) : order;
  }

  private boolean isAggregated() {
    boolean hasGrouping =
        syntax.groupBy() != null && (syntax.groupBy().ALL() == null || !groupKeys.isEmpty());
    return hasGrouping
        || syntax.having != null
        || !scope.getDeferredValues(AggregateValue.class).isEmpty();
  }

  /** After aggregation, an alias takes precedence over an input column that is not available. */
  private Expression bindAfterGrouping(Function<ExpressionBinder, Expression> clause) {
    if (!isAggregated()) {
      return clause.apply(binder);
    }
    Set<Column> keyInputs = Expressions.findColumns(groupKeys);
    Expression result =
        clause.apply(
            binder.withShadowedColumns(
                value -> !keyInputs.containsAll(Expressions.findColumns(value))));
    return isGrouped(result)
        ? result
        : clause.apply(binder.withShadowedColumns(value -> !isGrouped(value)));
  }

  /**
   * If a name is both an alias and a column, Spark uses the other one when the preferred one has
   * the wrong type.
   */
  private Expression bindWithAliases(
      Predicate<Expression> isShadowed, Function<ExpressionBinder, Expression> clause) {
    try {
      return clause.apply(binder.withShadowedColumns(isShadowed));
    } catch (SqlException e) {
      boolean hasConflict =
          scope.getInput().getNames().stream().anyMatch(name -> scope.findAlias(name).isPresent());
      if (!rules.prefersAliasInSortKey() || !hasConflict) {
        throw e;
      }
      try {
        return clause.apply(binder.withShadowedColumns(isShadowed.negate()));
      } catch (SqlException _) {
        throw e;
      }
    }
  }

  private boolean isGrouped(Expression expression) {
    if (groupKeys.contains(expression)) {
      return true;
    }
    return expression instanceof Column column
        ? !scope.isInputColumn(column)
        : expression.arguments().stream().allMatch(this::isGrouped);
  }

  private List<Expression> bindDistinctKeys() {
    SelectClauseContext clause = syntax.selectClause();
    if (clause == null || clause.DISTINCT() == null) {
      return List.of();
    }
    List<Expression> keys =
        clause.ON() == null
            ? selectList.getValues()
            : clause.expressions().expression().stream().map(this::bindOutputKey).toList();
    SetOperationBinder.checkComparable(keys, "DISTINCT", rules);
    return keys;
  }

  private List<SortExpression> bindOrderBy(OrderByContext orderBy) {
    if (orderBy.ALL() != null) {
      return selectList.getValues().stream()
          .map(value -> SortExpression.of(value, orderBy.sortOrder(), rules))
          .toList();
    }
    if (rules.prefersAliasInSortKey()) {
      scope.addOutputAliases(selectList.getItems());
    } else {
      scope.addMissingAliases(selectList.getItems());
    }
    return orderBy.sortItem().stream().flatMap(this::bindSortItem).toList();
  }

  /** A row is never NULL, so NULLS FIRST and NULLS LAST do not apply to its fields. */
  private Stream<SortExpression> bindSortItem(SqlParser.SortItemContext item) {
    List<? extends ParserRuleContext> fields = Syntax.getRowFields(item.expression());
    return fields.stream()
        .map(field -> SortExpression.of(bindOutputKey(field), item.sortOrder(), rules))
        .map(key ->
            fields.size() == 1
                ? key
                : new SortExpression(
                    key.value(),
                    key.isDescending(),
                    rules.sortsNullsFirst(false) != key.isDescending()));
  }

  private Expression bindOutputKey(ParserRuleContext key) {
    ParserRuleContext node = Syntax.unwrapExpression(key);
    if ((node instanceof StringLiteralContext && !rules.acceptsConstantSortKey())
        || node instanceof ParameterContext) {
      throw createInvalid(
          key,
          "A string or parameter is a constant and cannot order rows; quote a column name with double quotes");
    }
    if (node instanceof NumberLiteralContext
        && !rules.acceptsConstantSortKey()
        && selectList.findByPosition(key).isEmpty()) {
      throw createInvalid(
          key, "A position in the select list must be an integer: " + key.getText());
    }
    return selectList
        .findByPosition(key)
        .or(() -> selectList.findByName(key))
        .or(() ->
            scope.findItem(
                binder.getState().getParameters().createSyntaxKey(key, Syntax::foldCase)))
        .orElseGet(() ->
            rules.prefersAliasInSortKey()
                ? bindWithAliases(_ -> true, clauseBinder -> clauseBinder.bindExpression(key))
                : bindAfterGrouping(clauseBinder -> clauseBinder.bindExpression(key)));
  }

  /** Computes the items, followed by the sort and DISTINCT ON keys that are not among them. */
  private Relation projectResult(List<Expression> distinctKeys, List<SortExpression> ordering) {
    List<Expression> values = new ArrayList<>();
    selectList.getItems().stream()
        .filter(NamedColumn::isReadable)
        .forEach(item ->
            values.add(
                distinctKeys.isEmpty() && !groupKeys.contains(item.getValue())
                    ? NarrowedValues.widenDecimal(item.getValue())
                    : item.getValue()));
    Set<Expression> itemValues = new HashSet<>(values);
    values.addAll(
        Lists.filter(
            Lists.union(distinctKeys, Lists.map(ordering, SortExpression::value)),
            key -> !itemValues.contains(key)));
    PlanNode plan = builder.projectExpressions(Lists.map(values, NanosecondRange::encodeChoice));
    List<Column> outputs = plan.outputs();
    binder.getState().traceParameters(outputs, List.of(values));
    Function<Expression, Column> toColumn = value -> outputs.get(values.indexOf(value));
    List<SortKey> sortKeys = SortExpression.toSortKeys(ordering, toColumn);
    if (!distinctKeys.isEmpty()) {
      plan =
          new HashSet<>(distinctKeys).containsAll(values)
              ? LogicalPlans.createDistinct(plan, outputs)
              : LogicalPlans.limitGroups(
                  plan,
                  distinctKeys.stream().map(toColumn).distinct().toList(),
                  sortKeys,
                  0,
                  1,
                  columnFactory);
    }
    return new Relation(plan, nameOutputs(outputs), sortKeys);
  }

  /** The keyword NULL stays untyped, so that a set operation or an outer block can type it. */
  private List<NamedColumn> nameOutputs(List<Column> outputs) {
    Iterator<Column> itemOutputs = outputs.iterator();
    Map<List<Object>, Column> outputsByNameAndValue = new HashMap<>();
    List<NamedColumn> columns = new ArrayList<>();
    for (NamedColumn item : selectList.getItems()) {
      Column output = item.isReadable() ? itemOutputs.next() : null;
      if (output == null || item.getValue().equals(TypeCoercion.UNTYPED_NULL)) {
        columns.add(item.withName("", item.name()));
        continue;
      }
      // A repetition of an item does not make its name ambiguous.
      Column column =
          rules.rejectsAmbiguity()
              ? outputsByNameAndValue.computeIfAbsent(
                  List.of(Syntax.foldCase(item.name()), item.getValue()), _ -> output)
              : output;
      Expression value =
          NanosecondRange.dropsNanoseconds(item.getValue())
              ? NanosecondRange.decodeChoice(column)
              : NarrowedValues.narrowValue(column, item.getValue().type());
      binder
          .getState()
          .getNullability()
          .recordValue(
              value,
              () ->
                  selectList
                      .getNullability(item)
                      .addNulls(
                          selectList.hasGroupingSets() && containsComputedKey(item.getValue())));
      columns.add(NamedColumn.of(item.name(), value).withDuplication(item.duplication()));
    }
    return columns;
  }

  private boolean containsComputedKey(Expression value) {
    return !value.arguments().isEmpty()
        && (groupKeys.contains(value)
            || value.arguments().stream().anyMatch(this::containsComputedKey));
  }
}
