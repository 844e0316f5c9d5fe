package dev.waybill.testing.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Generates the FROM clauses of one statement, with bounded intermediate results. */
final class FromGenerator {
  private static final long MAX_ROW_COUNT =
      Math.max(
          Math.min(80_000, 15L * GeneratedTables.LARGE_ROW_COUNT),
          2L * GeneratedTables.LARGE_ROW_COUNT);

  private final QueryGenerator queries;
  private final List<GeneratedRelation> commonTables = new ArrayList<>();
  private final TableOperatorGenerator tableOperators;
  private int aliasCount;

  FromGenerator(QueryGenerator queries) {
    this.queries = queries;
    tableOperators = new TableOperatorGenerator(queries);
  }

  /** Makes {@code query} available to later FROM clauses, and returns its WITH item. */
  String defineCommonTable(GeneratedRelation query) {
    String name = "cte" + commonTables.size();
    commonTables.add(new GeneratedRelation(name, query.columns(), query.maxRowCount(), false));
    return name + " AS (" + query.sql() + ")";
  }

  GeneratedRelation createFrom(Choices choices, TermScope outer) {
    GeneratedRelation result = createItem(choices.createChild(), outer);
    for (int joinIndex = 0; joinIndex <= outer.queryDepth(); joinIndex++) {
      Choices join = choices.createChild();
      if (join.isPicked(25)) {
        result = createJoin(join, outer, result);
      } else if (join.isPicked(6)
          && result.maxRowCount() * TableOperatorGenerator.ROWS_PER_LIST <= getRowLimit(outer)) {
        result = tableOperators.joinList(join, result, "t" + aliasCount++);
      } else if (join.isPicked(4) && outer.correlatedTerms().isEmpty()) {
        result = tableOperators.joinAsof(join, result, "t" + aliasCount++);
      }
    }
    return result;
  }

  /**
   * Returns a comparison, usually an equality, of a term of {@code left} and one of {@code right}.
   */
  String createLink(Choices choices, List<Term> left, List<Term> right) {
    TermType type =
        choices.isPicked(50) ? choices.pickElement(right).type() : right.getFirst().type();
    TermType leftType = type == TermType.DECIMAL && choices.isPicked(30) ? TermType.INTEGER : type;
    int depth = choices.isPicked(20) ? 1 : 0;
    String operator =
        choices.isPicked(25)
            ? choices.pickText("IS NOT DISTINCT FROM", TermGenerator.pickComparison(choices))
            : "=";
    return "(%s %s %s)"
        .formatted(
            createTerm(choices, left, leftType, depth),
            operator,
            createTerm(choices, right, type, depth));
  }

  private GeneratedRelation createItem(Choices choices, TermScope outer) {
    String alias = "t" + aliasCount++;
    if (choices.isPicked(25) && outer.queryDepth() > 0) {
      GeneratedRelation query =
          queries.createQuery(
              choices.createChild(), outer.enterSubquery(choices.isPicked(30)), List.of());
      return query.createReference("(" + query.sql() + ")", alias);
    }
    if (choices.isPicked(10) && getRowLimit(outer) >= TableOperatorGenerator.MAX_ITEM_ROW_COUNT) {
      return tableOperators.createItem(choices.createChild(), alias);
    }
    if (choices.isPicked(3)) {
      return createValues(choices.createChild(), alias);
    }
    List<GeneratedRelation> candidates =
        choices.isPicked(50) ? filterBySize(commonTables, outer) : List.of();
    if (candidates.isEmpty()) {
      boolean allowsTinyTables = choices.isPicked(20);
      candidates =
          filterBySize(GeneratedTables.TABLES, outer).stream()
              .filter(table ->
                  allowsTinyTables
                      || table.maxRowCount() > 1
                      || getRowLimit(outer) < GeneratedTables.TABLES.getFirst().maxRowCount())
              .toList();
    }
    GeneratedRelation table =
        queries.usesLargestTables()
            ? candidates.getLast()
            : choices.createChild().pickElement(candidates);
    return table.createReference(table.sql(), alias);
  }

