package dev.waybill.testing.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.io.FileSplit;
import dev.waybill.common.memory.MemoryPool;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSelector;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.execution.LazyBatch;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.hash.RowHasher;
import dev.waybill.execution.task.TaskExecutor;
import dev.waybill.plan.PlanCodec;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.BucketRange;
import dev.waybill.plan.bucket.PlacedRange;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.BucketSource;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.plan.stage.StageStatistics;
import dev.waybill.sql.QueryPlanner;
import dev.waybill.sql.bucket.FillStages;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.cost.FilePruner;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.storage.table.FileSelection;
import dev.waybill.storage.table.SplitPlan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs a plan on the calling thread, using every freedom that the scheduler has: any stage order,
 * task sizes, slices, skew splits and fetch order. Every task runs twice and each reader uses
 * either attempt, as after a worker loss. Replanning receives false sizes, so that it reverses
 * decisions. A failover forgets the started stages that are not sealed.
 */
final class RandomizedPlanRunner {
  private static final int ATTEMPT_COUNT = 2;
  private static final int REVISIONS_PER_FAILOVER = 4;

  /** Replanning may grow a plan up to this count, or to twice its initial count if that is more. */
  private static final int MAX_STAGE_COUNT = 140;

  /** A replanning loop shuffles the same rows again and again, whatever the size of the plan. */
  private static final int MAX_RESHUFFLE_COUNT = 1;

  private final AnalyzedStatement.Query query;
  private final QuerySettings settings;
  private final ClusterShape shape;
  private final Random random;

  /** The attempts of each task of each started stage. */
  private final Map<PlanStageId, List<List<Task>>> attemptsByStage = new HashMap<>();

  /** The same for the shuffles that fill buckets. */
  private final Map<Stage, List<List<Task>>> mapsByShuffle = new HashMap<>();

  private final Map<PlanStageId, Stage> startedStages = new HashMap<>();
  private final Map<PlanStageId, StageStatistics> sealedStages = new HashMap<>();

  /**
   * The input of a task. Of a splittable read, it gets the maps whose index modulo {@code
   * splitCount} is {@code splitIndex}.
   */
  private record TaskInput(
      List<FileSplit> splits,
      int firstPartition,
      int partitionCount,
      int splitIndex,
      int splitCount) {
    static TaskInput ofSplits(List<FileSplit> splits) {
      return new TaskInput(splits, 0, 1, 0, 1);
    }
  }

  RandomizedPlanRunner(
      AnalyzedStatement.Query query, QuerySettings settings, ClusterShape shape, long seed) {
    this.query = query;
    this.settings = settings;
    this.shape = shape;
    random = new Random(seed);
  }

  /** Returns the boxed result rows of {@code initialPlan}, in order. */
  List<List<Object>> runPlan(QueryPlan initialPlan) {
    QueryPlan plan = initialPlan;
    while (!startedStages.containsKey(plan.stages().getLast().id())) {
      plan = PlanCodec.decodePlan(PlanCodec.encodePlan(plan));
      assertThat(plan.stages())
          .containsAll(startedStages.values())
          .hasSizeLessThan(Math.max(MAX_STAGE_COUNT, 2 * initialPlan.stages().size()));
      List<Stage> readyStages =
          plan.stages().stream()
              .filter(stage ->
                  !sealedStages.containsKey(stage.id())
                      && sealedStages.keySet().containsAll(stage.getDependencyIds()))
              .toList();
      Stage stage = readyStages.get(random.nextInt(readyStages.size()));
      if (startedStages.containsKey(stage.id())) {
        long rowCount = (long) Math.pow(10, random.nextInt(8));
        sealedStages.put(stage.id(), new StageStatistics(rowCount, rowCount * Long.BYTES));
        if (stage.triggersReplan()
            || (random.nextBoolean() && settings.get(QuerySettings.REPLANNING))) {
          plan = QueryPlanner.replan(plan, startedStages.keySet(), sealedStages, settings, shape);
          if (random.nextInt(REVISIONS_PER_FAILOVER) == 0) {
            startedStages.keySet().retainAll(sealedStages.keySet());
            plan = QueryPlanner.replan(plan, startedStages.keySet(), sealedStages, settings, shape);
          }
        }
      } else {
        runStage(stage, plan.partitionCount());
      }
    }
    return attemptsByStage.get(plan.stages().getLast().id()).stream()
        .flatMap(attempts -> chooseAttempt(attempts).getPartition(0).stream())
        .toList();
  }

  /** Returns the rows that the first attempts of {@code stage} wrote to each partition. */
  List<Integer> getPartitionRowCounts(Stage stage) {
    return IntStream.range(0, stage.output().partitionCount())
        .mapToObj(index ->
            attemptsByStage.get(stage.id()).stream()
                .mapToInt(attempts -> attempts.getFirst().getPartition(index).size())
                .sum())
        .toList();
  }

