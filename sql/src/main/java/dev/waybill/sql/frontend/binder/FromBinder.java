package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.attachPosition;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.frontend.parser.FileClauses;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.DerivedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.InlineTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinClauseContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.NamedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.NestedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.PivotTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.SampledTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableAliasContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableQueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.UnpivotTableContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.TableReferences;
import dev.waybill.storage.table.PathTable;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;

/** Translates the items of a FROM clause. An item can reference the items to its left. */
final class FromBinder {
  private final QueryBinder queries;
  private final BindingState state;

  FromBinder(QueryBinder queries) {
    this.queries = queries;
    this.state = queries.getState();
  }

  Relation bindFrom(List<JoinedTableContext> items, Scope outerScope) {
    return crossJoinTables(
        bindJoinedTable(items.getFirst(), outerScope), items.subList(1, items.size()), outerScope);
  }

  Relation crossJoinTables(Relation first, List<JoinedTableContext> items, Scope outerScope) {
    Relation result = first;
    for (JoinedTableContext item : items) {
      Relation left = result;
      result =
          attachPosition(
              item,
              () ->
                  new JoinBinder(queries, outerScope, left, scope -> bindJoinedTable(item, scope))
                      .bindCrossJoin());
    }
    return result;
  }

  /** Resolves a common table expression, a view or a table, in that order. */
  Relation bindTableName(NameContext reference) {
    Optional<FileClauses> files = FileClauses.findPath(reference);
    if (files.isPresent()) {
      return attachPosition(
          reference,
          () -> new PathBinder(queries, files.get()).bindFiles().withNames("", List.of()));
    }
    String name = Syntax.getObjectName(reference);
    if (PathTable.isPathName(name) || TableReferences.isFunctionName(name)) {
      throw SqlException.createInvalid(
          reference, "The name %s is reserved for a path or function".formatted(name));
    }
    Relation table =
        TableReferences.findCommonTable(reference)
            .map(definition -> queries.bindCommonTable(definition, reference))
            .or(() -> new MetadataTables(state).findTable(name))
            .or(() ->
                findCatalogObject(state.resolveName(name), reference)
                    .map(source ->
                        state.selectSourceColumns(name, source.withNames(name, List.of()))))
            .orElseThrow(() ->
                new SqlException(
                    ErrorCode.TABLE_NOT_FOUND,
                    reference.getStart(),
                    Suggestions.describeUnknownName(
                        "Table", name, state.listObjectNames().stream())))
            .withNames(name, List.of());
    return reference.getParent() instanceof TableQueryContext term
        ? new Relation(
            table.plan(), AddedColumns.selectOutputs(term, table.columns()), table.ordering())
        : table;
  }

