package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.attachPosition;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;

import dev.waybill.function.TypeCoercion;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.sql.frontend.algebra.LogicalPlans;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.CommonTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.InlineQueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.IntersectionContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.NestedQueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.OrderByContext;
import dev.waybill.sql.frontend.parser.SqlParser.PivotQueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryStatementContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryTermContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableQueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.UnpivotQueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.ValuesQueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.WithContext;
import dev.waybill.sql.frontend.parser.StatementParser;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.ViewDefinition;
import dev.waybill.sql.rewrite.Lists;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Translates queries, and expands each reference to a common table expression. */
final class QueryBinder {
  /** Orders the result of a set operation as {@code SELECT *} over it. */
  private static final SelectContext SELECT_ALL = new SelectContext(new QueryTermContext());

  private final BindingState state;
  private final RecursionBinder recursions;
  private final Map<CommonTableContext, Scope> commonTableScopes = new HashMap<>();
  private final Set<CommonTableContext> activeCommonTables = new HashSet<>();
  private final Set<String> activeViews = new HashSet<>();
  private int queryDepth;

  QueryBinder(BindingState state) {
    this.state = state;
    this.recursions = new RecursionBinder(this, state.getColumnFactory());
  }

  BindingState getState() {
    return state;
  }

  /** Binds a query that may reference the columns of {@code outerScope}. */
  Relation bindQuery(QueryContext query, Scope outerScope) {
    return attachPosition(
        query,
        () ->
            bindNested(() -> {
              declareCommonTables(query.with(), outerScope);
              Relation result =
                  applyNameRules(
                      new LimitBinder(this)
                          .applyLimit(
                              bindOrderedBody(query, query.orderBy(), outerScope),
                              query.limit(),
                              query.offset()));
              state.recordColumns(query, result.columns());
              return result;
            }));
  }

  /** Applies the dialect's rule for repeated column names to a relation that becomes one table. */
  Relation applyNameRules(Relation relation) {
    return state.getQueryRules().rejectsAmbiguity() ? relation.markAmbiguousNames() : relation;
  }

  private Relation bindNested(Supplier<Relation> queryBinder) {
    SqlLimits.checkLimit("nesting depth of queries", ++queryDepth, SqlLimits.MAX_QUERY_DEPTH);
    Relation result = queryBinder.get();
    queryDepth--;
    return result;
  }

  Relation bindCommonTable(CommonTableContext definition, NameContext reference) {
    Relation result;
    if (activeCommonTables.add(definition)) {
      SqlLimits.checkLimit(
          "nesting depth of common table expressions",
          activeCommonTables.size(),
          SqlLimits.MAX_COMMON_TABLE_DEPTH);
      Scope scope = Objects.requireNonNull(commonTableScopes.get(definition));
      queryDepth--;
      result =
          RecursionBinder.isRecursive(definition)
              ? bindNested(() -> recursions.bindDefinition(definition, scope))
              : bindQuery(definition.query(), scope);
      queryDepth++;
      activeCommonTables.remove(definition);
    } else {
      result = recursions.bindSelfReference(definition, reference);
    }
    return attachPosition(
        definition,
        () ->
            result.withNames(
                Syntax.getObjectName(reference), Syntax.getColumnNames(definition.columnNames())));
  }

  Relation bindView(String queryText, NameContext reference) {
    String name = Syntax.getObjectName(reference);
    if (!activeViews.add(name)) {
      throw createInvalid(reference, "View \"%s\" references itself".formatted(name));
    }
    try {
      ViewDefinition view = ViewDefinition.decodeText(queryText);
      var statement =
          (QueryStatementContext) StatementParser.parseStatement(view.queryText(), view.dialect());
      return state.bindInView(
          view,
          () ->
              PositionalViews.findColumnList(statement.query())
                  .filter(_ -> view.sourceColumns().isEmpty())
                  .map(table -> PositionalViews.bindColumnList(this, table))
                  .orElseGet(() -> bindQuery(statement.query(), Scope.createEmpty(null))));
    } catch (SqlException e) {
      throw new SqlException(
          e.getCode(), reference.getStart(), "In view \"%s\", %s".formatted(name, e.getMessage()));
    } finally {
      activeViews.remove(name);
    }
  }

  void declareCommonTables(@Nullable WithContext with, Scope outerScope) {
    if (with == null) {
      return;
    }
    Set<String> names = new HashSet<>();
    for (CommonTableContext definition : with.commonTable()) {
      String name = Syntax.getLowerCaseIdentifier(definition.identifier());
      if (!names.add(name)) {
        throw createInvalid(definition, "WITH defines \"%s\" more than once".formatted(name));
      }
      commonTableScopes.put(definition, outerScope);
    }
  }

