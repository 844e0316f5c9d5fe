package dev.waybill.coordinator.planning;

import com.google.common.collect.Iterables;
import dev.waybill.common.thread.Cancellation;
import dev.waybill.coordinator.planning.PlanBranches.Branch;
import dev.waybill.coordinator.planning.PlanBranches.JoinedInput;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.Window;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.sql.rewrite.ColumnDependencies;
import dev.waybill.sql.rewrite.Comparison;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Proves that a CREATE or overwrite that reads its table does not accumulate its own rows: either
 * no scan of the table passes on a row that the statement adds, or the result is deduplicated.
 */
final class RewriteIdempotence {
  private final AnalyzedStatement.Query query;
  private final String tableName;
  private final boolean readsClock;
  private final PlanBranches plan;

  /** {@code query} must not be optimized. */
  RewriteIdempotence(AnalyzedStatement.Query query, String tableName, boolean readsClock) {
    this.query = query;
    this.tableName = tableName;
    this.readsClock = readsClock;
    plan = new PlanBranches(query.root());
  }

  /** Returns false if it is unknown. */
  boolean isProven() {
    Optional<Branch> copy = plan.outputBranches.stream().filter(this::isCopy).findFirst();
    if (copy.isPresent() && !hasIdempotentValues(copy.get())) {
      return false;
    } else if (copy.isPresent() && isDeduplicated(query.root(), copy.get())) {
      return true;
    }
    List<Branch> addedBranches = new ArrayList<>(plan.outputBranches);
    copy.ifPresent(addedBranches::remove);
    return Stream.concat(plan.outputBranches.stream(), plan.innerBranches.stream())
        .allMatch(reader ->
            reader.scans().stream()
                .filter(scan -> scan.tableName().equals(tableName))
                .allMatch(scan ->
                    addedBranches.stream().allMatch(added -> rejectsRows(reader, scan, added))));
  }

  /** Returns whether {@code branch} has at most one row for each row of the table. */
  private boolean isCopy(Branch branch) {
    return branch.scans().size() == 1
        && branch.scans().getFirst().tableName().equals(tableName)
        && branch.joins().stream()
            .allMatch(input ->
                input.join().type() == JoinType.MARK
                    || input.join().type() == JoinType.LEFT_SEMI
                    || rejectsMatches(branch, input));
  }

  /** Returns false if a second execution may change the values of {@code copy} again. */
  private boolean hasIdempotentValues(Branch copy) {
    Scan scan = copy.scans().getFirst();
    List<Column> outputs = query.root().outputs();
    Map<String, Expression> assignments = new HashMap<>();
    Lists.zipToMap(scan.outputs(), scan.columnNames())
        .forEach((column, name) -> {
          int index = findFieldIndex(name);
          Expression value = index < 0 ? column : copy.resolveColumns(outputs.get(index));
          if (!BranchConditions.removeLosslessCasts(value).equals(column)) {
            assignments.put(name, value);
          }
        });
    return ColumnDependencies.areIdempotentAssignments(query.root(), tableName, assignments);
  }

  private int findFieldIndex(String name) {
    return Iterables.indexOf(query.fields(), field -> field.name().equalsIgnoreCase(name));
  }

  /** Returns whether {@code reader} discards the rows of {@code added} that {@code scan} reads. */
  private boolean rejectsRows(Branch reader, Scan scan, Branch added) {
    Cancellation.checkCurrent();
    Map<Column, Expression> storedValues = mapStoredValues(scan, added);
    var conditions = new BranchConditions(added, query.tables());
    return reader.conditions().stream()
            .filter(condition -> Joins.readsOnly(condition, storedValues.keySet()))
            .anyMatch(condition ->
                conditions.isNeverTrue(Expressions.substitute(condition, storedValues)))
        || reader.joins().stream()
            .filter(input -> rejectsMatches(reader, input))
            .anyMatch(input -> matchesSourceRow(input, storedValues, added, conditions));
  }

  /** Returns the values that {@code branch} writes to the columns that {@code scan} reads. */
  private Map<Column, Expression> mapStoredValues(Scan scan, Branch branch) {
    Map<Column, Expression> values = new HashMap<>();
    List<Column> outputs = query.root().outputs();
    for (int scanIndex = 0; scanIndex < scan.outputs().size(); scanIndex++) {
      Column column = scan.outputs().get(scanIndex);
      String name = scan.columnNames().get(scanIndex);
      int index = findFieldIndex(name);
      // A CREATE may give the column a type that has no cast to its current one.
      if (index >= 0
          && (outputs.get(index).type().equals(column.type())
              || (outputs.get(index).type().isInteger() && column.type().isInteger()))) {
        values.put(
            column,
            SpecialForms.createCast(branch.resolveColumns(outputs.get(index)), column.type()));
      }
    }
    return values;
  }

  /** Returns whether {@code branch} has no row with a match in {@code input}. */
  private static boolean rejectsMatches(Branch branch, JoinedInput input) {
    Join join = input.join();
    return switch (join.type()) {
      case LEFT_ANTI -> true;
      case MARK ->
          branch
              .conditions()
              .contains(Expressions.createNot(Objects.requireNonNull(join.mark()).output()));
      case LEFT ->
          join.right().outputs().stream()
              .filter(column -> branch.conditions().contains(Expressions.createIsNull(column)))
              .anyMatch(column ->
                  ExpressionProperties.rejectsNulls(
                      Expressions.createAnd(input.conditions()), List.of(column)));
      default -> false;
    };
  }

