package dev.waybill.coordinator.planning;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Window;
import dev.waybill.sql.frontend.binder.MergeInserts;
import dev.waybill.sql.rewrite.ColumnDependencies;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.FileFilter;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Proves that a second execution of a MERGE matches the rows that the first inserts. */
final class MergeIdempotence {
  private MergeIdempotence() {}

  /** Returns false if it is unknown. */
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
                })
        && !inserts.deletesMatches()
        && !readsAggregates(listRetainedValues(inserts, join), join.right())
        && !mayRepeatNullKey(inserts, join, tables);
  }

  /** Returns the inserted values that a second execution may not assign again. */
  private static List<Expression> listRetainedValues(MergeInserts inserts, Join join) {
    // A source that reads the target may omit the rows that the first execution inserted.
    boolean readsTarget =
        !Collections.disjoint(
            Lists.map(join.left().findNodes(Scan.class), Scan::tableName),
            Lists.map(join.right().findNodes(Scan.class), Scan::tableName));
    return inserts.valuesByTargetColumn().entrySet().stream()
        .filter(entry -> {
          Expression update = inserts.updatesByTargetColumn().get(entry.getKey());
          return readsTarget || update == null || !assignsValue(update, entry.getValue());
        })
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Returns whether {@code update} is {@code value} or a COALESCE that begins with it. */
  private static boolean assignsValue(Expression update, Expression value) {
    Expression operand = removeCasts(update);
    return operand.equals(removeCasts(value))
        || (Expressions.isForm(operand, SpecialForm.Form.COALESCE)
            && assignsValue(operand.arguments().getFirst(), value));
  }

  private static Expression removeCasts(Expression value) {
    return Expressions.isForm(value, SpecialForm.Form.CAST)
        ? removeCasts(value.arguments().getFirst())
        : value;
  }

  /** Late rows change an aggregate, so its stored value would be stale without an update. */
  private static boolean readsAggregates(List<Expression> values, PlanNode source) {
    List<Column> aggregates = new ArrayList<>();
    source.findNodes(Aggregate.class).stream()
        .flatMap(aggregate -> aggregate.calls().stream())
        .forEach(call -> aggregates.addAll(call.outputs()));
    source.findNodes(Window.class).stream()
        .flatMap(window -> window.calls().stream())
        .filter(call -> call.function() != WindowFunctionKind.ROW_NUMBER)
        .forEach(call -> aggregates.add(call.output()));
    return ColumnDependencies.readsAnyOrigin(source, values, aggregates);
  }

  /** Returns whether both the target and the source may have a NULL key, which never matches. */
  private static boolean mayRepeatNullKey(
      MergeInserts inserts, Join join, Map<String, TableSnapshot> tables) {
    // A preview replaces a staging table that does not exist yet by an empty one.
    boolean hasEmptySource =
        join.right().findNodes(Scan.class).stream()
            .map(scan -> Objects.requireNonNull(tables.get(scan.tableName())))
            .anyMatch(table -> table.selectFiles(FileFilter.ALL_FILES).getFileCount() == 0);
    return inserts.valuesByTargetColumn().entrySet().stream()
        .filter(entry ->
            Joins.getConditions(join).stream()
                .anyMatch(term ->
                    ExpressionProperties.rejectsNulls(
                        term, Expressions.findColumns(entry.getKey()))))
        .anyMatch(key ->
            mayBeNull(key.getKey(), join.left(), tables)
                && (hasEmptySource || mayBeNull(key.getValue(), join.right(), tables)));
  }

  private static boolean mayBeNull(
      Expression value, PlanNode rows, Map<String, TableSnapshot> tables) {
    return new PlanBranches(rows)
        .outputBranches.stream()
            .anyMatch(branch ->
                !new BranchConditions(branch, tables).excludesNull(branch.resolveColumns(value)));
  }
}
