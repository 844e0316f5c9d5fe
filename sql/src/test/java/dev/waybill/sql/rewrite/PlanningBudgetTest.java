package dev.waybill.sql.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.PlanNode;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlanningBudgetTest {
  @Test
  void stopsEndlessLoop() {
    assertLimitExceeded(() -> {
      while (true) {
        PlanningBudget.chargeSteps(1000);
      }
    });
  }

  @Test
  void stopsRecursionThatExceedsStack() {
    PlanNode leaf = new ConstantRows(List.of(), List.of());
    PlanNode root =
        Stream.iterate(leaf, node -> new Filter(node, Literal.TRUE))
            .skip(500_000)
            .findFirst()
            .orElseThrow();

    assertLimitExceeded(() -> PlanNodes.rewriteBottomUp(root, node -> node));
  }

  private static void assertLimitExceeded(Supplier<Object> planner) {
    assertThatThrownBy(() -> PlanningBudget.runWithBudget(planner))
        .isInstanceOfSatisfying(
            WaybillException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
  }
}