  private static GeneratedRelation createValues(Choices choices, String alias) {
    TermType type = choices.pickElement(List.of(TermType.values()));
    List<String> rows =
        choices.createList(
            1,
            5,
            row -> "(%s, %s)".formatted(TermType.INTEGER.pickLiteral(row), type.pickLiteral(row)));
    List<Term> columns =
        List.of(
            new Term(alias + ".c0", TermType.INTEGER, TermType.MAX_LITERAL_MAGNITUDE),
            new Term(alias + ".c1", type, TermType.MAX_LITERAL_MAGNITUDE));
    return new GeneratedRelation(
        "(VALUES %s) %s(c0, c1)".formatted(Term.joinElements(rows), alias),
        columns,
        rows.size(),
        false);
  }

  private GeneratedRelation createJoin(Choices choices, TermScope outer, GeneratedRelation left) {
    if (choices.isPicked(6) && outer.queryDepth() > 0) {
      return createLateralJoin(choices, outer, left);
    }
    var uncorrelated =
        new TermScope(List.of(), List.of(), outer.evaluationCount(), outer.queryDepth());
    GeneratedRelation right = createItem(choices.createChild(), uncorrelated);
    List<Term> columns = concatenateColumns(left, right);
    long pairCount = left.maxRowCount() * right.maxRowCount();
    List<String> conditions = new ArrayList<>();
    if (pairCount <= getRowLimit(outer)) {
      conditions.add(createLink(choices.createChild(), left.columns(), right.columns()));
    } else if (right.hasUniqueFirstColumn()) {
      conditions.add(
          createTerm(choices, left.columns(), TermType.INTEGER, 0)
              + " = "
              + right.columns().getFirst());
      pairCount = 0;
    } else {
      return left;
    }
    String type = choices.pickText("INNER", "INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL");
    if (choices.isPicked(15)) {
      conditions.add(createLink(choices.createChild(), left.columns(), right.columns()));
    }
    if (choices.isPicked(25)) {
      conditions.add(createTerm(choices, columns, TermType.BOOLEAN, 2).sql());
    }
    String condition =
        String.join(choices.isPicked(10) && pairCount > 0 ? " OR " : " AND ", conditions);
    String join =
        choices.isPicked(5) && pairCount > 0
            ? "CROSS JOIN " + right.sql()
            : "%s JOIN %s ON %s".formatted(type, right.sql(), condition);
    return new GeneratedRelation(
        left.sql() + " " + join,
        columns,
        pairCount + left.maxRowCount() + right.maxRowCount(),
        false);
  }

  private GeneratedRelation createLateralJoin(
      Choices choices, TermScope outer, GeneratedRelation left) {
    var scope =
        new TermScope(
            List.of(),
            left.columns(),
            outer.evaluationCount() * Math.max(1, left.maxRowCount()),
            outer.queryDepth() - 1);
    GeneratedRelation query = queries.createQuery(choices.createChild(), scope, List.of());
    GeneratedRelation right =
        query.createReference("LATERAL (" + query.sql() + ")", "t" + aliasCount++);
    String join =
        choices.pickText(" CROSS JOIN %s", " LEFT JOIN %s ON TRUE").formatted(right.sql());
    return new GeneratedRelation(
        left.sql() + join,
        concatenateColumns(left, right),
        left.maxRowCount() * Math.max(1, right.maxRowCount()),
        false);
  }

  private Term createTerm(Choices choices, List<Term> columns, TermType type, int depth) {
    return new TermGenerator(queries, TermScope.withoutSubqueries(columns))
        .createTerm(choices, type, depth);
  }

  private static List<Term> concatenateColumns(GeneratedRelation left, GeneratedRelation right) {
    return Stream.concat(left.columns().stream(), right.columns().stream()).toList();
  }

  private static List<GeneratedRelation> filterBySize(
      List<GeneratedRelation> tables, TermScope outer) {
    return tables.stream().filter(table -> table.maxRowCount() <= getRowLimit(outer)).toList();
  }

  private static long getRowLimit(TermScope outer) {
    return Math.max(1, MAX_ROW_COUNT / outer.evaluationCount());
  }
}
