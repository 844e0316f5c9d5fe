package dev.waybill.coordinator.planning;

import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.sql.frontend.binder.MergeInserts;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.storage.table.TableSnapshot;
import java.util.Map;

/** Proves that a second execution of a MERGE matches the rows that the first inserts. */
final class MergeIdempotence {
  private MergeIdempotence() {}

  /** Returns false if it is unknown. Rows whose key is NULL are disregarded: they never match. */
  static boolean isProven(MergeInserts inserts, Map<String, TableSnapshot> tables) {
    PlanNode node = inserts.join();
    while (node instanceof Project project) {
      node = project.input();
    }
    return node instanceof Join join
        && (join.type() == JoinType.RIGHT || join.type() == JoinType.FULL)
        && new PlanBranches(join.right())
            .outputBranches.stream()
                .allMatch(source -> {
                  var conditions = new BranchConditions(source, tables);
                  return Joins.getConditions(join).stream()
                      .map(term -> Expressions.substitute(term, inserts.valuesByTargetColumn()))
                      .map(source::resolveColumns)
                      .allMatch(term -> conditions.isAlwaysTrue(term, /* allowsNull= */ true));
                });
  }
}
