package dev.waybill.sql.frontend.binder;

import dev.waybill.sql.frontend.parser.SqlParser.CommonTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.NamedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryStatementContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectContext;
import dev.waybill.sql.frontend.parser.SqlParser.StarItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableQueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.ValueContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.TableReferences;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * Finds the table references whose columns reach the output of their statement through {@code *}.
 */
final class StarSources {
  private final Set<CommonTableContext> visitedDefinitions = new HashSet<>();

  private StarSources() {}

  static boolean isStarSource(NameContext reference) {
    return new StarSources().reachesOutput(reference);
  }

  private boolean reachesOutput(ParserRuleContext node) {
    return switch (node.getParent()) {
      case null -> true;
      case ExpressionContext _, ValueContext _ -> false;
      case SelectContext select ->
          (hasStar(select) || appliesColumnList(select)) && reachesOutput(select);
      case CommonTableContext definition ->
          visitedDefinitions.add(definition)
              && streamReferences(definition).anyMatch(this::reachesOutput);
      case ParserRuleContext parent -> reachesOutput(parent);
    };
  }

  /** The outermost SELECT of the stored text only renames the columns of the view's query. */
  private static boolean appliesColumnList(SelectContext select) {
    return select.getParent().getParent().getParent() instanceof QueryStatementContext;
  }

  private static boolean hasStar(SelectContext select) {
    return select.selectClause() == null
        || !select.selectClause().getRuleContexts(StarItemContext.class).isEmpty();
  }

  private static Stream<NameContext> streamReferences(CommonTableContext definition) {
    return Syntax.findNodes(definition.getParent().getParent(), NameContext.class).stream()
        .filter(name ->
            name.getParent() instanceof NamedTableContext
                || name.getParent() instanceof TableQueryContext)
        .filter(name -> TableReferences.findCommonTable(name).equals(Optional.of(definition)));
  }
}