  private Relation bindTableVersion(NamedTableContext syntax) {
    String name = Syntax.getObjectName(syntax.name());
    String resolvedName = state.resolveName(name);
    if (TableReferences.findCommonTable(syntax.name()).isPresent()
        || state.findViewText(resolvedName) != null) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY, "AT requires a table, but " + name + " is a query");
    }
    return state
        .findTable(resolvedName, TimeTravelBinder.bindTarget(queries, syntax.atClause()))
        .map(table -> createScan(table).withNames(name, List.of()))
        // This reports the unknown name.
        .orElseGet(() -> bindTableName(syntax.name()));
  }

  Optional<Relation> findCatalogObject(String name, NameContext reference) {
    String viewText = state.findViewText(name);
    return viewText != null
        ? Optional.of(queries.bindView(viewText, reference))
        : new InformationSchema(state, reference)
            .findTable(name)
            .or(() -> state.findTable(name).map(this::createScan));
  }

  Relation createScan(TableSnapshot table) {
    List<String> names = table.getFields().stream().map(Field::name).toList();
    List<Column> outputs =
        table.getFields().stream()
            .map(field -> state.getColumnFactory().createColumn(field.type()))
            .toList();
    Relation scan = Relation.of(new Scan(table.name(), table.handle(), names, outputs), names);
    List<NamedColumn> columns = new ArrayList<>(scan.columns());
    new TreeMap<>(table.schema().unsupportedColumns())
        .forEach((name, message) -> columns.add(NamedColumn.ofUnreadable(name, message)));
    return state
        .getQueryRules()
        .convertColumns(new Relation(scan.plan(), columns, List.of()), table, state);
  }

  Relation bindJoinedTable(JoinedTableContext syntax, Scope outerScope) {
    Relation result = bindTable(syntax.table(), outerScope);
    for (JoinClauseContext clause : syntax.joinClause()) {
      Relation left = result;
      Function<Scope, Relation> rightBinder =
          scope ->
              clause.table() != null
                  ? bindTable(clause.table(), scope)
                  : bindJoinedTable(clause.joinedTable(), scope);
      result =
          attachPosition(
              clause,
              () -> new JoinBinder(queries, outerScope, left, rightBinder).bindJoin(clause));
    }
    return result;
  }

  Relation bindTable(TableContext syntax, Scope outerScope) {
    return attachPosition(syntax, () -> applyAlias(bindUnaliasedTable(syntax, outerScope), syntax));
  }

  private Relation bindUnaliasedTable(TableContext syntax, Scope outerScope) {
    return switch (syntax) {
      case NamedTableContext table when table.atClause() != null -> bindTableVersion(table);
      case NamedTableContext table -> bindTableName(table.name());
      case DerivedTableContext derived ->
          queries.bindQuery(derived.query(), outerScope).withNames("", List.of());
      case NestedTableContext nested when nested.tableAlias() != null ->
          queries.applyNameRules(
              state.getQueryRules().bindFrom(queries, List.of(nested.joinedTable()), outerScope));
      case NestedTableContext nested ->
          state.getQueryRules().bindFrom(queries, List.of(nested.joinedTable()), outerScope);
      case FunctionTableContext function ->
          FileClauses.findPath(function)
              .map(files -> new PathBinder(queries, files).bindFiles())
              .or(() -> bindStoredFunction(function, outerScope))
              .orElseGet(
                  () -> state.getQueryRules().bindTableFunction(queries, function, outerScope))
              .withNames(Syntax.getLowerCaseIdentifier(function.identifier()), List.of());
      case SampledTableContext sample -> bindSample(sample, outerScope);
      case InlineTableContext inline ->
          InlineTableBinder.bindRows(queries, inline.inlineRows(), outerScope);
      case PivotTableContext pivot ->
          new PivotBinder(queries, outerScope, bindTable(pivot.table(), outerScope), pivot)
              .bindPivot(pivot.pivotColumn(), pivot.aliasedExpressions(), pivot.pivotGroups());
      case UnpivotTableContext unpivot ->
          new UnpivotBinder(queries, outerScope, bindTable(unpivot.table(), outerScope))
              .bindUnpivot(unpivot);
      default -> throw new IllegalArgumentException("Unexpected table: " + syntax.getClass());
    };
  }

  private Optional<Relation> bindStoredFunction(FunctionTableContext call, Scope outerScope) {
    String name = TableReferences.getFunctionName(call);
    Optional<StoredFunction> function = StoredFunction.findFunction(state, name);
    if (function.isEmpty() && call.functionSchema() != null) {
      throw SqlException.createUnsupported(call, "The table function " + name);
    }
    return function.map(found ->
        found.bindTableCall(new ExpressionBinder(queries, Scope.createEmpty(outerScope)), call));
  }

  private Relation bindSample(SampledTableContext syntax, Scope outerScope) {
    Relation table = bindTable(syntax.table(), outerScope);
    var scope = new Scope(outerScope, table);
    var binder = new ExpressionBinder(queries, scope);
    double size =
        syntax.unit == null
            ? 100
                * Double.parseDouble(syntax.bucket.getText())
                / Double.parseDouble(syntax.count.getText())
            : (Double)
                TimeTravelBinder.evaluateValue(
                    state.getDialect(), binder.bindExpression(syntax.value(0)), Type.DOUBLE);
    if (!(size >= 0 && size <= (syntax.ROWS() == null ? 100 : Integer.MAX_VALUE))) {
      throw SqlException.createInvalid(
          syntax, "The size of a sample must be between none and all of its rows");
    } else if (syntax.ROWS() != null) {
      return table.withPlan(new Limit(table.createSortedPlan(), 0, (long) size));
    }
    var builder = new PlanBuilder(state, scope);
    builder.addFilter(
        state
            .getDialect()
            .resolveCall(
                "<",
                InlinedCalls.bindFraction(binder, syntax, syntax.seed),
                Literal.of(Type.DOUBLE, size / 100)));
    return table.withPlan(builder.getPlan());
  }

  Relation applyAlias(Relation table, ParserRuleContext syntax) {
    TableAliasContext alias = syntax.getRuleContext(TableAliasContext.class, 0);
    if (alias != null && alias.columnNames() != null && state.getQueryRules().rejectsAmbiguity()) {
      long columnCount =
          table.columns().stream()
              .filter(column -> !column.requiresQualifier() && !AddedColumns.isAdded(column))
              .count();
      int nameCount = alias.columnNames().identifier().size();
      if (nameCount < columnCount) {
        throw SqlException.createInvalid(
            alias,
            "The table has %d columns, but only %d column names".formatted(columnCount, nameCount));
      }
    }
    return alias == null
        ? table
        : table.withNames(
            Syntax.getLowerCaseIdentifier(alias.identifier()),
            Syntax.getColumnNames(alias.columnNames()));
  }
}
