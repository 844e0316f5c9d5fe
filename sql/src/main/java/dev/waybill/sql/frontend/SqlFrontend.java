package dev.waybill.sql.frontend;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.sql.frontend.binder.StatementBinder;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.CreateContext;
import dev.waybill.sql.frontend.parser.SqlParser.DropContext;
import dev.waybill.sql.frontend.parser.SqlParser.StatementContext;
import dev.waybill.sql.frontend.parser.StatementParser;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.TableReferences;

/**
 * Translates SQL text to logical plans. Thread-safe. Invalid or unsupported SQL throws a {@code
 * WaybillException} whose message starts with {@code line L, column C: }.
 */
public final class SqlFrontend {
  private SqlFrontend() {}

  /** Parses, binds and decorrelates the one statement in {@code sql}. */
  public static AnalyzedStatement analyzeStatement(String sql, AnalysisContext context) {
    StatementContext statement = StatementParser.parseStatement(sql);
    try {
      return SqlException.attachPosition(
          statement, new StatementBinder(statement, context)::bindStatement);
    } catch (StackOverflowError _) {
      // Each limit fits the stack, but nested views can multiply the limits.
      throw new SqlException(
          ErrorCode.LIMIT_EXCEEDED,
          statement.getStart(),
          "The expanded statement is nested too deeply");
    }
  }

  /** Returns the names that the statement creates, drops and reads, without a catalog. */
  public static StatementNames findNames(String sql) {
    StatementContext statement = StatementParser.parseStatement(sql);
    return new StatementNames(
        statement instanceof CreateContext create ? Syntax.getObjectName(create.name()) : null,
        statement instanceof DropContext drop ? Syntax.getObjectName(drop.name()) : null,
        TableReferences.findReadNames(statement));
  }
}
