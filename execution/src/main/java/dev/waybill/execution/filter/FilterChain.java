package dev.waybill.execution.filter;

import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.RuntimeFilter;
import java.util.ArrayList;
import java.util.List;

/** The conjuncts and runtime filters of consecutive filter nodes, lowest first, and their input. */
public record FilterChain(
    PlanNode input, List<Expression> conjuncts, List<RuntimeFilter> runtimeFilters) {
  public static FilterChain collectFilters(PlanNode top) {
    List<Expression> conjuncts = new ArrayList<>();
    List<RuntimeFilter> runtimeFilters = new ArrayList<>();
    PlanNode node = top;
    while (true) {
      if (node instanceof Filter filter) {
        conjuncts.addAll(0, Expressions.splitConjuncts(filter.condition()));
        node = filter.input();
      } else if (node instanceof RuntimeFilter filter) {
        runtimeFilters.addFirst(filter);
        node = filter.input();
      } else {
        return new FilterChain(node, conjuncts, runtimeFilters);
      }
    }
  }
}
