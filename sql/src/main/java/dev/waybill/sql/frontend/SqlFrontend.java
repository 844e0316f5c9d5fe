package dev.waybill.sql.frontend;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.sql.frontend.binder.StatementParameters;
import dev.waybill.sql.frontend.parser.ScriptScanner;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.CreateContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateFunctionContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateSchemaContext;
import dev.waybill.sql.frontend.parser.SqlParser.DropContext;
import dev.waybill.sql.frontend.parser.SqlParser.DropFunctionContext;
import dev.waybill.sql.frontend.parser.SqlParser.DropSchemaContext;
import dev.waybill.sql.frontend.parser.SqlParser.ModifyContext;
import dev.waybill.sql.frontend.parser.SqlParser.RenameObjectContext;
import dev.waybill.sql.frontend.parser.SqlParser.StatementContext;
import dev.waybill.sql.frontend.parser.StatementParser;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.TableReferences;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Translates SQL text to logical plans. Thread-safe. Invalid or unsupported SQL throws a {@code
 * WaybillException} whose message starts with {@code line L, column C: }.
 */
public final class SqlFrontend {
  private SqlFrontend() {}

  /** Parses, binds and decorrelates the one statement in {@code sql}. */
  public static AnalyzedStatement analyzeStatement(String sql, AnalysisContext context) {
    StatementContext statement = StatementParser.parseStatement(sql, context.dialect());
    return bindStatement(
        statement,
        context,
        new StatementParameters(statement, context.parameters()),
        StatementBinder::bindStatement);
  }

  /** Analyzes {@code sql} without the values of its parameters. */
  public static StatementDescription describeStatement(String sql, AnalysisContext context) {
    StatementContext statement = StatementParser.parseStatement(sql, context.dialect());
    var parameters = new StatementParameters(statement, null);
    List<String> nullability = new ArrayList<>();
    AnalyzedStatement analyzed =
        bindStatement(
            statement,
            context,
            parameters,
            binder -> {
              AnalyzedStatement result = binder.bindStatement();
              nullability.clear();
              binder.getResultNullability().forEach(column -> nullability.add(column.formatText()));
              return result;
            });
    List<Field> resultFields =
        switch (analyzed) {
          case AnalyzedStatement.Query query -> query.fields();
          case AnalyzedStatement.ShowTables show -> show.query().fields();
          case AnalyzedStatement.Describe describe -> describe.query().fields();
          case AnalyzedStatement.Explain _, AnalyzedStatement.ExplainWrite _ ->
              List.of(new Field("plan", Type.VARCHAR));
          default -> List.of();
        };
    return new StatementDescription(
        resultFields,
        analyzed instanceof AnalyzedStatement.Query query
            ? query.writtenNames()
            : resultFields.stream().map(Field::name).toList(),
        parameters.getFields(),
        parameters.getExactNames(),
        parameters.getComparedNames(),
        nullability);
  }

  private static AnalyzedStatement bindStatement(
      StatementContext statement,
      AnalysisContext context,
      StatementParameters parameters,
      Function<StatementBinder, AnalyzedStatement> action) {
    try {
      return parameters.bindWithNumbers(
          context.dialect(),
          () ->
              SqlException.attachPosition(
                  statement,
                  () -> action.apply(new StatementBinder(statement, context, parameters))));
    } catch (StackOverflowError _) {
      // Each limit fits the stack, but nested views can multiply the limits.
      throw new SqlException(
          ErrorCode.LIMIT_EXCEEDED,
          statement.getStart(),
          "The expanded statement is nested too deeply");
    }
  }

  /**
   * Returns the name that a CREATE statement defines, even if its query is invalid. Never throws.
   */
  public static @Nullable String findCreatedName(String sql, DialectOptions dialect) {
    return ScriptScanner.findCreatedName(sql, dialect);
  }

  /**
   * Returns whether the statement is a CREATE TEMPORARY, even if its query is invalid. Never
   * throws.
   */
  public static boolean createsTemporaryName(String sql, DialectOptions dialect) {
    return ScriptScanner.createsTemporaryName(sql, dialect);
  }

  /** Returns the table that a modification names, even if the rest is invalid. Never throws. */
  public static @Nullable String findModifiedName(String sql, DialectOptions dialect) {
    return ScriptScanner.findModifiedName(sql, dialect);
  }

  /** Returns the text of the {@code --} comments before the first token. Never throws. */
  public static List<String> findLeadingComments(String sql) {
    return ScriptScanner.findLeadingComments(sql);
  }

  /** Splits {@code text} at the semicolons outside strings and comments. Never throws. */
  public static List<String> splitStatements(String text, DialectOptions dialect) {
    return ScriptScanner.splitStatements(text, dialect);
  }

  /** Returns whether the last token of {@code text} is a semicolon. Never throws. */
  public static boolean isTerminated(String text, DialectOptions dialect) {
    return ScriptScanner.isTerminated(text, dialect);
  }

  /** Returns the names that the statement creates, drops and reads, without a catalog. */
  public static StatementNames findNames(String sql, DialectOptions dialect) {
    StatementContext statement = StatementParser.parseStatement(sql, dialect);
    if (statement instanceof CreateFunctionContext create) {
      return new StatementNames(
          Syntax.getObjectName(create.name()) + TableReferences.FUNCTION_SUFFIX,
          /* createsView= */ true,
          create.TEMPORARY() != null,
          create.EXISTS() != null,
          null,
          null,
          TableReferences.findReadNames(statement),
          Set.of(),
          TableReferences.findFunctionNames(statement));
    }
    return new StatementNames(
        switch (statement) {
          case CreateContext create -> TableReferences.getCreatedName(create);
          case CreateSchemaContext create -> TableReferences.getSchemaEntryName(create.name());
          case RenameObjectContext rename -> TableReferences.getNewName(rename);
          default -> null;
        },
        statement instanceof CreateContext create
            && (create.VIEW() != null
                || (create.query() == null && TableReferences.definesExternalTable(create))),
        statement instanceof CreateContext create && create.TEMPORARY() != null,
        (statement instanceof CreateContext create && create.EXISTS() != null)
            || (statement instanceof CreateSchemaContext schema && schema.EXISTS() != null),
        switch (statement) {
          case DropContext drop -> Syntax.getObjectName(drop.name());
          case DropFunctionContext drop ->
              Syntax.getObjectName(drop.name()) + TableReferences.FUNCTION_SUFFIX;
          case DropSchemaContext drop -> TableReferences.getSchemaEntryName(drop.name());
          case RenameObjectContext rename -> Syntax.getObjectName(rename.source);
          default -> null;
        },
        statement instanceof ModifyContext modify
            ? TableReferences.getModifiedName(modify.modification())
            : null,
        TableReferences.findReadNames(statement),
        new StatementParameters(statement, null)
            .getFields().stream()
                .map(parameter -> parameter.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet()),
        TableReferences.findFunctionNames(statement));
  }

  /** Splits a script of the default dialect. */
  public static List<String> splitStatements(String text) {
    return splitStatements(text, DialectOptions.DEFAULT);
  }
}