  /** Returns whether each stored row of {@code added} finds its source row in {@code input}. */
  private boolean matchesSourceRow(
      JoinedInput input,
      Map<Column, Expression> storedValues,
      Branch added,
      BranchConditions conditions) {
    // NOT IN also rejects a row for which its comparison is NULL.
    boolean allowsNull = Joins.getConditions(input.join()).isEmpty();
    if (!isSelection(input.join().right())) {
      return false;
    }
    Branch right = input.branches().getFirst();
    Scan rightScan = right.scans().getFirst();
    return added.scans().stream()
        .filter(source ->
            source.tableName().equals(rightScan.tableName())
                && !source.tableName().equals(tableName)
                && source.columnNames().equals(rightScan.columnNames()))
        .anyMatch(source -> {
          Map<Column, Expression> values = new HashMap<>(storedValues);
          for (int index = 0; index < source.outputs().size(); index++) {
            values.put(rightScan.outputs().get(index), source.outputs().get(index));
          }
          return right.conditions().stream()
                  .allMatch(filter ->
                      conditions.isAlwaysTrue(
                          Expressions.substitute(filter, values), /* allowsNull= */ false))
              && input.conditions().stream()
                  .map(condition -> Expressions.substitute(right.resolveColumns(condition), values))
                  .allMatch(condition -> conditions.isAlwaysTrue(condition, allowsNull));
        });
  }

  /** Returns whether {@code node} has a row for each scanned row that satisfies its filters. */
  private static boolean isSelection(PlanNode node) {
    return switch (node) {
      case Scan _ -> true;
      case Project _, Filter _, Sort _ -> isSelection(node.inputs().getFirst());
      case Aggregate aggregate -> !aggregate.keys().isEmpty() && isSelection(aggregate.input());
      default -> false;
    };
  }

  /** Returns whether {@code node} selects one of its input rows for each value of a stored key. */
  private boolean isDeduplicated(PlanNode node, Branch copy) {
    return switch (node) {
      case Project _, Filter _, Sort _, GroupTopN _ ->
          isDeduplicated(node.inputs().getFirst(), copy);
      case Aggregate aggregate ->
          aggregate.calls().isEmpty() && isStableKey(aggregate.keys(), aggregate.input());
      case Window window ->
          window.calls().stream()
                  .anyMatch(call ->
                      call.function() == WindowFunctionKind.ROW_NUMBER
                          && selectsFirstRow(copy, call.output()))
              && hasDefiniteChoice(window)
              && isStableKey(window.partitionBy(), window.input());
      default -> false;
    };
  }

  private static boolean selectsFirstRow(Branch branch, Column rowNumber) {
    return branch.conditions().stream()
        .flatMap(term -> Stream.ofNullable(Comparison.match(ConstantFolder.foldConstants(term))))
        .anyMatch(comparison ->
            comparison.value().equals(rowNumber)
                && (comparison.operator() == ComparisonOperator.EQUAL
                    || comparison.operator().isUpperBound())
                && KeyValues.formatValue(comparison.literal()).equals(Optional.of("1")));
  }

  /**
   * Returns whether a second execution gives an added row the {@code keys} of its stored copy. Keys
   * that it computes from the table or the clock may differ.
   */
  private boolean isStableKey(List<Column> keys, PlanNode input) {
    List<Branch> inputBranches = new PlanBranches(input).outputBranches;
    boolean readsTableOnce =
        query.root().findNodes(Scan.class).stream()
                .filter(scan -> scan.tableName().equals(tableName))
                .count()
            == 1;
    for (int index = 0; index < inputBranches.size(); index++) {
      Branch branch = inputBranches.get(index);
      Map<Column, Expression> storedValues =
          isCopy(branch)
              ? mapStoredValues(branch.scans().getFirst(), plan.outputBranches.get(index))
              : Map.of();
      for (Expression value : Lists.map(keys, branch::resolveColumns)) {
        Expression key = BranchConditions.removeLosslessCasts(value);
        boolean isStable =
            isCopy(branch)
                ? Expressions.findColumns(key).stream()
                    .allMatch(column -> isStoredUnchanged(column, storedValues))
                : readsOnlyScannedColumns(branch, key)
                    && (key instanceof Column || (readsTableOnce && !readsClock));
        if (!isStable) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean isStoredUnchanged(Column column, Map<Column, Expression> storedValues) {
    Expression stored = storedValues.get(column);
    return stored != null && BranchConditions.removeLosslessCasts(stored).equals(column);
  }

  /** Late rows change other values, such as an aggregate or a column of an outer join. */
  private static boolean readsOnlyScannedColumns(Branch branch, Expression value) {
    return Expressions.findColumns(value).stream()
        .allMatch(
            column -> branch.scans().stream().anyMatch(scan -> scan.outputs().contains(column)));
  }

  /** Returns false if {@code window} may have to choose between a stored value and its update. */
  private static boolean hasDefiniteChoice(Window window) {
    List<Branch> branches = new PlanBranches(window.input()).outputBranches;
    boolean ordersByBranch =
        window.orderBy().stream()
            .anyMatch(key ->
                branches.stream()
                    .map(branch -> branch.resolveColumns(key.column()))
                    .allMatch(value -> Expressions.findColumns(value).isEmpty()));
    return ordersByBranch
        || branches.stream()
            .allMatch(branch ->
                window.input().outputs().stream()
                    .map(branch::resolveColumns)
                    .allMatch(value -> readsOnlyScannedColumns(branch, value)));
  }
}
