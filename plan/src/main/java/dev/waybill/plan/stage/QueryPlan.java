package dev.waybill.plan.stage;

import java.util.List;

/** The stages of a query, each after its dependencies. The last stage writes the result. */
public record QueryPlan(List<Stage> stages) {}
