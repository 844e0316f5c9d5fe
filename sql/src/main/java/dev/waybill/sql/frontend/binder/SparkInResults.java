package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Type;
import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Union;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides what replaces a NULL result of {@code x IN (query)} in the Spark dialect.
 *
 * <p>Spark inlines select items into the filters and projections above them and moves negations
 * inward. Only then does it give IN and NOT IN the value FALSE instead of NULL. The replacement
 * therefore depends on the uses of the result, which this class traces down a bound plan.
 */
final class SparkInResults {
  /** The replacements, which differ from the literals of a statement by their identity. */
  private static final Literal FALSE = Literal.of(Type.BOOLEAN, false);

  private static final Literal TRUE = Literal.of(Type.BOOLEAN, true);

  private record Use(boolean isNegated, boolean isInFilter) {}

  private static final Set<Use> OUTPUT = Set.of(new Use(false, false));
  private static final Set<Use> CONDITION = Set.of(new Use(false, true));

  private final Map<Column, Set<Use>> usesByColumn = new HashMap<>();

  private SparkInResults() {}

  /**
   * Returns the two-valued form of {@code mark}, which its own select item negates if {@code
   * isNegated}.
   */
  static Expression replaceNull(Expression mark, boolean isNegated) {
    return SpecialForms.createCoalesce(List.of(mark, isNegated ? TRUE : FALSE));
  }

  /** Adapts each result of {@link #replaceNull} in {@code root} to its uses. */
  static PlanNode resolvePlan(PlanNode root) {
    var results = new SparkInResults();
    root.outputs().forEach(output -> results.addUses(output, OUTPUT));
    return results.resolveTree(root);
  }

  private PlanNode resolveTree(PlanNode node) {
    return PlanNodes.mapInputs(resolveNode(node), this::resolveTree);
  }

  private PlanNode resolveNode(PlanNode node) {
    switch (node) {
      case Project project -> {
        return resolveProject(project);
      }
      case Filter _, Join _ -> {
        return PlanNodes.mapExpressions(node, condition -> resolveExpression(condition, CONDITION));
      }
      case Union union -> {
        for (PlanNode input : union.inputs()) {
          Lists.zipToMap(union.outputs(), input.outputs())
              .forEach((output, column) -> addUses(column, getUses(output)));
        }
      }
      // Spark moves no filter below a limit.
      case Limit limit -> limit.outputs().forEach(output -> usesByColumn.replace(output, OUTPUT));
      case Aggregate aggregate -> {
        aggregate.keys().forEach(key -> usesByColumn.put(key, retainFilterNegations(getUses(key))));
        Aggregates.findArgumentColumns(aggregate.calls())
            .forEach(column -> addUses(column, OUTPUT));
      }
      default -> PlanNodes.findReferencedColumns(node).forEach(column -> addUses(column, OUTPUT));
    }
    return node;
  }

  private PlanNode resolveProject(Project project) {
    List<Expression> expressions = new ArrayList<>();
    for (Column output : project.outputs()) {
      expressions.add(
          resolveExpression(project.expressions().get(expressions.size()), getUses(output)));
    }
    // A projection that retains a column computes the arguments of an aggregate or window, into
    // which Spark inlines nothing.
    for (int index = 0; index < expressions.size(); index++) {
      Column output = project.outputs().get(index);
      if (output.equals(expressions.get(index))) {
        usesByColumn.computeIfPresent(output, (_, uses) -> retainFilterNegations(uses));
      }
    }
    return new Project(project.input(), List.copyOf(expressions), project.outputs());
  }

  private Expression resolveExpression(Expression expression, Set<Use> uses) {
    List<Expression> arguments = expression.arguments();
    if (expression instanceof Column column) {
      addUses(column, uses);
    } else if (isReplacement(expression)) {
      if (uses.stream().map(Use::isNegated).distinct().count() == 1) {
        return replaceNull(arguments.getFirst(), uses.iterator().next().isNegated());
      }
      // With NULL, a filter rejects the row whether or not it negates the result.
      return uses.stream().anyMatch(Use::isInFilter) ? arguments.getFirst() : expression;
    }
    boolean isEquality = Expressions.isCall(expression, ComparisonOperator.EQUAL);
    boolean isTruthTest =
        (isEquality || Expressions.isCall(expression, ComparisonOperator.NOT_EQUAL))
            && (arguments.contains(Literal.TRUE) || arguments.contains(Literal.FALSE));
    boolean negates =
        Expressions.isCall(expression, CoreFunction.NOT)
            || (isTruthTest && isEquality == arguments.contains(Literal.FALSE));
    boolean passesNegation =
        negates
            || isTruthTest
            || Expressions.isForm(expression, Form.AND)
            || Expressions.isForm(expression, Form.OR);
    Set<Use> argumentUses = mapNegations(uses, use -> passesNegation && use.isNegated() != negates);
    return Expressions.mapArguments(
        expression, argument -> resolveExpression(argument, argumentUses));
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isReplacement(Expression expression) {
    return Expressions.isForm(expression, Form.COALESCE)
        && (expression.arguments().getLast() == FALSE || expression.arguments().getLast() == TRUE);
  }

  private static Set<Use> retainFilterNegations(Set<Use> uses) {
    return mapNegations(uses, use -> use.isNegated() && use.isInFilter());
  }

  private static Set<Use> mapNegations(Set<Use> uses, Predicate<Use> isNegated) {
    return uses.stream()
        .map(use -> new Use(isNegated.test(use), use.isInFilter()))
        .collect(Collectors.toSet());
  }

  private Set<Use> getUses(Column column) {
    return usesByColumn.getOrDefault(column, Set.of());
  }

  private void addUses(Column column, Set<Use> uses) {
    Set<Use> allUses = new HashSet<>(getUses(column));
    allUses.addAll(uses);
    usesByColumn.put(column, allUses);
  }
}
