package dev.waybill.sql.frontend;

import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import com.google.common.collect.Sets;
import dev.waybill.sql.frontend.AnalyzedStatement.CreateMode;
import dev.waybill.sql.frontend.AnalyzedStatement.Query;
import dev.waybill.sql.frontend.binder.BoundWrite;
import dev.waybill.sql.frontend.binder.RootQueryBinder;
import dev.waybill.sql.frontend.binder.ShowBinder;
import dev.waybill.sql.frontend.binder.StatementParameters;
import dev.waybill.sql.frontend.binder.WriteBinder;
import dev.waybill.sql.frontend.nullability.Nullability;
import dev.waybill.sql.frontend.parser.SqlParser;
import dev.waybill.sql.frontend.parser.SqlParser.AddPartitionsContext;
import dev.waybill.sql.frontend.parser.SqlParser.CommentOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateFunctionContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateSchemaContext;
import dev.waybill.sql.frontend.parser.SqlParser.DescribeContext;
import dev.waybill.sql.frontend.parser.SqlParser.DropContext;
import dev.waybill.sql.frontend.parser.SqlParser.DropFunctionContext;
import dev.waybill.sql.frontend.parser.SqlParser.DropSchemaContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExplainContext;
import dev.waybill.sql.frontend.parser.SqlParser.ModificationContext;
import dev.waybill.sql.frontend.parser.SqlParser.ModifyContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.ParameterContext;
import dev.waybill.sql.frontend.parser.SqlParser.PropertiesOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryStatementContext;
import dev.waybill.sql.frontend.parser.SqlParser.RenameObjectContext;
import dev.waybill.sql.frontend.parser.SqlParser.ShowCurrentSchemaContext;
import dev.waybill.sql.frontend.parser.SqlParser.ShowSchemasContext;
import dev.waybill.sql.frontend.parser.SqlParser.ShowTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.ShowTablesContext;
import dev.waybill.sql.frontend.parser.SqlParser.StatementContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.TableReferences;
import dev.waybill.sql.frontend.parser.ViewDefinition;
import dev.waybill.storage.table.TableCatalog;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;

/** Resolves the names and types of one parsed statement. */
final class StatementBinder {
  private final StatementContext statement;
  private final TableCatalog tables;
  private final RootQueryBinder queries;

  StatementBinder(
      StatementContext statement, AnalysisContext context, StatementParameters parameters) {
    this.statement = statement;
    tables = context.tables();
    queries =
        new RootQueryBinder(
            context.tables(),
            context.views(),
            context.submissionTime(),
            parameters,
            context.dialect());
  }

  AnalyzedStatement bindStatement() {
    return switch (statement) {
      case QueryStatementContext query -> createQuery(queries.bindQuery(query.query()));
      case ModifyContext modify -> bindModification(modify.modification());
      case ExplainContext explain when explain.modification() != null ->
          new AnalyzedStatement.ExplainWrite(bindModification(explain.modification()));
      case ExplainContext explain ->
          new AnalyzedStatement.Explain(
              createQuery(queries.bindQuery(explain.query())), explain.ANALYZE() != null);
      case CreateContext create -> bindCreate(create);
      case CreateFunctionContext create -> bindCreateFunction(create);
      case DropFunctionContext drop ->
          new AnalyzedStatement.Drop(
              queries.resolveFunctionName(drop.name()), /* isView= */ true, drop.EXISTS() != null);
      case DropContext drop ->
          new AnalyzedStatement.Drop(
              queries.resolveName(drop.name()),
              drop.VIEW() != null || queries.isExternalTable(queries.resolveName(drop.name())),
              drop.EXISTS() != null);
      case CreateSchemaContext create ->
          new AnalyzedStatement.ChangeSchema(
              resolveSchema(create.name()), false, create.EXISTS() != null, false);
      case DropSchemaContext drop ->
          new AnalyzedStatement.ChangeSchema(
              resolveSchema(drop.name()), true, drop.EXISTS() != null, drop.CASCADE() != null);
      case RenameObjectContext rename ->
          new AnalyzedStatement.Rename(
              queries.resolveName(rename.source),
              queries.resolveName(TableReferences.getNewName(rename)),
              rename.VIEW() != null || queries.isExternalTable(queries.resolveName(rename.source)));
      case ShowTablesContext show ->
          new AnalyzedStatement.ShowTables(createQuery(new ShowBinder(queries).bindTables(show)));
      case ShowSchemasContext show ->
          new AnalyzedStatement.ShowTables(createQuery(new ShowBinder(queries).bindSchemas(show)));
      case ShowCurrentSchemaContext _ -> createQuery(new ShowBinder(queries).bindCurrentSchema());
      case AddPartitionsContext addition ->
          new AnalyzedStatement.Describe(
              createQuery(new ShowBinder(queries).bindAddedPartitions(addition)));
      case ShowTableContext show ->
          new AnalyzedStatement.Describe(createQuery(new ShowBinder(queries).bindTable(show)));
      case DescribeContext describe ->
          new AnalyzedStatement.Describe(
              createQuery(new ShowBinder(queries).bindDescription(describe)));
      default ->
          throw new IllegalArgumentException("Unexpected statement: " + statement.getClass());
    };
  }

