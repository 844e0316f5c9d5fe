package dev.waybill.testing.differential;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A generated expression whose value is the same in any correct engine, up to the sign of a zero.
 *
 * @param magnitude an upper bound of an INTEGER or DECIMAL value, with which overflow is avoided
 */
record Term(String sql, TermType type, double magnitude) {
  Term withSql(String newSql) {
    return new Term(newSql, type, magnitude);
  }

  Term limitMagnitude(int limit) {
    return magnitude <= limit ? this : new Term("(" + sql + " % 97)", type, 97);
  }

  /** Returns a term with the value of one of {@code operands}, which fill {@code template}. */
  static Term combineTerms(String template, Term... operands) {
    double magnitude = Arrays.stream(operands).mapToDouble(Term::magnitude).max().orElseThrow();
    return new Term(template.formatted((Object[]) operands), operands[0].type(), magnitude);
  }

  static String joinElements(List<?> elements) {
    return elements.stream().map(Object::toString).collect(Collectors.joining(", "));
  }

  @Override
  public String toString() {
    return sql;
  }
}