  private Relation bindOrderedBody(
      QueryContext query, @Nullable OrderByContext orderBy, Scope outerScope) {
    List<QueryTermContext> terms =
        query.intersection().stream()
            .flatMap(intersection -> intersection.queryTerm().stream())
            .toList();
    if (terms.size() == 1 && terms.getFirst() instanceof SelectContext select) {
      return bindSelect(select, orderBy, outerScope);
    }
    // Parentheses alone do not hide the input columns from ORDER BY.
    if (orderBy != null
        && terms.size() == 1
        && terms.getFirst() instanceof NestedQueryContext nested
        && nested.query().children.getLast() instanceof IntersectionContext) {
      declareCommonTables(nested.query().with(), outerScope);
      return bindNested(() -> bindOrderedBody(nested.query(), orderBy, outerScope));
    }
    Relation body =
        new SetOperationBinder(state, term -> bindTerm(term, outerScope)).bindOperations(query);
    if (orderBy == null) {
      return body;
    }
    var scope = new Scope(outerScope, body);
    terms.reversed().forEach(term -> addItemAliases(term, scope));
    return new SelectBinder(this, SELECT_ALL, scope).bindSelect(orderBy);
  }

  /** Lets the ORDER BY of a set operation repeat the text of a select item, such as {@code t.a}. */
  private void addItemAliases(QueryTermContext term, Scope scope) {
    List<NamedColumn> columns = scope.getInput().columns();
    var query = (QueryContext) term.getParent().getParent();
    if (!(term instanceof SelectContext select)
        || select.selectClause() == null
        || query.setOperator().stream().anyMatch(operator -> operator.NAME() != null)) {
      return;
    }
    List<ExpressionItemContext> items =
        select.selectClause().getRuleContexts(ExpressionItemContext.class);
    for (int index = 0; items.size() == columns.size() && index < items.size(); index++) {
      ParserRuleContext item = items.get(index).expression();
      String text = item.getText();
      if (columns.stream().noneMatch(column -> column.name().equalsIgnoreCase(text))) {
        Expression value = columns.get(index).getValue();
        scope.addItem(state.getParameters().createSyntaxKey(item, Syntax::foldCase), value);
        if (Syntax.unwrapExpression(item) instanceof ColumnReferenceContext) {
          scope.addAlias(text, value);
        }
      }
    }
  }

  Relation bindTerm(QueryTermContext term, Scope outerScope) {
    return switch (term) {
      case SelectContext select -> bindSelect(select, null, outerScope);
      case NestedQueryContext nested -> bindQuery(nested.query(), outerScope);
      case TableQueryContext table -> new FromBinder(this).bindTableName(table.name());
      case ValuesQueryContext values ->
          new ConstantTableBinder(this, outerScope).bindValues(values);
      case InlineQueryContext inline ->
          new FromBinder(this)
              .applyAlias(
                  InlineTableBinder.bindRows(this, inline.inlineRows(), outerScope), inline);
      case PivotQueryContext pivot when !pivot.value().isEmpty() ->
          throw PivotBinder.createUnlistedValuesError(pivot.value(0));
      case PivotQueryContext pivot ->
          new PivotBinder(
                  this,
                  outerScope,
                  new FromBinder(this).bindJoinedTable(pivot.joinedTable(), outerScope),
                  pivot)
              .bindPivot(pivot.pivotColumn(), pivot.aliasedExpressions(), pivot.pivotGroups());
      case UnpivotQueryContext unpivot ->
          new UnpivotBinder(
                  this,
                  outerScope,
                  new FromBinder(this).bindJoinedTable(unpivot.joinedTable(), outerScope))
              .bindUnpivot(unpivot);
      default -> throw new IllegalArgumentException("Unexpected query term: " + term.getClass());
    };
  }

  private Relation bindSelect(
      SelectContext select, @Nullable OrderByContext orderBy, Scope outerScope) {
    Scope scope =
        select.from() == null
            ? Scope.createEmpty(outerScope)
            : new Scope(
                outerScope,
                separateNullKeys(
                    select,
                    state.getQueryRules().bindFrom(this, select.from().joinedTable(), outerScope)));
    return new SelectBinder(this, select, TimeWindows.addWindow(this, select, scope, outerScope))
        .bindSelect(orderBy);
  }

  /**
   * Gives the untyped NULL columns that are keys of grouping sets their own outputs, if they would
   * otherwise be one key.
   */
  private Relation separateNullKeys(SelectContext select, Relation input) {
    List<ParserRuleContext> keys = GroupByBinder.listGroupingSetKeys(select.groupBy());
    List<NamedColumn> nullKeys =
        Lists.filter(
            input.columns(),
            column ->
                column.isReadable()
                    && column.getValue().equals(TypeCoercion.UNTYPED_NULL)
                    && keys.stream()
                        .anyMatch(key ->
                            key instanceof ColumnReferenceContext reference
                                && column.matchesName(Syntax.getNameParts(reference.name()))));
    if (nullKeys.size() < 2) {
      return input;
    }
    List<Expression> nulls = Lists.map(nullKeys, NamedColumn::getValue);
    List<Column> outputs = state.getColumnFactory().createColumns(nulls);
    return new Relation(
        LogicalPlans.appendColumns(input.plan(), nulls, outputs),
        Lists.map(
            input.columns(),
            column ->
                nullKeys.contains(column)
                    ? NamedColumn.of(column.name(), outputs.get(nullKeys.indexOf(column)))
                        .withName(column.qualifier(), column.name())
                    : column),
        input.ordering());
  }
}