  /** Valid after {@link #bindStatement}. */
  List<Nullability> getResultNullability() {
    return statement instanceof QueryStatementContext query
        ? queries.getNullability(query.query())
        : List.of();
  }

  private String resolveSchema(NameContext schema) {
    return TableReferences.qualifyName(
        TableReferences.getSchemaEntryName(schema), queries.getDialectOptions());
  }

  private String resolveTemporaryName(String name, ParserRuleContext syntax) {
    return tables
        .findTemporaryName(StatementNames.qualifyTemporaryName(name))
        .orElseThrow(() ->
            createInvalid(syntax, "A temporary table or view belongs to a run; use 'waybill run'"));
  }

  private static CreateMode selectMode(ParserRuleContext syntax) {
    boolean replaces = syntax.getToken(SqlParser.REPLACE, 0) != null;
    boolean isConditional = syntax.getToken(SqlParser.EXISTS, 0) != null;
    if (replaces && isConditional) {
      throw createInvalid(syntax, "OR REPLACE and IF NOT EXISTS exclude each other");
    }
    return replaces
        ? CreateMode.REPLACE
        : isConditional ? CreateMode.SKIP_IF_EXISTS : CreateMode.FAIL_IF_EXISTS;
  }

  private static void refuseParameters(ParserRuleContext syntax, String kind) {
    List<ParameterContext> parameters = Syntax.findNodes(syntax, ParameterContext.class);
    if (!parameters.isEmpty()) {
      throw createUnsupported(parameters.getFirst(), "A parameter in a " + kind);
    }
  }

  /** Returns the temporary tables, views and functions that a temporary definition reads. */
  private Set<String> findTemporaryNames(ParserRuleContext syntax) {
    return Sets.union(
            TableReferences.findReadNames(syntax), TableReferences.findFunctionNames(syntax))
        .stream()
        .filter(readName -> tables.findTemporaryName(readName).isPresent())
        .collect(Collectors.toSet());
  }

  private AnalyzedStatement bindCreateFunction(CreateFunctionContext syntax) {
    String name =
        syntax.TEMPORARY() == null
            ? queries.resolveFunctionName(syntax.name())
            : resolveTemporaryName(
                Syntax.getObjectName(syntax.name()) + TableReferences.FUNCTION_SUFFIX, syntax);
    refuseParameters(syntax, "function");
    var definition =
        new ViewDefinition(
            Syntax.getSourceText(syntax),
            queries.getDialectOptions(),
            syntax.TEMPORARY() == null ? null : findTemporaryNames(syntax),
            Map.of());
    queries.checkFunction(name, definition, syntax);
    return new AnalyzedStatement.CreateView(
        name, selectMode(syntax), definition.encodeText(), List.of());
  }

  private AnalyzedStatement bindCreate(CreateContext syntax) {
    String name =
        syntax.TEMPORARY() == null
            ? queries.resolveName(syntax.name())
            : resolveTemporaryName(TableReferences.getCreatedName(syntax), syntax);
    CreateMode mode = selectMode(syntax);
    if (syntax.VIEW() != null) {
      refuseParameters(syntax, "view");
    }

    boolean isExternal = TableReferences.definesExternalTable(syntax);
    if (syntax.EXTERNAL() != null && !isExternal) {
      throw createInvalid(syntax, "An EXTERNAL table requires a LOCATION");
    }
    if (syntax.TABLE() != null && !isExternal) {
      BoundWrite write = new WriteBinder(queries).bindCreation(syntax, name);
      return new AnalyzedStatement.CreateTable(name, mode, createWrite(write));
    }
    if (!isExternal
        && (syntax.query() == null
            || !syntax.tableOption().stream()
                .allMatch(option ->
                    option instanceof CommentOptionContext
                        || option instanceof PropertiesOptionContext))) {
      throw createInvalid(syntax, "A view has a query, and no column types or table options");
    }
    RootQueryBinder.BoundView view =
        isExternal ? queries.bindExternalTable(syntax) : queries.bindView(syntax, name);
    Set<String> temporaryNames = syntax.TEMPORARY() == null ? null : findTemporaryNames(syntax);
    return new AnalyzedStatement.CreateView(
        name,
        mode,
        new ViewDefinition(
                view.queryText(), queries.getDialectOptions(), temporaryNames, view.sourceColumns())
            .encodeText(),
        view.fields());
  }

  private AnalyzedStatement.Write bindModification(ModificationContext syntax) {
    return createWrite(new WriteBinder(queries).bindModification(syntax));
  }

  private static AnalyzedStatement.Write createWrite(BoundWrite write) {
    BoundWrite.Input input = write.input();
    return new AnalyzedStatement.Write(
        write.tableName(),
        write.change(),
        input == null
            ? null
            : new AnalyzedStatement.Write.Input(createQuery(input.query()), input.rows()));
  }

  private static Query createQuery(RootQueryBinder.BoundQuery query) {
    return new Query(query.root(), query.fields(), query.tables(), query.writtenNames());
  }
}
