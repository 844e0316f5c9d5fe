package dev.waybill.execution.task;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.execution.BatchSplitter;
import dev.waybill.execution.Operator;
import dev.waybill.execution.OperatorProfile;
import dev.waybill.execution.Projections;
import dev.waybill.execution.RowSource;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.aggregate.AggregateOperators;
import dev.waybill.execution.aggregate.ExpandingAggregationOperator;
import dev.waybill.execution.filter.AdaptiveFilter;
import dev.waybill.execution.filter.FilterChain;
import dev.waybill.execution.filter.KeyFilter;
import dev.waybill.execution.filter.KeyFilterBuilder;
import dev.waybill.execution.filter.ScanSource;
import dev.waybill.execution.filter.SliceFilters;
import dev.waybill.execution.join.BroadcastTable;
import dev.waybill.execution.join.HashJoin;
import dev.waybill.execution.sort.RangeBoundaries;
import dev.waybill.execution.sort.SortOperators;
import dev.waybill.execution.spill.SpillableRows;
import dev.waybill.execution.window.DistinctWindowOperator;
import dev.waybill.execution.window.WindowOperators;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Aggregate;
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
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Unnest;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.With;
import dev.waybill.plan.node.WorkingTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates the operators of a fragment, connects them, and closes them. */
final class OperatorPipeline implements AutoCloseable {
  private final PlanNode fragment;
  private final TaskContext context;
  private final @Nullable SpillableRows workingTable;

  /** False below a LIMIT, where buffering rows would delay the early stop. */
  private final boolean compactsBatches;

  private final Deque<Runnable> closeActions = new ArrayDeque<>();

  OperatorPipeline(PlanNode fragment, TaskContext context) {
    this(fragment, context, true, null);
  }

  private OperatorPipeline(
      PlanNode fragment,
      TaskContext context,
      boolean compactsBatches,
      @Nullable SpillableRows workingTable) {
    this.workingTable = workingTable;
    this.fragment = fragment;
    this.context = context;
    this.compactsBatches = compactsBatches;
  }

  /** Returns a source that pushes the rows of {@code node} to {@code output}. */
  RowSource createSource(PlanNode node, BatchSink output) {
    return createSource(node, node.outputs(), output);
  }

  /**
   * Returns a source of the {@code columns} that {@link #selectOutputs} returned for {@code node}.
   */
  private RowSource createSource(PlanNode node, List<Column> columns, BatchSink consumer) {
    var output = new BatchSplitter(Column.getTypes(columns), columns.size(), consumer);
    OperatorProfile profile = context.getProfile();
    if (profile == null) {
      return createOperator(node, columns, output);
    }
    int index = profile.getIndex(node);
    int parentIndex = profile.switchOperator(index);
    RowSource source =
        createOperator(
            node,
            columns,
            batch -> {
              profile.addRows(index, batch.rowCount());
              profile.runOperator(parentIndex, () -> output.addBatch(batch));
            });
    profile.switchOperator(parentIndex);
    return (sliceIndex, mustFlush) ->
        profile.runOperator(index, () -> source.produceSlice(sliceIndex, mustFlush));
  }

  private RowSource createOperator(PlanNode node, List<Column> columns, BatchSink output) {
    return switch (node) {
      case Scan _, Filter _, RuntimeFilter _ -> createFilterChain(node, columns, output);
      case ConstantRows constants -> (_, _) -> produceConstants(constants, output);
      case ShuffleRead read ->
          compactBatches(
              read.outputs(),
              output,
              sink -> (sliceIndex, _) -> context.readShuffle(read, sliceIndex, sink));
      case Project project -> createProject(project, output);
      case Join join -> compactBatches(join.outputs(), output, sink -> createJoin(join, sink));

      case Aggregate aggregate -> createAggregate(aggregate, output);
      case PythonCall call ->
          connectOperator(call.input(), new PythonOperator(call, context, output), false);
      case Unnest unnest ->
          createSource(unnest.input(), new UnnestOperator(unnest, context, output));
      case Expand expand -> createExpand(expand, output);
      case Window window ->
          compactBatches(columns, output, sink -> createWindow(window, columns, sink));
      case Sort sort -> createSort(sort, Limit.UNLIMITED, output);
      case GroupTopN topN ->
          connectOperator(
              topN.input(), SortOperators.createGroupTopN(topN, context, output), false);
      case Limit limit -> createLimit(limit, output);
      case RangeIndex range -> createRangeIndex(range, output);
      case Union union -> createUnion(union, output);
      case RecursiveUnion recursion -> createRecursion(recursion, output);
      case With _, DefinitionRead _ ->
          throw new IllegalArgumentException(
              node.getClass().getSimpleName() + " is not a physical operator");
      case WorkingTable _ -> (_, _) -> Objects.requireNonNull(workingTable).readAll(output);
    };
  }

