package dev.waybill.testing.differential;

import java.util.List;

/**
 * What an expression may refer to.
 *
 * @param terms the leaves of an expression
 * @param correlatedTerms the leaves that its subqueries may also use
 * @param evaluationCount an upper bound of the rows for which the expression is evaluated
 * @param queryDepth the levels of subqueries that may follow
 */
record TermScope(
    List<Term> terms, List<Term> correlatedTerms, long evaluationCount, int queryDepth) {
  static TermScope withoutSubqueries(List<Term> terms) {
    return new TermScope(terms, List.of(), 1, 0);
  }

  /** Returns the enclosing scope of a subquery. */
  TermScope enterSubquery(boolean isCorrelated) {
    return new TermScope(
        List.of(), isCorrelated ? correlatedTerms : List.of(), evaluationCount, queryDepth - 1);
  }
}
