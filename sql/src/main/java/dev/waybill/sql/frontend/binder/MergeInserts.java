package dev.waybill.sql.frontend.binder;

import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.PlanNode;
import java.util.Map;

/**
 * The rows that one INSERT clause of a MERGE adds.
 *
 * @param join combines the target, on the left, with the source
 * @param valuesByTargetColumn in terms of the columns of the source
 * @param updatesByTargetColumn the new values of every matched row; empty unless the first WHEN
 *     MATCHED clause is an unconditional UPDATE
 * @param deletesMatches whether the MERGE has a WHEN MATCHED THEN DELETE clause
 */
public record MergeInserts(
    PlanNode join,
    Map<Expression, Expression> valuesByTargetColumn,
    Map<Expression, Expression> updatesByTargetColumn,
    boolean deletesMatches) {}
