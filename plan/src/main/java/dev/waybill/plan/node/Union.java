package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import java.util.List;

/** UNION ALL. The outputs of each input correspond to {@code outputs} by position and type. */
public record Union(List<PlanNode> inputs, List<Column> outputs) implements PlanNode {}
