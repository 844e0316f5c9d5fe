package dev.waybill.sql.frontend.binder;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.spark.MapKeys;
import dev.waybill.function.spark.SparkDialect;
import dev.waybill.plan.expression.Expression;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.ConjunctionContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionsContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.InContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinClauseContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.ModificationContext;
import dev.waybill.sql.frontend.parser.SqlParser.NegationContext;
import dev.waybill.sql.frontend.parser.SqlParser.ParenthesizedContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectContext;
import dev.waybill.sql.frontend.parser.SqlParser.ValuePredicateContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;

/** The clauses of the Spark dialect. */
record SparkQueryRules(SparkDialect dialect) implements QueryRules {
  @Override
  public boolean sortsNullsFirst(boolean isDescending) {
    return !isDescending;
  }

  @Override
  public boolean acceptsNestedWindows() {
    return true;
  }

  @Override
  public boolean acceptsConstantSortKey() {
    return true;
  }

  @Override
  public boolean listsUsingColumnsFirst() {
    return true;
  }

  @Override
  public void checkNaturalJoin(List<NamedColumn> commonColumns, JoinClauseContext syntax) {
    if (commonColumns.stream()
        .anyMatch(column -> column.duplication() != NamedColumn.Duplication.NONE)) {
      throw SqlException.createUnsupported(
          syntax, "A NATURAL JOIN on a column name that a table has twice");
    }
  }

  @Override
  public boolean alignsAggregateOrders() {
    return true;
  }

  @Override
  public List<Expression> createUnpivotConjuncts(List<Expression> notNullTests) {
    return notNullTests.size() < 2 ? notNullTests : List.of(SpecialForms.createOr(notNullTests));
  }

  @Override
  public List<String> namePivotValue(List<String> texts) {
    return texts.size() == 1 ? texts : List.of("{" + String.join(", ", texts) + "}");
  }

  @Override
  public String nameExpression(ParserRuleContext expression, Scope scope) {
    return new SparkColumnNaming(
            parts -> scope.streamVisibleColumns().anyMatch(column -> column.matchesName(parts)))
        .formatItem(expression);
  }

  @Override
  public Type resolveSetColumnType(List<Expression> values) {
    return dialect.resolveCommonType(values);
  }

