package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Window;
import dev.waybill.sql.frontend.algebra.Decorrelator;
import dev.waybill.sql.frontend.algebra.LogicalPlans;
import dev.waybill.sql.frontend.algebra.ProjectionBuilder;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Gives each row of a plan numbers that no other row has, and that every attempt of a task repeats.
 * A random value is a hash of those, so the optimizer may move, share or repeat its expression.
 *
 * <p>A row of a scan is identified by its position. Any other row is identified by a hash of its
 * values and its ordinal among the rows with that hash, which costs a shuffle.
 */
record RowIdentity(BindingState state) {
  /** {@code plan} has the rows and the columns of the original plan, and those of {@code value}. */
  record Result(PlanNode plan, Expression value) {}

  private record IdentifiedPlan(PlanNode plan, List<Column> columns) {}

  Result addHash(PlanNode plan, long seed) {
    IdentifiedPlan rows = findIdentity(plan).orElseGet(() -> addOrdinals(plan));
    List<Expression> arguments = new ArrayList<>(rows.columns());
    arguments.addFirst(Literal.of(Type.BIGINT, seed));
    return new Result(
        rows.plan(), PathBinder.createSparkDialect(state).resolveCall("xxhash64", arguments));
  }

  Result addNumber(PlanNode plan, List<SortKey> ordering) {
    return findIdentity(plan)
        .filter(rows -> ordering.isEmpty() && rows.columns().size() == 1)
        .map(rows -> new Result(rows.plan(), rows.columns().getFirst()))
        .orElseGet(() -> {
          Column number = state.getColumnFactory().createColumn(Type.BIGINT);
          return new Result(
              LogicalPlans.appendRowNumber(plan, List.of(), ordering, number),
              FunctionRegistry.resolveCall("-", number, Literal.of(Type.BIGINT, 1L)));
        });
  }

  private Optional<IdentifiedPlan> findIdentity(PlanNode plan) {
    if (Decorrelator.hasAtMostOneRow(plan)) {
      return Optional.of(new IdentifiedPlan(plan, List.of()));
    }
    return switch (plan) {
      // The positions in a table that a query wrote depend on the partitioning of that query.
      case Scan scan
          when Objects.requireNonNull(state.getScannedTables().get(scan.tableName()))
              .hasStableRowOrder() ->
          Optional.of(addPosition(scan));
      case Window window when isOrdinal(window) ->
          Optional.of(
              new IdentifiedPlan(
                  window, List.of(window.partitionBy().getFirst(), window.outputs().getLast())));
      case Filter _, Window _ ->
          findIdentity(plan.inputs().getFirst())
              .map(rows ->
                  new IdentifiedPlan(
                      PlanNodes.replaceInputs(plan, List.of(rows.plan())), rows.columns()));
      case Project project ->
          findIdentity(project.input()).map(rows -> projectIdentity(project, rows));
      default -> Optional.empty();
    };
  }

  private boolean isOrdinal(Window window) {
    return state.getOrdinalColumns().contains(window.outputs().getLast());
  }

  private IdentifiedPlan addPosition(Scan scan) {
    int index = scan.columnNames().indexOf(Scan.ROW_POSITION_COLUMN);
    if (index >= 0) {
      return new IdentifiedPlan(scan, List.of(scan.outputs().get(index)));
    }
    List<Column> position = List.of(state.getColumnFactory().createColumn(Type.BIGINT));
    return new IdentifiedPlan(
        scan.withColumns(
            concatenate(scan.columnNames(), List.of(Scan.ROW_POSITION_COLUMN)),
            concatenate(scan.outputs(), position)),
        position);
  }

  private static IdentifiedPlan projectIdentity(Project project, IdentifiedPlan input) {
    List<Column> missingColumns =
        Lists.filter(input.columns(), column -> !project.outputs().contains(column));
    List<Expression> expressions = new ArrayList<>(project.expressions());
    expressions.addAll(missingColumns);
    return new IdentifiedPlan(
        new Project(input.plan(), expressions, concatenate(project.outputs(), missingColumns)),
        input.columns());
  }

  private IdentifiedPlan addOrdinals(PlanNode plan) {
    List<Expression> values = new ArrayList<>(plan.outputs());
    values.add(Literal.of(Type.BIGINT, 0L));
    var projection = new ProjectionBuilder(plan, state.getColumnFactory());
    Column hash = projection.addColumn(FunctionRegistry.resolveCall("hash", values));
    Column ordinal = state.getColumnFactory().createColumn(Type.BIGINT);
    state.getOrdinalColumns().add(ordinal);
    return new IdentifiedPlan(
        LogicalPlans.appendRowNumber(projection.build(), List.of(hash), List.of(), ordinal),
        List.of(hash, ordinal));
  }
}
