package dev.waybill.connect.relation;

import com.google.common.collect.Sets;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A translated expression.
 *
 * @param precedence that of the outermost operator of {@code sql}
 * @param label its text within the name of a column
 * @param name the name of its column, if it is a whole item of a projection
 * @param columns the columns that it reads
 * @param attribute present if it is only a reference to that attribute
 */
record Term(
    String sql,
    Precedence precedence,
    String label,
    String name,
    Set<Column> columns,
    Set<Trait> traits,
    @Nullable Attribute attribute) {
  /** Parentheses are only written where needed, because their depth is limited. */
  enum Precedence {
    /** Always needs parentheses as an operand. */
    ANY,
    OR,
    AND,
    PREDICATE,
    ADDITIVE,
    MULTIPLICATIVE,
    PRIMARY
  }

  enum Trait {
    /** It contains an aggregate that is not a window function. Enclosing terms inherit this. */
    AGGREGATE,
    /**
     * It contains {@code window(...)}, which can repeat and remove rows. Enclosing terms inherit
     * this.
     */
    TIME_WINDOW,
    GENERATOR,
    /** It is a column or an alias, so a cast or a struct takes over its name. */
    NAMED
  }

  static Term ofAttribute(Attribute attribute) {
    return new Term(
        attribute.column().sql(),
        Precedence.PRIMARY,
        attribute.name(),
        attribute.name(),
        Set.of(attribute.column()),
        Set.of(Trait.NAMED),
        attribute);
  }

  /** Returns a term whose {@code sql} is a call, a cast or the like over {@code operands}. */
  static Term compose(String sql, String label, List<Term> operands) {
    return compose(sql, Precedence.PRIMARY, label, operands);
  }

  static Term compose(String sql, Precedence precedence, String label, List<Term> operands) {
    return new Term(
        sql,
        precedence,
        label,
        label,
        collectColumns(operands),
        Stream.of(Trait.AGGREGATE, Trait.TIME_WINDOW)
            .filter(trait -> operands.stream().anyMatch(operand -> operand.has(trait)))
            .collect(Collectors.toUnmodifiableSet()),
        null);
  }

  static Set<Column> collectColumns(List<Term> terms) {
    return terms.stream()
        .flatMap(term -> term.columns.stream())
        .collect(Collectors.toUnmodifiableSet());
  }

  static String joinSql(List<Term> terms) {
    return String.join(", ", Lists.map(terms, Term::sql));
  }

  static String joinLabels(List<Term> terms) {
    return String.join(", ", Lists.map(terms, Term::label));
  }

  boolean has(Trait trait) {
    return traits.contains(trait);
  }

  Term withTrait(Trait trait, boolean isPresent) {
    Set<Trait> newTraits =
        (isPresent ? Sets.union(traits, Set.of(trait)) : Sets.difference(traits, Set.of(trait)))
            .immutableCopy();
    return new Term(sql, precedence, label, name, columns, newTraits, attribute);
  }

  /** Returns the same value as a new attribute {@code newName}. */
  Term withName(String newName) {
    return new Term(sql, precedence, label, newName, columns, traits, null)
        .withTrait(Trait.NAMED, true);
  }

  Term withLabel(String newLabel) {
    return new Term(sql, precedence, newLabel, name, columns, traits, attribute);
  }

  /**
   * Returns the term that {@code template} computes from this one, which replaces each {@code %s}.
   */
  Term applyTemplate(String template) {
    return compose(
            template.replace("%s", formatOperand(Precedence.PRIMARY)),
            Precedence.ANY,
            label,
            List.of(this))
        .withName(name);
  }

  /** Returns the SQL for a position that requires at least {@code minimum}. */
  String formatOperand(Precedence minimum) {
    return precedence.compareTo(minimum) >= 0 ? sql : "(" + sql + ")";
  }
}