  @Override
  public Type resolveRecursiveColumnType(List<Expression> values) {
    Type type = values.getFirst().type();
    if (!dialect.resolveCommonType(values).equals(type)) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "The recursive term's type %s is wider than the anchor's type %s; add a cast"
              .formatted(values.getLast().type(), type));
    }
    return type;
  }

  @Override
  public Relation bindFrom(QueryBinder queries, List<JoinedTableContext> items, Scope outerScope) {
    return new SparkFromBinder(queries, outerScope).bindFrom(items);
  }

  @Override
  public Relation bindTableFunction(
      QueryBinder queries, FunctionTableContext syntax, Scope outerScope) {
    return new SparkFromBinder(queries, outerScope).bindTableFunction(syntax);
  }

  @Override
  public Optional<List<NamedColumn>> bindGenerator(
      ExpressionBinder binder, ExpressionItemContext item, FunctionCallContext call) {
    String name = Syntax.getLowerCaseIdentifier(call.functionName());
    if (!GeneratorBinder.isGenerator(name)) {
      return Optional.empty();
    }
    FunctionBinder.rejectAggregateClauses(call);
    ParserRuleContext alias = item.label() != null ? item.label() : item.identifier();
    return Optional.of(
        new GeneratorBinder(binder, name, call, /* isOuter= */ false)
            .bindColumns(
                call.arguments(),
                alias == null
                    ? Syntax.getColumnNames(item.columnNames())
                    : List.of(Syntax.getIdentifier(alias))));
  }

  @Override
  public Optional<Expression> bindAggregate(ExpressionBinder binder, FunctionCallContext call) {
    return SparkAggregateBinder.bindCall(binder, call);
  }

  @Override
  public boolean groupsByConstantItems() {
    return true;
  }

  /**
   * Outside a join condition, Spark moves negations inward, and then gives both IN and NOT IN the
   * value FALSE instead of NULL. A filter cannot observe that.
   */
  @Override
  public Expression convertInResult(Expression mark, QueryContext query) {
    boolean isNegated = query.getParent() instanceof InContext in && in.NOT() != null;
    ParserRuleContext node = query.getParent().getParent();
    for (;
        node instanceof NegationContext
            || node instanceof ConjunctionContext
            || node instanceof ExpressionContext
            || node instanceof ExpressionsContext
            || node instanceof ParenthesizedContext
            || node instanceof ValuePredicateContext;
        node = node.getParent()) {
      isNegated ^= node instanceof NegationContext;
    }
    if (node instanceof SelectContext || node instanceof ModificationContext) {
      return mark;
    }
    while (node != null
        && !(node instanceof JoinClauseContext)
        && !(node instanceof QueryContext)) {
      node = node.getParent();
    }
    return node instanceof JoinClauseContext ? mark : SparkInResults.replaceNull(mark, isNegated);
  }

  @Override
  public Expression createGroupKey(Expression value) {
    return MapKeys.sortEntries(value);
  }

  @Override
  public void checkSelect(SelectContext syntax, Scope scope) {
    if (syntax.groupBy() != null
        && syntax.groupBy().ALL() != null
        && scope
            .resolveName(List.of("all"), _ -> false, NestedValueBinder::selectField)
            .isPresent()) {
      throw SqlException.createUnsupported(
          syntax.groupBy(), "GROUP BY ALL with a column named all");
    }
  }

  @Override
  public boolean prefersAliasInSortKey() {
    return true;
  }

  @Override
  public Expression createOrderKey(Expression value) {
    return SparkDialect.createOrderKey(value);
  }

  @Override
  public boolean completesEmptyGroupingSet() {
    return false;
  }

  @Override
  public Expression convertPivotValue(Expression value, Type type) {
    return dialect.createCast(value, type);
  }

  /** Spark has two implementations, and selects one by the types of the aggregates. */
  @Override
  public PivotBinder.CellMode selectPivotCellMode(List<Type> measureTypes) {
    return measureTypes.stream().allMatch(type -> type.isNumeric() || type.equals(Type.BOOLEAN))
        ? PivotBinder.CellMode.NULL_IF_EMPTY
        : PivotBinder.CellMode.SKIPS_NULLS;
  }

  @Override
  public String nameReference(String declaredName, String writtenName) {
    return writtenName;
  }

  @Override
  public Relation convertColumns(Relation storedScan, TableSnapshot table, BindingState state) {
    Relation scan = SparkInt96Columns.convertColumns(storedScan, table);
    // Spark stores only year-month and day-time intervals, and the reader does not retain their
    // fields.
    List<NamedColumn> columns =
        Lists.map(
            scan.columns(),
            column ->
                column.isReadable() && column.getValue().type().containsType(Type.INTERVAL::equals)
                    ? NamedColumn.ofUnreadable(
                        column.name(),
                        "The INTERVAL column %s is not supported in the Spark dialect"
                            .formatted(column.name()))
                    : column);
    Relation converted =
        SparkPartitionColumns.convertColumns(
            new Relation(scan.plan(), columns, scan.ordering()), table, dialect);
    return state.getCharColumns().padScan(converted, table.schema().charLengths());
  }

  @Override
  public List<Expression> padOperands(List<Expression> operands, BindingState state) {
    return state.getCharColumns().padOperands(operands);
  }

  /** Spark reads the value as text, which it casts in ANSI mode. */
  @Override
  public Expression convertPartitionValue(Expression value, Type type) {
    return value.type().equals(type)
        ? value
        : dialect.createAnsiCast(dialect.coerce(value, Type.VARCHAR), type);
  }

  @Override
  public Scope.AliasVisibility getAliasVisibility(SelectBinder.Clause clause) {
    return switch (clause) {
      case WHERE -> Scope.AliasVisibility.NONE;
      case SELECT_AND_GROUP_BY -> Scope.AliasVisibility.OWN_BLOCK;
      case AFTER_GROUP_BY -> Scope.AliasVisibility.ALL;
    };
  }

  @Override
  public boolean matchesGroupKeysBeforeAliases() {
    return true;
  }

  @Override
  public boolean rejectsAmbiguity() {
    return true;
  }

  @Override
  public boolean resolvesUnionsPairwise() {
    return true;
  }
}