  RowSource createSort(Sort sort, long limit, BatchSink output) {
    return connectOperator(
        sort.input(), SortOperators.createSort(sort, limit, context, output), true);
  }

  @Override
  public void close() {
    while (!closeActions.isEmpty()) {
      closeActions.pop().run();
    }
  }

  /** If {@code requiresWholeSlice}, no operator below may defer rows to a later slice. */
  private RowSource connectOperator(PlanNode input, Operator operator, boolean requiresWholeSlice) {
    closeActions.push(operator::close);
    RowSource source = createSource(input, operator);
    return (sliceIndex, mustFlush) -> {
      source.produceSlice(sliceIndex, mustFlush || requiresWholeSlice);
      operator.finishSlice(mustFlush);
    };
  }

  private RowSource compactBatches(
      List<Column> columns, BatchSink output, Function<BatchSink, RowSource> sourceFactory) {
    if (!compactsBatches) {
      return sourceFactory.apply(output);
    }
    var compactor = new BatchCompactor(Column.getTypes(columns), output);
    RowSource source = sourceFactory.apply(compactor);
    return (sliceIndex, mustFlush) -> {
      source.produceSlice(sliceIndex, mustFlush);
      compactor.finishSlice(mustFlush);
    };
  }

  /** Evaluates consecutive filters together, inside the scan if there is one below them. */
  private RowSource createFilterChain(PlanNode top, List<Column> outputs, BatchSink output) {
    FilterChain chain = FilterChain.collectFilters(top);
    List<Column> inputs = selectOutputs(chain.input(), chain.findRequiredColumns(outputs));
    var sliceFilters = new SliceFilters(context.getMemoryPool(), this::createSource);
    closeActions.push(sliceFilters::close);
    Function<RuntimeFilter, KeyFilter> keyFilters =
        node -> isSameInAllTasks(node.source()) ? getKeyFilter(node) : sliceFilters.addFilter(node);
    RowSource source =
        compactBatches(
            outputs,
            output,
            sink -> {
              var filter = new AdaptiveFilter(chain, keyFilters, inputs, outputs, sink);
              if (chain.input() instanceof Scan scan && scan.buckets() != null) {
                return (sliceIndex, _) -> context.readBucket(scan, sliceIndex, filter);
              }
              return chain.input() instanceof Scan scan
                  ? new ScanSource(scan, filter, context)
                  : createSource(chain.input(), inputs, filter);
            });
    return sliceFilters.precedeSource(source);
  }

  private KeyFilter getKeyFilter(RuntimeFilter node) {
    return getSharedValue(
        node,
        KeyFilter.class,
        () ->
            KeyFilterBuilder.buildFilter(
                node.key().type(),
                context.getMemoryPool(),
                sink -> evaluateOnce(node.source(), sink)));
  }

  private RowSource createProject(Project project, BatchSink output) {
    List<Column> columns =
        selectOutputs(project.input(), Expressions.findColumns(project.expressions()));
    return createSource(
        project.input(), columns, Projections.createSink(project.expressions(), columns, output));
  }

  /**
   * Returns the outputs of {@code node}, without the unrequired ones that it would have to copy.
   */
  private static List<Column> selectOutputs(PlanNode node, Set<Column> requiredColumns) {
    return node instanceof Filter || node instanceof RuntimeFilter || node instanceof Window
        ? List.copyOf(requiredColumns)
        : node.outputs();
  }

  @SuppressWarnings("ReferenceEquality") // Structural equality would compare whole subtrees.
  private RowSource createAggregate(Aggregate node, BatchSink output) {
    boolean precedesNetwork =
        node == fragment
            && context.getSettings().get(QuerySettings.SHUFFLE_REMOTE)
                == QuerySettings.Policy.ALWAYS;
    if (node.input() instanceof Expand expand
        && ExpandingAggregationOperator.supportsNodes(node, expand)) {
      return connectOperator(
          expand.input(),
          new ExpandingAggregationOperator(node, expand, context, output, precedesNetwork),
          false);
    }
    return connectOperator(
        node.input(),
        AggregateOperators.create(node, context, output, precedesNetwork),
        !node.step().producesState());
  }

  private RowSource createJoin(Join join, BatchSink output) {
    var operator = new HashJoin(join, context, output);
    closeActions.push(operator::close);
    RowSource probe = createSource(join.left(), operator::addProbeBatch);
    if (isSameInAllTasks(join.right()) && !WorkingTable.isReadBy(join.right())) {
      return createBroadcastJoin(join, operator, probe);
    }
    RowSource build = createSource(join.right(), operator::addBuildBatch);
    return (sliceIndex, _) -> {
      operator.startBuild();
      build.produceSlice(sliceIndex, true);
      operator.finishBuild();
      if (operator.requiresProbe()) {
        probe.produceSlice(sliceIndex, true);
        operator.finishProbe();
      }
      if (sliceIndex == context.getSliceCount() - 1) {
        operator.close();
      }
    };
  }

