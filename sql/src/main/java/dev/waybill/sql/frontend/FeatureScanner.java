package dev.waybill.sql.frontend;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.function.spark.library.HigherOrderCall;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.ScalarTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.StatementContext;
import dev.waybill.sql.frontend.parser.StatementParser;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.storage.table.TableCatalog;
import dev.waybill.storage.table.TableSnapshot;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Finds all unsupported functions and types of a statement, without its tables. It binds each in a
 * query of its own, so it needs no list of what the binder supports.
 */
public final class FeatureScanner {

  private static final TableCatalog NO_TABLES =
      new TableCatalog() {
        @Override
        public Optional<TableSnapshot> findTable(String name) {
          return Optional.empty();
        }

        @Override
        public List<String> listTableNames() {
          return List.of();
        }
      };

  private FeatureScanner() {}

  /** Returns the distinct refusals, without positions. A statement that does not parse has none. */
  public static Set<String> findRefusals(
      String sql, DialectOptions dialect, Predicate<String> isStoredFunction) {
    Set<String> refusals = new TreeSet<>();
    StatementContext statement;
    try {
      statement = StatementParser.parseStatement(sql, dialect);
    } catch (WaybillException _) {
      return refusals;
    }
    Syntax.findNodes(statement, FunctionCallContext.class).stream()
        .filter(call -> call.functionSchema() == null)
        .map(call -> Syntax.getLowerCaseIdentifier(call.functionName()))
        .distinct()
        .filter(isStoredFunction.negate())
        .forEach(name -> {
          String refusal = "The function %s is not supported".formatted(name);
          findError(name + "(NULL)", dialect)
              .map(SqlException::removePositions)
              .filter(message ->
                  (message.equals(refusal) && !HigherOrderCall.NAMES.contains(name))
                      || message.startsWith("Function \"" + name + "\" does not exist"))
              .ifPresent(_ -> refusals.add(refusal));
        });
    Syntax.findNodes(statement, ScalarTypeContext.class).stream()
        .map(Syntax::getSourceText)
        .distinct()
        .filter(type -> findError("CAST(NULL AS %s)".formatted(type), dialect).isPresent())
        .forEach(type ->
            refusals.add("The type %s is not supported".formatted(type.toUpperCase(Locale.ROOT))));
    return refusals;
  }

  private static Optional<String> findError(String expression, DialectOptions dialect) {
    try {
      var _ =
          SqlFrontend.analyzeStatement(
              "SELECT " + expression,
              new AnalysisContext(NO_TABLES, Map.of(), Map.of(), Instant.EPOCH, dialect));
      return Optional.empty();
    } catch (WaybillException e) {
      return Optional.of(e.getMessage());
    }
  }
}
