package dev.waybill.testing.differential;

import static dev.waybill.testing.differential.Term.joinElements;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Generates one well-typed query that has exactly one correct result, as a multiset of rows. */
final class QueryGenerator {
  private static final int MAX_QUERY_DEPTH = 2;
  private static final int MAX_TERM_DEPTH = 2;

  private final FromGenerator fromGenerator = new FromGenerator(this);

  private int setOperationDepth;

  private final boolean usesLargestTables;

  QueryGenerator(boolean usesLargestTables) {
    this.usesLargestTables = usesLargestTables;
  }

  boolean usesLargestTables() {
    return usesLargestTables;
  }

  static String generateStatement(Choices choices, boolean usesLargestTables) {
    var generator = new QueryGenerator(usesLargestTables);
    var scope = new TermScope(List.of(), List.of(), 1, MAX_QUERY_DEPTH);
    Choices with = choices.createChild();
    List<String> commonTables =
        with.isPicked(15)
            ? with.createList(
                1,
                2,
                child ->
                    generator.fromGenerator.defineCommonTable(
                        generator.createQuery(child, scope.enterSubquery(false), List.of())))
            : List.of();
    String query = generator.createQuery(choices.createChild(), scope, List.of()).sql();
    return commonTables.isEmpty() ? query : "WITH " + joinElements(commonTables) + " " + query;
  }

  /** Returns whether a generated {@code statement} defines the order of its rows. */
  static boolean isOrdered(String statement) {
    return statement.lastIndexOf("ORDER BY") > statement.lastIndexOf(')');
  }

  /** Returns a query with columns of {@code types}, or with any columns if that list is empty. */
  GeneratedRelation createQuery(Choices choices, TermScope outer, List<TermType> types) {
    boolean isOutermost = outer.queryDepth() == MAX_QUERY_DEPTH;
    boolean hasLimit = choices.isPicked(15);
    boolean isOrdered = (choices.isPicked(20) && isOutermost) || hasLimit;
    GeneratedRelation body =
        choices.isPicked(12) && outer.queryDepth() > 0
            ? createSetOperation(choices.createChild(), outer, types)
            : createSelect(choices.createChild(), outer, types, isOutermost && !isOrdered);
    if (!isOrdered) {
      return body;
    }
    List<String> keys = new ArrayList<>();
    Choices order = choices.createChild();
    for (int ordinal = 1; ordinal <= body.columns().size(); ordinal++) {
      keys.add(order.pickIndex(ordinal), ordinal + AggregateGenerator.pickSortOrder(order));
    }
    long limit =
        hasLimit ? choices.pickElement(List.of(5, 1, 3, 20, 100, 2500, 0)) : Long.MAX_VALUE;
    String suffix = hasLimit ? " LIMIT " + limit + choices.pickText("", "", " OFFSET 2") : "";
    return new GeneratedRelation(
        body.sql() + " ORDER BY " + joinElements(keys) + suffix,
        body.columns(),
        Math.min(limit, body.maxRowCount()),
        false);
  }

  Term createScalarSubquery(Choices choices, TermScope outer, TermType type) {
    if (choices.isPicked(30)) {
      GeneratedRelation query = createSelect(choices.createChild(), outer, List.of(type), false);
      if (choices.isPicked(40)) {
        // The planner cannot infer that this form has at most one row.
        return query
            .columns()
            .getFirst()
            .withSql(
                "(SELECT DISTINCT max(c0) OVER () FROM (%s) candidates)".formatted(query.sql()));
      }
      return query
          .columns()
          .getFirst()
          .withSql(
              "(%s ORDER BY 1%s LIMIT 1)"
                  .formatted(query.sql(), AggregateGenerator.pickSortOrder(choices)));
    }
    GeneratedRelation input = createFilteredInput(choices.createChild(), outer);
    Term aggregate = new AggregateGenerator(this, input).createAggregate(choices.createChild());
    if (aggregate.type() != type) {
      Term argument =
          new TermGenerator(this, TermScope.withoutSubqueries(input.columns()))
              .createTerm(choices, type, 1);
      aggregate = Term.combineTerms(choices.pickText("max(%s)", "min(%s)"), argument);
    }
    return aggregate.withSql("(SELECT %s FROM %s)".formatted(aggregate, input.sql()));
  }