  private void runStage(Stage stage, int partitionCount) {
    assertThat(countReshuffles(stage))
        .as("consecutive reshuffles up to %s", stage)
        .isLessThanOrEqualTo(MAX_RESHUFFLE_COUNT);
    startedStages.put(stage.id(), stage);
    attemptsByStage.put(stage.id(), runTasks(stage, partitionCount));
  }

  private List<List<Task>> runTasks(Stage stage, int partitionCount) {
    return divideStage(stage, partitionCount).stream()
        .map(input -> Stream.generate(() -> runTask(stage, input)).limit(ATTEMPT_COUNT).toList())
        .toList();
  }

  /**
   * Returns the length of the longest chain of stages up to {@code stage} that neither complete an
   * operator nor change the partitioning. False sizes may change it any number of times.
   */
  private int countReshuffles(Stage stage) {
    if (stage.findNodes(PlanNode.class).stream()
        .anyMatch(RandomizedPlanRunner::completesOperator)) {
      return 0;
    }
    return stage.findNodes(ShuffleRead.class).stream()
        .filter(read -> read.mode() != ShuffleRead.Mode.BROADCAST)
        .map(read -> startedStages.get(read.stageId()))
        .filter(source -> source.output().equals(stage.output()))
        .mapToInt(source -> 1 + countReshuffles(source))
        .max()
        .orElse(0);
  }

  private static boolean completesOperator(PlanNode node) {
    return switch (node) {
      case Scan _, ConstantRows _, Join _, Window _, Limit _ -> true;
      case Aggregate aggregate -> !aggregate.step().producesState();
      default -> false;
    };
  }

  private Task runTask(Stage stage, TaskInput input) {
    var task = new Task(Column.getTypes(stage.root().outputs()), input);
    TaskExecutor.executeStage(stage, task);
    return task;
  }

  private Task chooseAttempt(List<Task> attempts) {
    return attempts.get(random.nextInt(attempts.size()));
  }

  private List<TaskInput> divideStage(Stage stage, int queryPartitionCount) {
    List<BucketSource> sources = Scan.findBucketSources(stage.root());
    if (!sources.isEmpty()) {
      int bucketCount = sources.getFirst().layout().bucketCount();
      int width = queryPartitionCount / bucketCount;
      return IntStream.range(0, bucketCount)
          .mapToObj(index -> new TaskInput(List.of(), index * width, width, 0, 1))
          .toList();
    }
    List<Scan> scans = stage.findNodes(Scan.class);
    List<ShuffleRead> reads = stage.findNodes(ShuffleRead.class);
    List<Integer> partitionCounts =
        reads.stream()
            .filter(read -> read.mode() != ShuffleRead.Mode.BROADCAST)
            .map(read -> startedStages.get(read.stageId()).output().partitionCount())
            .distinct()
            .toList();
    assertThat(scans.size() + partitionCounts.size()).as("task sources of %s", stage).isLessThan(2);
    if (!scans.isEmpty()) {
      return divideScan(stage, scans.getFirst());
    }
    boolean isSplittable =
        reads.stream().anyMatch(read -> read.mode() == ShuffleRead.Mode.SPLITTABLE);
    int totalCount = partitionCounts.isEmpty() ? 1 : partitionCounts.getFirst();
    List<TaskInput> inputs = new ArrayList<>();
    for (int firstPartition = 0; firstPartition < totalCount; ) {
      int splitCount = isSplittable && random.nextBoolean() ? 2 : 1;
      int partitionCount = splitCount > 1 ? 1 : 1 + random.nextInt(totalCount - firstPartition);
      for (int splitIndex = 0; splitIndex < splitCount; splitIndex++) {
        inputs.add(
            new TaskInput(List.of(), firstPartition, partitionCount, splitIndex, splitCount));
      }
      firstPartition += partitionCount;
    }
    return inputs;
  }

  private List<TaskInput> divideScan(Stage stage, Scan scan) {
    FileSelection files =
        FilePruner.selectFiles(stage, query.tables().get(scan.tableName()), settings);
    var splits = new SplitPlan(files, Integer.MAX_VALUE, /* combinesFiles= */ stage.isSingleTask());
    return IntStream.range(0, splits.getTaskCount())
        .mapToObj(splits::getSplits)
        .map(TaskInput::ofSplits)
        .toList();
  }

  private final class Task implements TaskContext {
    private final List<Type> outputTypes;
    private final TaskInput input;
    private final Map<Integer, List<List<Object>>> rowsByPartition = new HashMap<>();
    private final Map<Integer, Object> sharedValues = new HashMap<>();
    private final MemoryPool memoryPool = new MemoryPool(Long.MAX_VALUE);

    Task(List<Type> outputTypes, TaskInput input) {
      this.outputTypes = outputTypes;
      this.input = input;
    }

    List<List<Object>> getPartition(int partitionIndex) {
      return rowsByPartition.getOrDefault(partitionIndex, List.of());
    }