  private RowSource createBroadcastJoin(Join join, HashJoin operator, RowSource probe) {
    Consumer<BatchSink> build = sink -> evaluateOnce(join.right(), sink);
    return (sliceIndex, mustFlush) -> {
      if (!operator.isBuilt()) {
        BroadcastTable table =
            getSharedValue(
                join, BroadcastTable.class, () -> new BroadcastTable(join, context, build));
        operator.useBroadcastTable(table, build);
      }
      if (operator.requiresProbe()) {
        probe.produceSlice(sliceIndex, mustFlush);
        if (mustFlush) {
          operator.finishProbe();
        }
      }
    };
  }

  private static boolean isSameInAllTasks(PlanNode node) {
    return switch (node) {
      case Scan _ -> false;
      case ShuffleRead read -> read.mode() == ShuffleRead.Mode.BROADCAST;
      default -> node.inputs().stream().allMatch(OperatorPipeline::isSameInAllTasks);
    };
  }

  private RowSource createWindow(Window window, List<Column> columns, BatchSink output) {
    Aggregate distinct = DistinctWindowOperator.findDistinct(window);
    return distinct == null
        ? connectOperator(
            window.input(), WindowOperators.create(window, columns, context, output), true)
        : connectOperator(
            distinct.input(),
            new DistinctWindowOperator(window, distinct, columns, context, output),
            true);
  }

  private RowSource createExpand(Expand expand, BatchSink output) {
    List<Column> inputs = expand.input().outputs();
    List<BatchSink> projections =
        expand.projections().stream()
            .map(expressions -> Projections.createSink(expressions, inputs, output))
            .toList();
    return createSource(
        expand.input(), batch -> projections.forEach(projection -> projection.addBatch(batch)));
  }

  private RowSource createLimit(Limit limit, BatchSink output) {
    var inputPipeline =
        new OperatorPipeline(fragment, context, limit.input() instanceof Sort, workingTable);
    closeActions.push(inputPipeline::close);
    return new LimitSource(limit, inputPipeline, output);
  }

  private RowSource createRangeIndex(RangeIndex range, BatchSink output) {
    RangeBoundaries boundaries =
        getSharedValue(
            range,
            RangeBoundaries.class,
            () ->
                RangeBoundaries.compute(
                    range, context, sink -> evaluateOnce(range.sample(), sink)));
    return connectOperator(
        range.input(), SortOperators.createRangeIndex(range, boundaries, output), false);
  }

  private RowSource createRecursion(RecursiveUnion recursion, BatchSink output) {
    BiConsumer<SpillableRows, BatchSink> step =
        (rows, sink) -> {
          try (var pipeline = new OperatorPipeline(fragment, context, true, rows)) {
            pipeline.createSource(recursion.step(), sink).produceSlice(0, true);
          }
        };
    return connectOperator(
        recursion.anchor(), new RecursionOperator(recursion, context, step, output), false);
  }

  private RowSource createUnion(Union union, BatchSink output) {
    List<RowSource> sources =
        union.inputs().stream().map(input -> createSource(input, output)).toList();
    return (sliceIndex, mustFlush) ->
        sources.forEach(source -> source.produceSlice(sliceIndex, mustFlush));
  }

  private static void produceConstants(ConstantRows constants, BatchSink output) {
    int rowCount = constants.rows().size();
    for (int start = 0; start < rowCount; start += Batch.MAX_ROW_COUNT) {
      List<List<Literal>> rows =
          constants.rows().subList(start, Math.min(rowCount, start + Batch.MAX_ROW_COUNT));
      var columns = new Vector[constants.outputs().size()];
      for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
        Type type = constants.outputs().get(columnIndex).type();
        VectorBuilder builder = VectorBuilder.create(type);
        for (List<Literal> row : rows) {
          Values.appendValue(type, builder, row.get(columnIndex).getValue());
        }
        columns[columnIndex] = builder.build();
      }
      output.addBatch(new Batch(rows.size(), columns));
    }
  }

  /** Evaluates a subplan over broadcast reads. */
  private void evaluateOnce(PlanNode node, BatchSink output) {
    try (var pipeline = new OperatorPipeline(fragment, context)) {
      pipeline.createSource(node, output).produceSlice(0, true);
    }
  }

  /** Shares a value under the index of {@code node} in a traversal of the fragment. */
  @SuppressWarnings("ReferenceEquality") // Structural equality would compare whole subtrees.
  private <T extends AutoCloseable> T getSharedValue(
      PlanNode node, Class<T> valueClass, Supplier<T> factory) {
    List<PlanNode> nodes = new ArrayList<>(List.of(fragment));
    int nodeIndex = 0;
    while (nodes.get(nodeIndex) != node) {
      nodes.addAll(nodes.get(nodeIndex++).inputs());
    }
    return context.getSharedValue(nodeIndex, valueClass, factory);
  }
}