  private GeneratedRelation createSetOperation(
      Choices choices, TermScope outer, List<TermType> types) {
    setOperationDepth++;
    GeneratedRelation left = createQuery(choices.createChild(), outer.enterSubquery(true), types);
    GeneratedRelation right =
        createQuery(
            choices.createChild(),
            outer.enterSubquery(true),
            left.columns().stream().map(Term::type).toList());
    setOperationDepth--;
    String operator =
        choices.pickText(
            "UNION ALL",
            "UNION ALL",
            "UNION",
            "INTERSECT",
            "INTERSECT ALL",
            "EXCEPT",
            "EXCEPT ALL");
    List<Term> columns =
        IntStream.range(0, left.columns().size())
            .mapToObj(index ->
                Term.combineTerms("%s", left.columns().get(index), right.columns().get(index)))
            .toList();
    return new GeneratedRelation(
        "(%s) %s (%s)".formatted(left.sql(), operator, right.sql()),
        columns,
        left.maxRowCount() + right.maxRowCount(),
        false);
  }

  /** Returns the FROM and WHERE clauses. */
  private GeneratedRelation createFilteredInput(Choices choices, TermScope outer) {
    GeneratedRelation from = fromGenerator.createFrom(choices.createChild(), outer);
    List<String> conditions = new ArrayList<>();
    Choices link = choices.createChild();
    if (!outer.correlatedTerms().isEmpty() && link.isPicked(85)) {
      conditions.add(fromGenerator.createLink(link, outer.correlatedTerms(), from.columns()));
    }
    Choices implicitJoin = choices.createChild();
    if (implicitJoin.isPicked(15) && from.sql().contains(" JOIN ")) {
      conditions.add(fromGenerator.createLink(implicitJoin, from.columns(), from.columns()));
    }
    Choices filter = choices.createChild();
    if (filter.isPicked(40)) {
      conditions.add(
          new TermGenerator(this, createRowScope(filter, outer, from))
              .createTerm(filter, TermType.BOOLEAN, 1 + filter.pickIndex(MAX_TERM_DEPTH + 1))
              .sql());
    }
    String where =
        conditions.isEmpty()
            ? ""
            : " WHERE " + String.join(choices.isPicked(10) ? " OR " : " AND ", conditions);
    return new GeneratedRelation(
        from.sql() + where, from.columns(), from.maxRowCount(), from.hasUniqueFirstColumn());
  }

  private static TermScope createRowScope(
      Choices choices, TermScope outer, GeneratedRelation input) {
    List<Term> terms = new ArrayList<>(input.columns());
    if (choices.isPicked(25)) {
      terms.addAll(outer.correlatedTerms());
    }
    return new TermScope(
        terms,
        terms,
        outer.evaluationCount() * Math.max(1, input.maxRowCount()),
        outer.queryDepth());
  }

  private GeneratedRelation createSelect(
      Choices choices, TermScope outer, List<TermType> types, boolean allowsInexact) {
    GeneratedRelation input = createFilteredInput(choices.createChild(), outer);
    TermScope scope = createRowScope(choices, outer, input);
    Choices clauses = choices.createChild();
    return switch (clauses.pickIndex(10)) {
      case 4, 5, 6, 7 -> createAggregation(clauses, input, outer, types, allowsInexact);
      case 8, 9 -> createWindowSelect(clauses, input, scope, types, allowsInexact);
      default -> {
        boolean isDistinct = isDistinct(clauses);
        List<Term> outputs = createOutputs(clauses, scope, types, List.of());
        var scalars = new RegisteredScalars(this, input.columns());
        outputs.addAll(
            clauses.createList(
                0,
                allowsInexact && !isDistinct ? 4 : 0,
                child ->
                    new Term(
                        scalars.createCall(child, child.pickElement(RegisteredScalars.FUNCTIONS)),
                        TermType.DOUBLE,
                        0)));
        yield formatSelect(isDistinct, outputs, input.sql(), input.maxRowCount());
      }
    };
  }

