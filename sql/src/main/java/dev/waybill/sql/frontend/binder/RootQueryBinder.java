package dev.waybill.sql.frontend.binder;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.PaddedColumn;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.frontend.nullability.Nullability;
import dev.waybill.sql.frontend.parser.SqlParser.CreateContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateFunctionContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectContext;
import dev.waybill.sql.frontend.parser.SqlParser.StarItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableQueryContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.TableReferences;
import dev.waybill.sql.frontend.parser.ViewDefinition;
import dev.waybill.storage.table.PathTable;
import dev.waybill.storage.table.TableCatalog;
import dev.waybill.storage.table.TableSnapshot;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Binds the outermost query of one statement. */
public final class RootQueryBinder {
  private final BindingState state;
  private final QueryBinder queries;

  /** A logical plan, the names and types of its outputs, and the tables that it scans. */
  public record BoundQuery(
      PlanNode root,
      List<Field> fields,
      Map<String, TableSnapshot> tables,
      List<PaddedColumn> paddedColumns,
      List<String> writtenNames) {
    BoundQuery(
        PlanNode root,
        List<Field> fields,
        Map<String, TableSnapshot> tables,
        List<PaddedColumn> paddedColumns) {
      this(root, fields, tables, paddedColumns, fields.stream().map(Field::name).toList());
    }
  }

  public RootQueryBinder(
      TableCatalog tables,
      Map<String, String> views,
      InstantSource submissionTime,
      StatementParameters parameters,
      DialectOptions dialect) {
    state = new BindingState(tables, views, submissionTime, parameters, dialect);
    queries = new QueryBinder(state);
  }

  /**
   * The columns of a view, the text of a query that returns them, and the columns that it may read.
   */
  public record BoundView(
      String queryText, List<Field> fields, Map<String, List<String>> sourceColumns) {}

  /**
   * Binds the query of the view {@code name}, whose first columns get the names that {@code syntax}
   * lists.
   */
  public BoundView bindView(CreateContext syntax, String name) {
    Relation source = bindRoot(syntax.query());
    Relation view = source.withNames(name, Syntax.getCreatedColumnNames(syntax));
    String text = Syntax.getSourceText(syntax.query());
    boolean hasStar =
        !Syntax.findNodes(syntax.query(), StarItemContext.class).isEmpty()
            || !Syntax.findNodes(syntax.query(), TableQueryContext.class).isEmpty()
            || Syntax.findNodes(syntax.query(), SelectContext.class).stream()
                .anyMatch(select -> select.selectClause() == null);
    if (syntax.createdColumns() != null
        && hasStar
        && source.columns().stream()
            .allMatch(column -> column.duplication() == NamedColumn.Duplication.NONE)) {
      // A struct that gains a field can shift the columns of *, so the list applies by their
      // present names.
      text =
          IntStream.range(0, source.columns().size())
              .mapToObj(index ->
                  quoteName(source.columns().get(index).name())
                      + " AS "
                      + quoteName(view.columns().get(index).name()))
              .collect(Collectors.joining(", ", "SELECT ", " FROM (" + text + ")"));
    } else if (syntax.createdColumns() != null) {
      text =
          view.getNames().stream()
              .map(this::quoteName)
              .collect(Collectors.joining(",", "SELECT * FROM (" + text + ") AS v(", ")"));
    } else if (PositionalViews.findColumnList(syntax.query()).isPresent()) {
      // The parentheses distinguish the user's query from the stored form of a column list.
      text = "(" + text + ")";
    }
    return new BoundView(
        text,
        createQuery(view).fields(),
        syntax.createdColumns() != null && hasStar ? state.getSourceColumns() : Map.of());
  }

  String quoteName(String name) {
    String quote = state.getOptions().language() == DialectOptions.Language.SPARK ? "`" : "\"";
    return quote + name.replace(quote, quote + quote) + quote;
  }

  /** Binds a CREATE with a location, as the view that the catalog stores for it. */
  public BoundView bindExternalTable(CreateContext syntax) {
    return ExternalTables.bindDefinition(this, syntax);
  }

  public void checkFunction(String name, ViewDefinition definition, CreateFunctionContext syntax) {
    new StoredFunction(name, definition, syntax).checkDefinition(queries);
  }

  public String resolveFunctionName(NameContext name) {
    return state.resolveName(Syntax.getObjectName(name) + TableReferences.FUNCTION_SUFFIX);
  }

  public boolean isExternalTable(String name) {
    return ExternalTables.findView(state, name).isPresent();
  }

  /**
   * Returns the columns of the bound {@code query}, or none unless it is Spark SQL that is only
   * described.
   */
  public List<Nullability> getNullability(QueryContext query) {
    return state.getNullability().getColumns(query);
  }

  public BoundQuery bindQuery(QueryContext query) {
    return createQuery(bindRoot(query));
  }

  /** Returns the catalog's name for the target of a statement. */
  public String resolveName(NameContext name) {
    return resolveName(Syntax.getObjectName(name));
  }

  public String resolveName(String name) {
    String catalogName = state.resolveName(name);
    if (catalogName.endsWith(TableReferences.SCHEMA_SUFFIX)) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY, "A table or view in a schema cannot be named *");
    } else if (PathTable.isPathName(catalogName) || TableReferences.isFunctionName(catalogName)) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "The name %s is reserved for a path or function".formatted(catalogName));
    }
    return catalogName;
  }

  public DialectOptions getDialectOptions() {
    return state.getOptions();
  }

  QueryBinder getQueryBinder() {
    return queries;
  }

  Relation bindRoot(QueryContext query) {
    return queries.bindQuery(query, Scope.createEmpty(null)).withNames("", List.of());
  }

  BoundQuery createQuery(Relation relation) {
    PlanNode root =
        relation.withPlan(relation.createSortedPlan()).projectValues(state.getColumnFactory());
    List<Field> fields =
        relation.columns().stream()
            .map(column -> new Field(column.name(), column.getValue().type()))
            .toList();
    var resolver =
        new NumericTextResolver(
            state.getScannedTables(),
            state.getColumnFactory(),
            state.getParameters()::isParameterValue);
    PlanNode resolvedRoot = resolver.resolvePlan(state.completePlan(root));
    List<PaddedColumn> paddedColumns = new ArrayList<>();
    for (int index = 0; index < fields.size(); index++) {
      resolver
          .findPaddedColumn(fields.get(index).name(), root.outputs().get(index))
          .ifPresent(paddedColumns::add);
    }
    return new BoundQuery(
        resolvedRoot,
        fields,
        state.getScannedTables(),
        List.copyOf(paddedColumns),
        relation.columns().stream().map(NamedColumn::getWrittenName).toList());
  }
}