    @Override
    public QuerySettings getSettings() {
      return settings;
    }

    @Override
    public List<FileSplit> getSplits() {
      return input.splits();
    }

    @Override
    public int getSliceCount() {
      return input.partitionCount();
    }

    @Override
    public void readShuffle(ShuffleRead read, int sliceIndex, BatchSink sink) {
      readPartition(
          read, attemptsByStage.get(read.stageId()), input.firstPartition() + sliceIndex, sink);
    }

    private void readPartition(
        ShuffleRead read, List<List<Task>> maps, int partitionIndex, BatchSink sink) {
      List<List<Object>> rows = new ArrayList<>();
      for (int mapIndex = 0; mapIndex < maps.size(); mapIndex++) {
        Task map = chooseAttempt(maps.get(mapIndex));
        if (read.mode() == ShuffleRead.Mode.BROADCAST) {
          map.rowsByPartition.values().forEach(rows::addAll);
        } else if (read.mode() == ShuffleRead.Mode.PARTITIONED
            || mapIndex % input.splitCount() == input.splitIndex()) {
          rows.addAll(map.getPartition(partitionIndex));
        }
      }
      Collections.shuffle(rows, random);
      for (int start = 0; start < rows.size(); start += Batch.MAX_ROW_COUNT) {
        List<List<Object>> batchRows =
            rows.subList(start, Math.min(rows.size(), start + Batch.MAX_ROW_COUNT));
        sink.addBatch(
            createBatch(maps.getFirst().getFirst().outputTypes, batchRows)
                .selectColumns(
                    read.columnIndexes().stream().mapToInt(Integer::intValue).toArray()));
      }
    }

    @Override
    public void readBucket(Scan scan, int sliceIndex, LazyBatch.Sink sink) {
      BucketLayout layout = scan.buckets().layout();
      var hasher =
          new RowHasher(
              layout.getKeys().stream().map(Field::type).toList(), RowHasher.SHUFFLE_SEED);
      int[] keyIndexes = layout.getKeys().stream().mapToInt(scan.getFields()::indexOf).toArray();
      var target =
          new StageOutput.Cache(
              layout,
              scan.buckets().groups(),
              IntStream.range(0, layout.bucketCount())
                  .mapToObj(index -> new PlacedRange(new BucketRange(index, index + 1), 0))
                  .toList());
      Stage shuffle = FillStages.createStages(scan, target).getFirst();
      List<List<Task>> maps = mapsByShuffle.computeIfAbsent(shuffle, _ -> runTasks(shuffle, 1));
      var read =
          new ShuffleRead(
              shuffle.id(),
              ShuffleRead.Mode.PARTITIONED,
              scan.getFields().stream().map(layout.columns()::indexOf).toList(),
              scan.outputs());
      var selector = new BatchSelector(Column.getTypes(scan.outputs()));
      readPartition(
          read,
          maps,
          input.firstPartition() / input.partitionCount(),
          batch -> {
            int[] partitions = new int[batch.rowCount()];
            hasher.computePartitions(
                batch.selectColumns(keyIndexes).columns(),
                batch.rowCount(),
                layout.bucketCount() * input.partitionCount(),
                partitions);
            int[] rows =
                IntStream.range(0, partitions.length)
                    .filter(row -> partitions[row] == input.firstPartition() + sliceIndex)
                    .toArray();
            if (rows.length > 0) {
              sink.addLazyBatch(new BoundedBatch(selector.selectRows(batch, rows, 0, rows.length)));
            }
          });
    }

    @Override
    public void writeShuffle(Batch batch, int[] partitionIndexes) {
      List<List<Object>> rows = Values.getRows(outputTypes, batch);
      for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
        rowsByPartition
            .computeIfAbsent(partitionIndexes[rowIndex], _ -> new ArrayList<>())
            .add(rows.get(rowIndex));
      }
    }

    @Override
    public void writeResult(Batch batch) {
      writeShuffle(batch, new int[batch.rowCount()]);
    }

    @Override
    public <T extends AutoCloseable> T getSharedValue(
        int key, Class<T> valueClass, Supplier<T> factory) {
      if (!sharedValues.containsKey(key)) {
        sharedValues.put(key, factory.get());
      }
      return valueClass.cast(sharedValues.get(key));
    }

    @Override
    public MemoryPool getMemoryPool() {
      return memoryPool;
    }

    @Override
    public Path createSpillFile() {
      throw new AssertionError("A task with unlimited memory spilled");
    }

    @Override
    public void recordSpillBytes(long deltaBytes) {}

    @Override
    public void checkCanceled() {}
  }

  static Batch createBatch(List<Type> types, List<List<Object>> rows) {
    return new Batch(
        rows.size(),
        IntStream.range(0, types.size())
            .mapToObj(index ->
                Values.createVector(
                    types.get(index), rows.stream().map(row -> row.get(index)).toList()))
            .toArray(Vector[]::new));
  }
}