  private GeneratedRelation createAggregation(
      Choices choices,
      GeneratedRelation input,
      TermScope outer,
      List<TermType> types,
      boolean allowsInexact) {
    // See MinimizedMismatchTest for the correlated forms that DuckDB answers wrongly.
    boolean isCorrelated = !outer.correlatedTerms().isEmpty();
    var generator = new AggregateGenerator(this, input);
    int minKeyCount = isCorrelated && setOperationDepth > 0 ? 1 : 0;
    List<Term> keys =
        choices.createList(minKeyCount, 3, child -> createGroupKey(child, input)).stream()
            .distinct()
            .toList();
    List<Term> terms = new ArrayList<>(keys);
    List<Term> aggregates = choices.createList(1, 3, generator::createAggregate);
    terms.addAll(aggregates);
    String groupBy = keys.isEmpty() ? "()" : joinElements(keys);
    if (choices.isPicked(20) && !keys.isEmpty()) {
      terms.add(new Term("GROUPING(" + groupBy + ")", TermType.INTEGER, 7));
      String template =
          isCorrelated || (outer.evaluationCount() > 1 && input.sql().contains("cte"))
              ? "GROUPING SETS ((%s), (%s))"
              : choices.pickText(
                  "ROLLUP (%s)", "CUBE (%s)", "GROUPING SETS ((%s), (%s), (), (%2$s))");
      groupBy = template.formatted(groupBy, keys.getLast());
    }
    var scope =
        new TermScope(
            terms,
            keys.stream().filter(input.columns()::contains).toList(),
            outer.evaluationCount() * (input.maxRowCount() + 1),
            outer.queryDepth());
    List<Term> outputs = createOutputs(choices.createChild(), scope, types, terms);
    boolean isInexact = choices.isPicked(70) && allowsInexact;
    if (isInexact) {
      outputs.addAll(choices.createChild().createList(1, 2, generator::createInexactAggregate));
    }
    boolean isImplicit = keys.isEmpty() && outputs.stream().anyMatch(aggregates::contains);
    String having =
        choices.isPicked(20)
            ? " HAVING "
                + (isCorrelated && keys.isEmpty() ? "count(*) >= 0 AND " : "")
                + new TermGenerator(this, scope)
                    .createTerm(choices, TermType.BOOLEAN, MAX_TERM_DEPTH)
            : "";
    long maxRowCount =
        keys.isEmpty()
            ? 1
            : (input.maxRowCount() + 1) * (groupBy.equals(joinElements(keys)) ? 1 : 4);
    return formatSelect(
        isDistinct(choices) && !isInexact && !(isCorrelated && keys.isEmpty()),
        outputs,
        input.sql() + (isImplicit ? "" : " GROUP BY " + groupBy) + having,
        maxRowCount);
  }

  private Term createGroupKey(Choices choices, GeneratedRelation input) {
    Term column = choices.pickElement(input.columns());
    Term term =
        new TermGenerator(this, TermScope.withoutSubqueries(input.columns()))
            .createAnyTerm(choices, 1);
    // DuckDB does not recognize a key that is an operand list of AND or OR.
    return choices.isPicked(40)
            && !term.sql().matches(".* (AND|OR) .*")
            && input.columns().stream().anyMatch(candidate -> term.sql().contains(candidate.sql()))
        ? term
        : column;
  }

  private GeneratedRelation createWindowSelect(
      Choices choices,
      GeneratedRelation input,
      TermScope rowScope,
      List<TermType> types,
      boolean allowsInexact) {
    List<Term> terms = choices.createList(1, 3, child -> child.pickElement(input.columns()));
    terms.addAll(new AggregateGenerator(this, input).createWindowCalls(choices.createChild()));
    var scope =
        new TermScope(
            terms, rowScope.correlatedTerms(), rowScope.evaluationCount(), rowScope.queryDepth());
    Term call = terms.getLast();
    String qualify =
        choices.isPicked(40) && call.type() == TermType.INTEGER
            ? " QUALIFY " + call + choices.pickText(" = 1", " <= 2", " < 4", " > 1")
            : "";
    boolean isDistinct = isDistinct(choices);
    List<Term> outputs = createOutputs(choices.createChild(), scope, types, terms);
    if (choices.isPicked(60) && allowsInexact && !isDistinct) {
      outputs.add(
          new AggregateGenerator(this, input).createInexactWindowCall(choices.createChild()));
    }
    return formatSelect(isDistinct, outputs, input.sql() + qualify, input.maxRowCount());
  }

  /** Without required {@code types}, the outputs include most of {@code preferredTerms}. */
  private List<Term> createOutputs(
      Choices choices, TermScope scope, List<TermType> types, List<Term> preferredTerms) {
    var generator = new TermGenerator(this, scope);
    if (!types.isEmpty()) {
      return new ArrayList<>(
          types.stream().map(type -> generator.createTerm(choices, type, 1)).toList());
    }
    Choices extraOutputs = choices.createChild();
    List<Term> outputs =
        new ArrayList<>(preferredTerms.stream().filter(_ -> choices.isPicked(85)).toList());
    outputs.addAll(
        extraOutputs.createList(
            outputs.isEmpty() ? 1 : 0,
            preferredTerms.isEmpty() ? 6 : 1,
            child -> generator.createAnyTerm(child, MAX_TERM_DEPTH)));
    return outputs;
  }

  private static boolean isDistinct(Choices choices) {
    return choices.isPicked(12);
  }

  private static GeneratedRelation formatSelect(
      boolean isDistinct, List<Term> outputs, String clauses, long maxRowCount) {
    List<Term> columns = new ArrayList<>();
    List<String> items = new ArrayList<>();
    for (Term output : outputs) {
      columns.add(output.withSql("c" + columns.size()));
      items.add(output + " AS " + columns.getLast());
    }
    return new GeneratedRelation(
        "SELECT %s%s FROM %s"
            .formatted(isDistinct ? "DISTINCT " : "", joinElements(items), clauses),
        columns,
        maxRowCount,
        false);
  }
}
