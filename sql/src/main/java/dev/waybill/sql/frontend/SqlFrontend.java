package dev.waybill.sql.frontend;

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
    throw SqlException.createUnsupported(StatementParser.parseStatement(sql), "Binding");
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
