package dev.waybill.sql.frontend.binder;

import dev.waybill.sql.frontend.parser.SqlParser.CommonTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinClauseContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinKindContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.NamedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryStatementContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryTermContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectContext;
import dev.waybill.sql.frontend.parser.SqlParser.StarItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableAliasContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableQueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.ValueContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.TableReferences;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * Handles the columns that a table has gained since the creation of a view with a column list. They
 * get a reserved name, so that no reference or column list selects them. A {@code *} omits them
 * only in the query terms that supply the view's output.
 */
final class AddedColumns {
  private static final String NAME_PREFIX = "$added$";

  private final Set<CommonTableContext> visitedDefinitions = new HashSet<>();

  private AddedColumns() {}

  /** Returns the columns {@code originalNames} of {@code source}, followed by its added columns. */
  static Relation markColumns(Relation source, List<String> originalNames) {
    List<NamedColumn> columns = new ArrayList<>(source.selectColumns(originalNames).columns());
    Set<NamedColumn> originalColumns = Set.copyOf(columns);
    for (NamedColumn column : source.columns()) {
      if (!originalColumns.contains(column)) {
        columns.add(column.withSpelling(NAME_PREFIX + column.name()));
      }
    }
    return new Relation(source.plan(), List.copyOf(columns), source.ordering());
  }

  /** Retains the indexes of the original {@code items}, which positions and set operations use. */
  static void moveToEnd(List<NamedColumn> items) {
    items.sort(Comparator.comparing(AddedColumns::isAdded));
  }

  static boolean isAdded(NamedColumn column) {
    return column.name().startsWith(NAME_PREFIX);
  }

  /** Returns the name that a message or a value, such as a struct, shows for {@code column}. */
  static String getDeclaredName(NamedColumn column) {
    return getDeclaredName(column.name());
  }

  static String getDeclaredName(String name) {
    return name.startsWith(NAME_PREFIX) ? name.substring(NAME_PREFIX.length()) : name;
  }

  /** Returns those of {@code columns} that {@code term} outputs. */
  static List<NamedColumn> selectOutputs(QueryTermContext term, List<NamedColumn> columns) {
    return columns.stream().anyMatch(AddedColumns::isAdded)
            && term.getParent() != null
            && new AddedColumns().reachesOutput(term, "")
        ? Lists.filter(columns, column -> !isAdded(column))
        : columns;
  }

  /** {@code qualifier} is the name of {@code node} in the enclosing FROM clause, if it is known. */
  private boolean reachesOutput(ParserRuleContext node, String qualifier) {
    TableAliasContext alias = node.getRuleContext(TableAliasContext.class, 0);
    String name = alias == null ? qualifier : Syntax.getLowerCaseIdentifier(alias.identifier());
    return switch (node.getParent()) {
      case null -> true;
      case ExpressionContext _, ValueContext _ -> false;
      case JoinClauseContext join when isFiltering(join.joinKind()) -> false;
      case JoinedTableContext table
          when table.joinClause().stream().anyMatch(join -> join.NATURAL() != null) ->
          false;
      case SelectContext select ->
          (hasStar(select, name) || appliesColumnList(select)) && reachesOutput(select, "");
      case CommonTableContext definition ->
          !visitedDefinitions.add(definition)
              || streamReferences(definition)
                  .allMatch(reference -> reachesOutput(reference, Syntax.getObjectName(reference)));
      case ParserRuleContext parent -> reachesOutput(parent, name);
    };
  }

  private static boolean isFiltering(@Nullable JoinKindContext kind) {
    return kind != null && (kind.SEMI() != null || kind.ANTI() != null);
  }

  /** The outermost SELECT of the stored text only renames the columns of the view's query. */
  private static boolean appliesColumnList(SelectContext select) {
    return select.getParent().getParent().getParent() instanceof QueryStatementContext;
  }

  private static boolean hasStar(SelectContext select, String qualifier) {
    return select.selectClause() == null
        || select.selectClause().getRuleContexts(StarItemContext.class).stream()
            .anyMatch(star ->
                star.name() == null
                    || Syntax.getNameParts(star.name()).getLast().equalsIgnoreCase(qualifier));
  }

  private static Stream<NameContext> streamReferences(CommonTableContext definition) {
    return Syntax.findNodes(definition.getParent().getParent(), NameContext.class).stream()
        .filter(name ->
            name.getParent() instanceof NamedTableContext
                || name.getParent() instanceof TableQueryContext)
        .filter(name -> TableReferences.findCommonTable(name).equals(Optional.of(definition)));
  }
}
