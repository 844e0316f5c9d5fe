package dev.waybill.connect.relation;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import dev.waybill.common.error.WaybillException;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names in the expressions of one operator by the rules of DataFrames. They differ
 * from those of SQL: a name can occur twice, a qualifier survives later operators, and a reference
 * can name the DataFrame from which it was taken.
 *
 * @param inputs one frame, or the two of a join
 * @param seesDropped whether the operator is a filter or sort
 * @param isInLaterAggregate whether the expression is the argument of an aggregate that a filter or
 *     sort adds to its input
 * @param aliases the earlier items of the select list
 * @param variables the parameters of the enclosing lambdas, by lower-case name
 * @param outer the scope of the enclosing operator, in a subquery
 */
record Scope(
    List<Frame> inputs,
    boolean seesDropped,
    boolean isInLaterAggregate,
    IndirectReads indirectReads,
    List<Attribute> aliases,
    Map<String, Term> variables,
    @Nullable Scope outer) {
  private static final int MAX_QUALIFIER_LENGTH = 3;

  /** An attribute, and the path of a field in it. */
  private record Match(Attribute attribute, List<String> fieldNames, int depth) {
    Term createTerm() {
      return selectFields(Term.ofAttribute(attribute), fieldNames);
    }
  }

  Scope withAggregatedInput(Frame input) {
    return new Scope(List.of(input), false, true, indirectReads, List.of(), variables, outer);
  }

  Scope withDropped() {
    return new Scope(inputs, true, isInLaterAggregate, indirectReads, aliases, variables, outer);
  }

  Scope withAliases(List<Attribute> newAliases) {
    return new Scope(
        inputs, seesDropped, isInLaterAggregate, indirectReads, newAliases, variables, outer);
  }

  Scope withVariables(Map<String, Term> addedVariables) {
    Map<String, Term> allVariables = new HashMap<>(variables);
    allVariables.putAll(addedVariables);
    return new Scope(
        inputs, seesDropped, isInLaterAggregate, indirectReads, aliases, allVariables, outer);
  }

  List<Attribute> getAttributes() {
    return inputs.stream().flatMap(input -> input.attributes().stream()).toList();
  }

  /** For a filter or sort, returns the attributes of its input and those dropped before it. */
  List<Attribute> listVisibleAttributes() {
    return streamVisibleFrames().flatMap(frame -> frame.attributes().stream()).toList();
  }

  List<Attribute> getHidden() {
    return inputs.stream().flatMap(input -> input.hidden().stream()).toList();
  }

  /**
   * Returns the aggregation whose result this filter or sort reads, so that it can add aggregates.
   */
  Optional<Frame> findAggregation() {
    return seesDropped
        ? streamVisibleFrames().filter(frame -> frame.role() == Frame.Role.AGGREGATION).findFirst()
        : Optional.empty();
  }

  Optional<Term> findName(List<String> nameParts) {
    Term variable = variables.get(Syntax.foldCase(nameParts.getFirst()));
    if (variable != null) {
      return Optional.of(selectFields(variable, nameParts.subList(1, nameParts.size())));
    }
    // Spark resolves the aliases of a select list before it binds a lambda to its input.
    return matchName(variables.isEmpty() ? List.of() : aliases, nameParts)
        .or(() -> variables.isEmpty() ? Optional.empty() : matchGroupingKey(nameParts))
        .or(() -> matchName(getAttributes(), nameParts))
        .or(() -> matchName(getHidden(), nameParts).map(this::recordIfHidden))
        .or(() ->
            streamVisibleFrames()
                .skip(1)
                .flatMap(frame -> matchUniqueName(frame, nameParts).stream())
                .findFirst()
                .map(this::recordDropped))
        .or(() -> matchName(aliases, nameParts))
        .map(Match::createTerm)
        .or(() ->
            outer == null ? Optional.empty() : outer.findName(nameParts).map(Scope::detachTerm));
  }

  /**
   * Resolves a column that was taken from the DataFrame {@code planId}. Only a filter or sort of an
   * aggregation falls back to its name.
   */
  Optional<Term> findInPlan(List<String> nameParts, long planId) {
    Function<Frame, Optional<Match>> matcher =
        frame ->
            matchName(concatenate(frame.attributes(), frame.restored()), nameParts)
                .or(() -> matchName(frame.hidden(), nameParts));
    if (inputs.stream().noneMatch(input -> findPlan(input, planId).isPresent())) {
      if (outer == null) {
        throw Refusals.createInvalid(
            "CANNOT_RESOLVE_DATAFRAME_COLUMN",
            "The column %s belongs to a DataFrame that is not an input of this one"
                .formatted(String.join(".", nameParts)));
      }
      return outer.findInPlan(nameParts, planId).map(Scope::detachTerm);
    }
    return searchFrames(inputs, planId, matcher, 0)
        .map(this::recordIfHidden)
        .or(() ->
            streamVisibleFrames()
                .skip(1)
                .flatMap(frame -> searchFrames(List.of(frame), planId, matcher, 0).stream())
                .findFirst()
                .map(this::recordDropped))
        .or(() -> matchGroupingKey(nameParts))
        .or(() ->
            isInLaterAggregate || isAggregatedName(nameParts)
                ? matchName(getAttributes(), nameParts)
                : Optional.empty())
        .map(Match::createTerm);
  }

  /**
   * Returns the attributes of {@code df["*"]}, from the one occurrence whose columns all remain.
   */
  List<Attribute> expandPlan(long planId) {
    return searchStar(inputs, planId)
        .orElseThrow(() ->
            Refusals.createInvalid(
                "CANNOT_RESOLVE_DATAFRAME_COLUMN",
                "The star belongs to a DataFrame that is not an input of this one, or some of whose columns were dropped"));
  }

  WaybillException createUnresolvedError(List<String> nameParts) {
    if (nameParts.stream().anyMatch("_metadata"::equalsIgnoreCase)) {
      return Refusals.createUnsupported(
          "_metadata, other than col(\"_metadata.file_path\") and col(\"_metadata.file_name\"),");
    }
    return Refusals.createInvalid(
        "UNRESOLVED_COLUMN.WITH_SUGGESTION",
        "The column %s does not exist; the columns are [%s]"
            .formatted(
                String.join(".", Lists.map(nameParts, SqlText::quoteName)),
                getAttributes().stream()
                    .map(attribute -> SqlText.quoteName(attribute.name()))
                    .collect(Collectors.joining(", "))));
  }

  /** Returns the attribute of {@code attributes} with the unqualified {@code name}. */
  static Optional<Attribute> findAttribute(List<Attribute> attributes, String name) {
    return selectOnly(
        Lists.filter(attributes, attribute -> attribute.hasName(name)), List.of(name));
  }

  static Term selectField(Term struct, String fieldName) {
    return Term.compose(
        struct.formatOperand(Term.Precedence.PRIMARY) + "." + SqlText.quoteName(fieldName),
        struct.label() + "." + fieldName,
        List.of(struct));
  }

  /** In a filter or sort of an aggregation, a lambda sees the grouping keys first. */
  private Optional<Match> matchGroupingKey(List<String> nameParts) {
    return streamVisibleFrames()
        .findFirst()
        .filter(input -> input.role() == Frame.Role.AGGREGATION)
        .flatMap(aggregation ->
            matchUniqueName(aggregation.inputs().getFirst(), nameParts)
                .flatMap(match -> followMatch(match, aggregation)));
  }

  private boolean isAggregatedName(List<String> nameParts) {
    return seesDropped
        && inputs.getFirst().role() == Frame.Role.AGGREGATION
        && !inputs.getFirst().block().hasGroupingSets()
        && matchUniqueName(inputs.getFirst().inputs().getFirst(), nameParts).isPresent();
  }

  /** Below the input of an operator, Spark skips a frame in which the name is ambiguous. */
  private static Optional<Match> matchUniqueName(Frame frame, List<String> nameParts) {
    try {
      return matchName(frame.attributes(), nameParts);
    } catch (WaybillException _) {
      return Optional.empty();
    }
  }

  private Match recordIfHidden(Match match) {
    if (getHidden().stream().anyMatch(hidden -> hidden.id() == match.attribute().id())) {
      indirectReads.hidden.add(match.attribute());
    }
    return match;
  }

  private Match recordDropped(Match match) {
    indirectReads.dropped.add(match.attribute());
    return match;
  }

  private static Term selectFields(Term struct, List<String> fieldNames) {
    Term value = struct;
    for (String fieldName : fieldNames) {
      value = selectField(value, fieldName).withName(fieldName);
    }
    return value;
  }

  /** A column of an enclosing query is a value in the subquery, which no block passes on. */
  private static Term detachTerm(Term term) {
    return term.withName(term.name());
  }

  /**
   * Returns the input and, for a filter or sort, the frames below it whose columns it can still
   * read.
   */
  private Stream<Frame> streamVisibleFrames() {
    return seesDropped
        ? Stream.iterate(
                Optional.of(inputs.getFirst()), Optional::isPresent, Scope::findTransparentInput)
            .map(Optional::orElseThrow)
        : Stream.empty();
  }

  private static Optional<Frame> findTransparentInput(Optional<Frame> frame) {
    return frame
        .filter(found -> found.role() == Frame.Role.TRANSPARENT)
        .map(found -> found.inputs().getFirst());
  }

  private static Optional<Frame> findPlan(Frame frame, long planId) {
    if (frame.planId() == planId) {
      return Optional.of(frame);
    }
    for (Frame input : frame.inputs()) {
      Optional<Frame> plan = findPlan(input, planId);
      if (plan.isPresent()) {
        return plan;
      }
    }
    return Optional.empty();
  }

  /**
   * Applies {@code matcher} to each occurrence of the DataFrame, and follows the attribute up to
   * {@code frames}. Among several, only a direct input of the operator takes precedence.
   */
  private static Optional<Match> searchFrames(
      List<Frame> frames, long planId, Function<Frame, Optional<Match>> matcher, int depth) {
    List<Match> matches = new ArrayList<>();
    for (Frame frame : frames) {
      Optional<Match> found =
          frame.planId() == planId
              ? matcher
                  .apply(frame)
                  .map(match -> new Match(match.attribute(), match.fieldNames(), depth))
              : searchFrames(frame.inputs(), planId, matcher, depth + 1);
      found.flatMap(match -> followMatch(match, frame)).ifPresent(matches::add);
    }
    matches.sort(Comparator.comparingInt(Match::depth));
    if (matches.size() > 1 && (matches.getFirst().depth() > 0 || matches.get(1).depth() == 0)) {
      throw Refusals.createInvalid(
          "AMBIGUOUS_COLUMN_REFERENCE",
          "The DataFrame of the column %s is on both sides of a join; use alias() and a qualified name"
              .formatted(matches.getFirst().attribute().formatName()));
    }
    return matches.stream().findFirst();
  }

  private static Optional<List<Attribute>> searchStar(List<Frame> frames, long planId) {
    List<List<Attribute>> stars =
        frames.stream()
            .flatMap(frame ->
                (frame.planId() == planId
                        ? Optional.of(frame.attributes())
                        : searchStar(frame.inputs(), planId)
                            .flatMap(star -> followStar(star, frame)))
                    .stream())
            .toList();
    if (stars.size() > 1) {
      throw Refusals.createInvalid(
          "AMBIGUOUS_COLUMN_REFERENCE",
          "The DataFrame of the star is on both sides of a join; use alias() and a qualified star");
    }
    return stars.stream().findFirst();
  }

  private static Optional<List<Attribute>> followStar(List<Attribute> star, Frame frame) {
    return Optional.of(
            star.stream()
                .flatMap(
                    attribute -> followMatch(new Match(attribute, List.of(), 0), frame).stream())
                .map(Match::attribute)
                .toList())
        .filter(followed -> followed.size() == star.size());
  }

  private static Optional<Match> followMatch(Match match, Frame frame) {
    return Stream.concat(frame.attributes().stream(), frame.hidden().stream())
        .filter(attribute -> attribute.id() == match.attribute().id())
        .findFirst()
        .map(attribute ->
            new Match(
                attribute.withName(match.attribute().name()), match.fieldNames(), match.depth()));
  }

  /** The longest qualifier wins. The result has the spelling of the reference. */
  private static Optional<Match> matchName(List<Attribute> attributes, List<String> nameParts) {
    for (int length = Math.min(nameParts.size() - 1, MAX_QUALIFIER_LENGTH); length >= 0; length--) {
      List<String> qualifier = nameParts.subList(0, length);
      String name = nameParts.get(length);
      Optional<Attribute> found =
          selectOnly(
              Lists.filter(
                  attributes,
                  attribute -> attribute.hasName(name) && attribute.hasQualifier(qualifier)),
              nameParts);
      if (found.isPresent()) {
        return Optional.of(
            new Match(
                found.get().withName(name), nameParts.subList(length + 1, nameParts.size()), 0));
      }
    }
    return Optional.empty();
  }

  private static Optional<Attribute> selectOnly(List<Attribute> matches, List<String> nameParts) {
    List<Attribute> candidates =
        matches.size() > 1 ? Lists.filter(matches, match -> !match.isDuplicate()) : matches;
    if (candidates.stream().anyMatch(candidate -> candidate.id() != candidates.getFirst().id())) {
      throw Refusals.createInvalid(
          "AMBIGUOUS_REFERENCE",
          "The name %s is ambiguous: it matches %s"
              .formatted(
                  String.join(".", nameParts), Lists.map(candidates, Attribute::formatName)));
    }
    return candidates.stream().findFirst();
  }
}
