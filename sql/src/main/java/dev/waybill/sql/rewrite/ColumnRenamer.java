package dev.waybill.sql.rewrite;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.DefinitionRead;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.PythonCall;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.RecursiveUnion;
import dev.waybill.plan.node.RuntimeFilter;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Unnest;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import dev.waybill.plan.node.With;
import dev.waybill.plan.node.WorkingTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Replaces every column of a plan consistently. */
public final class ColumnRenamer {
  private final Map<Column, Column> replacements = new HashMap<>();
  private final UnaryOperator<Column> columnFactory;

  private ColumnRenamer(UnaryOperator<Column> columnFactory) {
    this.columnFactory = columnFactory;
  }

  /** Returns a plan that is equal for all plans that differ only in their column ids. */
  public static PlanNode canonicalizePlan(PlanNode node) {
    var nextId = new AtomicInteger();
    return renameColumns(node, column -> new Column(nextId.getAndIncrement(), column.type()));
  }

  /** Replaces each column with the one that {@code columnFactory} creates at its first use. */
  public static PlanNode renameColumns(PlanNode node, UnaryOperator<Column> columnFactory) {
    return new ColumnRenamer(columnFactory).renameNode(node);
  }

  private PlanNode renameNode(PlanNode node) {
    return switch (node) {
      case Scan scan -> scan.withColumns(scan.columnNames(), renameAll(scan.outputs()));
      case ConstantRows constant ->
          new ConstantRows(constant.rows(), renameAll(constant.outputs()));
      case ShuffleRead read ->
          new ShuffleRead(
              read.stageId(), read.mode(), read.columnIndexes(), renameAll(read.outputs()));
      case Filter filter ->
          new Filter(renameNode(filter.input()), renameExpression(filter.condition()));
      case Project project ->
          new Project(
              renameNode(project.input()),
              renameExpressions(project.expressions()),
              renameAll(project.outputs()));
      case Join join -> renameJoin(join);
      case RuntimeFilter filter ->
          new RuntimeFilter(
              renameNode(filter.input()), renameColumn(filter.key()), renameNode(filter.source()));
      case Aggregate aggregate ->
          new Aggregate(
              renameNode(aggregate.input()),
              aggregate.step(),
              renameAll(aggregate.keys()),
              aggregate.calls().stream().map(this::renameAggregateCall).toList());
      case PythonCall call ->
          new PythonCall(
              renameNode(call.input()),
              renameAll(call.retained()),
              call.function(),
              renameAll(call.arguments()),
              renameColumn(call.result()));
      case Unnest unnest ->
          new Unnest(
              renameNode(unnest.input()),
              renameAll(unnest.retained()),
              renameAll(unnest.lists()),
              renameAll(unnest.elements()),
              unnest.ordinality() == null ? null : renameColumn(unnest.ordinality()),
              unnest.isOuter(),
              unnest.hasEqualLengths());
      case Expand expand ->
          new Expand(
              renameNode(expand.input()),
              expand.projections().stream().map(this::renameExpressions).toList(),
              renameAll(expand.outputs()));
      case Window window ->
          new Window(
              renameNode(window.input()),
              renameAll(window.partitionBy()),
              renameSortKeys(window.orderBy()),
              renameAll(window.tieBreakers()),
              window.calls().stream().map(this::renameWindowCall).toList());
      case Sort sort ->
          new Sort(
              renameNode(sort.input()), renameSortKeys(sort.keys()), renameAll(sort.tieBreakers()));
      case GroupTopN topN ->
          new GroupTopN(
              renameNode(topN.input()),
              renameAll(topN.partitionBy()),
              renameSortKeys(topN.orderBy()),
              topN.limit());
      case Limit limit -> new Limit(renameNode(limit.input()), limit.offset(), limit.count());
      case RangeIndex range ->
          new RangeIndex(
              renameNode(range.input()),
              renameSortKeys(range.keys()),
              renameNode(range.sample()),
              range.rangeCount(),
              renameColumn(range.output()),
              range.groupKeyCount());
      case With with ->
          new With(
              Lists.map(with.definitions(), this::renameNode),
              Lists.map(with.keys(), this::renameAll),
              renameNode(with.body()));
      case DefinitionRead read ->
          new DefinitionRead(
              read.definitionIndex(), read.columnIndexes(), renameAll(read.outputs()));
      case WorkingTable table -> new WorkingTable(renameAll(table.outputs()));
      case RecursiveUnion recursion ->
          new RecursiveUnion(
              renameNode(recursion.anchor()),
              renameNode(recursion.step()),
              recursion.isDistinct(),
              renameAll(recursion.outputs()),
              recursion.firstIteration());
      case Union union ->
          new Union(
              union.inputs().stream().map(this::renameNode).toList(), renameAll(union.outputs()));
    };
  }

  private Join renameJoin(Join join) {
    Join.Mark mark = join.mark();
    return new Join(
        join.type(),
        renameNode(join.left()),
        renameNode(join.right()),
        join.keys().stream()
            .map(key ->
                new Join.Key(renameColumn(key.left()), renameColumn(key.right()), key.isNullSafe()))
            .toList(),
        renameOptionalExpression(join.residual()),
        mark == null
            ? null
            : new Join.Mark(
                renameColumn(mark.output()), renameOptionalExpression(mark.condition())),
        renameAll(join.outputs()));
  }

  private AggregateCall renameAggregateCall(AggregateCall call) {
    return new AggregateCall(
        call.function(),
        call.argumentTypes(),
        renameAll(call.inputs()),
        call.isDistinct(),
        renameOptionalColumn(call.filter()),
        renameSortKeys(call.orderBy()),
        renameAll(call.outputs()));
  }

  private WindowCall renameWindowCall(WindowCall call) {
    WindowFrame frame = call.frame();
    return new WindowCall(
        call.function(),
        renameExpressions(call.arguments()),
        call.isDistinct(),
        call.ignoresNulls(),
        renameOptionalColumn(call.filter()),
        new WindowFrame(
            frame.unit(), renameBound(frame.start()), renameBound(frame.end()), frame.exclusion()),
        renameColumn(call.output()),
        renameAll(call.outerState()));
  }

  private WindowFrame.Bound renameBound(WindowFrame.Bound bound) {
    return new WindowFrame.Bound(bound.kind(), renameOptionalColumn(bound.value()));
  }

  private List<SortKey> renameSortKeys(List<SortKey> keys) {
    return keys.stream()
        .map(key -> new SortKey(renameColumn(key.column()), key.isDescending(), key.isNullsFirst()))
        .toList();
  }

  private List<Expression> renameExpressions(List<Expression> expressions) {
    return expressions.stream().map(this::renameExpression).toList();
  }

  private @Nullable Expression renameOptionalExpression(@Nullable Expression expression) {
    return expression == null ? null : renameExpression(expression);
  }

  private Expression renameExpression(Expression expression) {
    return Expressions.mapColumns(expression, this::renameColumn);
  }

  private List<Column> renameAll(List<Column> columns) {
    return columns.stream().map(this::renameColumn).toList();
  }

  private @Nullable Column renameOptionalColumn(@Nullable Column column) {
    return column == null ? null : renameColumn(column);
  }

  private Column renameColumn(Column column) {
    return replacements.computeIfAbsent(column, columnFactory);
  }
}
