package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.frontend.AnalysisContext;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.sql.frontend.AnalyzedStatement.CreateMode;
import dev.waybill.sql.frontend.AnalyzedStatement.Query;
import dev.waybill.sql.frontend.parser.SqlParser.CreateContext;
import dev.waybill.sql.frontend.parser.SqlParser.DescribeContext;
import dev.waybill.sql.frontend.parser.SqlParser.DropContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExplainContext;
import dev.waybill.sql.frontend.parser.SqlParser.ParameterContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryStatementContext;
import dev.waybill.sql.frontend.parser.SqlParser.ShowTablesContext;
import dev.waybill.sql.frontend.parser.SqlParser.StatementContext;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Resolves the names and types of one parsed statement. */
public final class StatementBinder {
  private final StatementContext statement;
  private final BindingState state;
  private final QueryBinder queries;

  public StatementBinder(
      StatementContext statement, AnalysisContext context, StatementParameters parameters) {
    this.statement = statement;
    this.state = new BindingState(context, parameters);
    this.queries = new QueryBinder(state);
  }

  public AnalyzedStatement bindStatement() {
    return switch (statement) {
      case QueryStatementContext query -> createQuery(bindRoot(query.query()));
      case ExplainContext explain ->
          new AnalyzedStatement.Explain(
              createQuery(bindRoot(explain.query())), explain.ANALYZE() != null);
      case CreateContext create -> bindCreate(create);
      case DropContext drop ->
          new AnalyzedStatement.Drop(
              Syntax.getObjectName(drop.name()), drop.VIEW() != null, drop.EXISTS() != null);
      case ShowTablesContext _ ->
          new AnalyzedStatement.ShowTables(
              createTextQuery(List.of("name"), state.listObjectNames().stream().map(List::of)));
      case DescribeContext describe -> bindDescribe(describe);
      default ->
          throw new IllegalArgumentException("Unexpected statement: " + statement.getClass());
    };
  }

  private AnalyzedStatement bindCreate(CreateContext syntax) {
    String name = Syntax.getObjectName(syntax.name());
    if (syntax.REPLACE() != null && syntax.EXISTS() != null) {
      throw createInvalid(syntax, "OR REPLACE and IF NOT EXISTS exclude each other");
    }
    List<ParameterContext> parameters = Syntax.findNodes(syntax, ParameterContext.class);
    if (syntax.VIEW() != null && !parameters.isEmpty()) {
      throw createUnsupported(parameters.getFirst(), "A parameter in a view");
    }
    CreateMode mode = syntax.REPLACE() != null ? CreateMode.REPLACE : CreateMode.FAIL_IF_EXISTS;
    if (syntax.EXISTS() != null) {
      mode = CreateMode.SKIP_IF_EXISTS;
    }
    Query query =
        createQuery(
            bindRoot(syntax.query()).withNames(name, Syntax.getColumnNames(syntax.columnNames())));
    if (syntax.TABLE() != null) {
      return new AnalyzedStatement.CreateTable(name, mode, query);
    }
    String queryText = Syntax.getSourceText(syntax.query());
    if (syntax.columnNames() != null) {
      queryText = "SELECT * FROM (%s) AS v%s".formatted(queryText, syntax.columnNames().getText());
    }
    return new AnalyzedStatement.CreateView(name, mode, queryText, query.fields());
  }

  private AnalyzedStatement bindDescribe(DescribeContext syntax) {
    Relation relation =
        syntax.name() != null
            ? new FromBinder(queries).bindTableName(syntax.name())
            : bindRoot(syntax.query());
    Stream<List<String>> rows =
        relation.columns().stream()
            .map(column ->
                List.of(
                    column.name(),
                    column.isReadable() ? column.getValue().type().toString() : "UNSUPPORTED"));
    return new AnalyzedStatement.Describe(
        createTextQuery(List.of("column_name", "column_type"), rows));
  }

  private Relation bindRoot(QueryContext query) {
    return queries.bindQuery(query, Scope.createEmpty(null)).withNames("", List.of());
  }

  private Query createQuery(Relation relation) {
    PlanNode root =
        relation.withPlan(relation.createSortedPlan()).projectValues(state.getColumnFactory());
    List<Field> fields =
        relation.columns().stream()
            .map(column -> new Field(column.name(), column.getValue().type()))
            .toList();
    return new Query(state.checkDepth(root), fields, state.getScannedTables());
  }

  private Query createTextQuery(List<String> names, Stream<List<String>> rows) {
    var root =
        new ConstantRows(
            rows.map(row -> row.stream().map(text -> Literal.of(Type.VARCHAR, text)).toList())
                .toList(),
            names.stream().map(_ -> state.getColumnFactory().createColumn(Type.VARCHAR)).toList());
    return new Query(
        root, names.stream().map(name -> new Field(name, Type.VARCHAR)).toList(), Map.of());
  }
}
