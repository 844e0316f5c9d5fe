package dev.waybill.testing.write;

import static dev.waybill.testing.write.ModelRunGenerator.FEEDS;
import static dev.waybill.testing.write.ModelRunGenerator.TABLES;
import static dev.waybill.testing.write.ModelRunGenerator.chooseElement;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.query.RunRequest.Repetition;
import dev.waybill.coordinator.query.StatementInfo;
import dev.waybill.testing.TestRuns;
import dev.waybill.testing.write.ModelStatement.Kind;
import dev.waybill.testing.write.ModelStatement.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The history of one seed: submissions of a run id between late data, edits and other writers. */
final class ModelScenario {
  private static final int REPETITION_COUNT = 4;
  private static final Set<ErrorCode> REFUSALS =
      Set.of(
          ErrorCode.WRITE_ALREADY_COMMITTED,
          ErrorCode.TABLE_ALREADY_EXISTS,
          ErrorCode.TABLE_NOT_FOUND);

  private enum Fault {
    NONE,
    MISSING_FEED,
    FAILOVER
  }

  private final ModelCluster cluster;
  private final long seed;
  private final Random random;
  private final boolean isPartitioned;
  private final boolean isPipeline;
  private final boolean usesRestCatalog;
  private final List<ModelStatement> statements = new ArrayList<>();
  private final List<String> history = new ArrayList<>();
  private final Map<Integer, QueryId> deletableQueries = new TreeMap<>();
  private final RepetitionModel model;
  private final ModelTables tables;
  private Map<String, List<Row>> initialTables = Map.of();
  private boolean hasForeignWrite;

  ModelScenario(ModelCluster cluster, long seed) {
    this.cluster = cluster;
    this.seed = seed;
    random = new Random(new SplittableRandom(seed).nextLong());
    isPartitioned = random.nextBoolean();
    isPipeline = random.nextInt(8) == 0;
    usesRestCatalog = random.nextInt(3) == 0;
    model = new RepetitionModel(statements, isPartitioned);
    tables = new ModelTables(cluster, model, history, random, seed, isPartitioned, usesRestCatalog);
  }

  /** Throws an AssertionError with the whole history if the cluster violates the model. */
  void checkHistory() throws IOException {
    try {
      generateRun();
      if (submitRun(listAllIndexes(), Repetition.DEFAULT, chooseFault())) {
        checkUnchangedRetry(Repetition.DEFAULT);
      }
      for (int count = 0; count < REPETITION_COUNT; count++) {
        repeatRun();
      }
      repeatBesideInsertion();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "Seed %d (isPartitioned=%s, usesRestCatalog=%s): %s%n%s"
              .formatted(seed, isPartitioned, usesRestCatalog, e, String.join("\n", history)),
          e);
    }
  }

  private void generateRun() {
    FEEDS.forEach(tables::addFeedFile);
    TABLES.subList(0, random.nextInt(3)).forEach(tables::createTable);
    initialTables = model.getTables();
    if (random.nextInt(3) == 0) {
      tables.createView(initialTables.isEmpty() ? FEEDS.getFirst() : TABLES.getFirst());
    }
    var generator =
        new ModelRunGenerator(random, isPartitioned, !usesRestCatalog, initialTables.keySet());
    statements.addAll(isPipeline ? generator.generatePipeline() : generator.generateStatements());
    for (int index : listAllIndexes()) {
      history.add(
          "  %d %s: %s".formatted(index, getName(index), statements.get(index).formatSql()));
    }
  }

  private void repeatRun() throws IOException {
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      applyEvent();
    }
    List<Integer> indexes = chooseFiles();
    Repetition options = chooseOptions(indexes);
    Fault fault = chooseFault();
    if (submitRun(indexes, options, fault)
        && fault != Fault.MISSING_FEED
        && indexes.size() == statements.size()
        && random.nextBoolean()) {
      if (!isPipeline && options.rerunNames().isEmpty()) {
        insertIntoUnreadTable(chooseElement(random, TABLES));
      }
      checkUnchangedRetry(options);
    }
  }

  private void insertIntoUnreadTable(String table) {
    if (model.getTables().containsKey(table)
        && statements.stream().noneMatch(statement -> statement.source().equals(table))) {
      hasForeignWrite = true;
      tables.insertForeignRow(table);
    }
  }

  private void checkUnchangedRetry(Repetition options) throws IOException {
    Map<String, List<Row>> expectedTables = model.getTables();
    assertThat(submitRun(listAllIndexes(), options, Fault.NONE))
        .as("an unchanged retry succeeds")
        .isTrue();
    ModelTables.assertEqualTables("an unchanged retry", model.getTables(), expectedTables);
  }

  private void applyEvent() throws IOException {
    switch (random.nextInt(isPipeline ? 5 : 10)) {
      case 0, 1, 2 -> tables.addFeedFile(chooseElement(random, FEEDS));
      case 3 -> tables.replaceFeedFile(chooseElement(random, FEEDS));
      case 4 -> deleteQuery();
      case 5 -> editStatement(random.nextInt(statements.size()));
      case 6, 7 -> {
        hasForeignWrite = true;
        tables.writeForeignChange(chooseElement(random, TABLES.subList(0, 3)));
      }
      default -> {}
    }
  }

  private void editStatement(int index) {
    ModelStatement statement = statements.get(index);
    ModelStatement edited = statement.withConstant(statement.constant() + 256);
    if (!edited.formatSql().equals(statement.formatSql())) {
      history.add("edit " + getName(index));
      statements.set(index, edited);
    }
  }

  private void deleteQuery() {
    if (!deletableQueries.isEmpty()) {
      int index = chooseElement(random, List.copyOf(deletableQueries.keySet()));
      history.add("delete the query of " + getName(index));
      cluster.getService().deleteQuery(deletableQueries.remove(index));
    }
  }

  /** Omits files only after all have committed, because first executions define the order. */
  private List<Integer> chooseFiles() {
    if (!hasCommittedAll() || random.nextInt(4) > 0) {
      return listAllIndexes();
    }
    int fileMask = random.nextInt(256) | (1 << chooseElement(random, statements).fileIndex());
    return listAllIndexes().stream()
        .filter(index -> (fileMask & (1 << statements.get(index).fileIndex())) != 0)
        .toList();
  }

  private Repetition chooseOptions(List<Integer> indexes) {
    if (isPipeline || random.nextBoolean()) {
      return Repetition.DEFAULT;
    }
    int rerunPercent = chooseElement(random, List.of(0, 30, 30, 100));
    return new Repetition(
        rerunPercent == 0 || random.nextBoolean(),
        indexes.stream()
            .filter(_ -> random.nextInt(100) < rerunPercent)
            .map(this::getName)
            .toList());
  }

  private Fault chooseFault() {
    return switch (random.nextInt(60)) {
      case 0, 1 -> Fault.MISSING_FEED;
      case 2 -> Fault.FAILOVER;
      default -> Fault.NONE;
    };
  }

  /** Submits the statements at {@code indexes}, checks the outcome, and returns its success. */
  private boolean submitRun(List<Integer> indexes, Repetition options, Fault fault)
      throws IOException {
    boolean isFirst = listAllIndexes().stream().noneMatch(model::hasCommit) && !hasForeignWrite;
    Map<Integer, StatementInfo> outcomes = executeWithFault(indexes, options, fault);
    boolean isSuccess = outcomes.values().stream().allMatch(outcome -> outcome.error() == null);
    if (fault != Fault.MISSING_FEED) {
      assertThat(isSuccess || !(isFirst || (isPipeline && indexes.size() == statements.size())))
          .as("a first submission and a pipeline with late data succeed")
          .isTrue();
      checkRefusals(outcomes);
    }
    checkNamedFiles(outcomes, options, fault);
    outcomes.forEach((index, outcome) -> {
      if (outcome.error() == null) {
        recordSuccess(index, outcome, indexes, options);
      }
    });
    ModelTables.assertEqualTables("the reported outcomes", tables.readTables(), model.getTables());
    if (isSuccess
        && indexes.size() == statements.size()
        && !options.keepsWrites()
        && !model.hasForcedWrite()
        && !hasForeignWrite) {
      checkSerialExecution();
    }
    return isSuccess;
  }

  private void checkNamedFiles(
      Map<Integer, StatementInfo> outcomes, Repetition options, Fault fault) {
    List<List<Integer>> namedFiles =
        outcomes.keySet().stream()
            .collect(Collectors.groupingBy(index -> statements.get(index).fileIndex()))
            .values()
            .stream()
            .filter(
                file -> file.stream().map(this::getName).anyMatch(options.rerunNames()::contains))
            .toList();
    model.startSubmission(
        List.copyOf(outcomes.keySet()),
        namedFiles.stream().flatMap(List::stream).collect(Collectors.toSet()),
        fault == Fault.MISSING_FEED);
    for (List<Integer> file : namedFiles) {
      if (file.stream().allMatch(index -> outcomes.get(index).error() == null)) {
        model.checkNamedFile(file, Maps.filterValues(outcomes, StatementInfo::isReused).keySet());
      }
    }
  }

  private void recordSuccess(
      int index, StatementInfo outcome, List<Integer> indexes, Repetition options) {
    if (outcome.isReused()) {
      model.checkReuse(index, indexes, options.keepsWrites());
    } else {
      model.recordExecution(index, indexes, options.keepsWrites());
      deletableQueries.put(index, outcome.queryId());
    }
    if (statements.get(index).kind() == Kind.QUERY) {
      assertThat(cluster.readResult(outcome.queryId()).stream().map(ModelTables::parseRow))
          .as("the result of %s", outcome.name())
          .containsExactlyInAnyOrderElementsOf(model.getResult(index));
    }
  }

  private void checkSerialExecution() {
    var serialModel = new RepetitionModel(statements, isPartitioned);
    initialTables.forEach(serialModel::applyForeignCreation);
    FEEDS.forEach(feed -> serialModel.applyForeignCreation(feed, model.getRows(feed)));
    serialModel.executeSerially();
    ModelTables.assertEqualTables("serial execution", model.getTables(), serialModel.getTables());
    for (int index : listAllIndexes()) {
      if (statements.get(index).kind() == Kind.QUERY) {
        assertThat(model.getResult(index))
            .as("the result of %s equals that of serial execution", getName(index))
            .containsExactlyInAnyOrderElementsOf(serialModel.getResult(index));
      }
    }
  }

  /** Checks that no write repeated that is connected to a refused statement. */
  private void checkRefusals(Map<Integer, StatementInfo> outcomes) {
    Set<Integer> connectedIndexes = new HashSet<>();
    outcomes.forEach((index, outcome) -> {
      if (outcome.error() != null && outcome.error().code() != ErrorCode.DEPENDENCY_FAILED) {
        assertThat(outcome.error().code()).as("the error of %s", outcome.name()).isIn(REFUSALS);
        if (model.hasCommit(index)
            && !dependsOnRows(statements.get(index).kind(), outcome.error().message())) {
          collectConnected(index, outcomes.keySet(), connectedIndexes);
        }
      }
    });
    assertThat(connectedIndexes)
        .filteredOn(index -> model.hasCommit(index) && statements.get(index).kind() != Kind.QUERY)
        .filteredOn(index -> outcomes.get(index).error() == null && !outcomes.get(index).isReused())
        .filteredOn(index -> !model.isSkipped(index))
        .as("the repeated writes that are connected to a refused statement")
        .isEmpty();
  }

  /** Only its commit knows the partitions of a dynamic overwrite, or the files of a row change. */
  private boolean dependsOnRows(Kind kind, String refusalMessage) {
    return (isPartitioned && kind == Kind.OVERWRITE)
        || (kind.isRowChange()
            && hasForeignWrite
            && refusalMessage.contains("cannot discard another run's writes"));
  }

  private void collectConnected(int index, Set<Integer> indexes, Set<Integer> connectedIndexes) {
    if (connectedIndexes.add(index)) {
      indexes.stream()
          .filter(other -> statements.get(index).isOrderedWith(statements.get(other)))
          .forEach(other -> collectConnected(other, indexes, connectedIndexes));
    }
  }

  /** Ends the history, because the order of the insertion and the run's commits is unknown. */
  private void repeatBesideInsertion() {
    if (!hasCommittedAll() || model.getTables().isEmpty()) {
      return;
    }
    String table = chooseElement(random, List.copyOf(model.getTables().keySet()));
    tables.addFeedFile(chooseElement(random, FEEDS));
    RunInfo run = startRun(listAllIndexes(), chooseOptions(listAllIndexes()));
    var row = new Row(0, random.nextInt(2), 0);
    String sql = "INSERT INTO @%s VALUES %s".formatted(table, row);
    history.add("concurrently: " + sql);
    boolean isCommitted = cluster.executeStatement(tables.qualifySql(sql)).error() == null;
    awaitOutcomes(run, listAllIndexes());
    if (isCommitted) {
      assertThat(tables.readTables().values().stream().flatMap(List::stream))
          .as("a concurrent insertion survives")
          .containsOnlyOnce(row);
    }
  }

  private Map<Integer, StatementInfo> executeWithFault(
      List<Integer> indexes, Repetition options, Fault fault) throws IOException {
    if (fault == Fault.MISSING_FEED) {
      String feed = chooseElement(random, FEEDS);
      history.add("@%s is missing during the next submission".formatted(feed));
      Path directory = tables.getFeedDirectory(feed);
      Path movedDirectory = Files.move(directory, cluster.getDataDirectory().resolveSibling(feed));
      try {
        return awaitOutcomes(startRun(indexes, options), indexes);
      } finally {
        Files.move(movedDirectory, directory);
      }
    }
    RunInfo run = startRun(indexes, options);
    if (fault == Fault.FAILOVER) {
      history.add("  failover");
      cluster.restartNodes();
    }
    return awaitOutcomes(run, indexes);
  }

  private RunInfo startRun(List<Integer> indexes, Repetition options) {
    Map<String, String> files = new TreeMap<>();
    for (int index : indexes) {
      ModelStatement statement = statements.get(index);
      String sql = tables.qualifySql(statement.formatSql());
      files.merge("f" + statement.fileIndex(), sql, (first, second) -> first + ";\n" + second);
    }
    history.add(
        "submit %s%s"
            .formatted(files.keySet(), options.equals(Repetition.DEFAULT) ? "" : " " + options));
    return cluster
        .getService()
        .submitRun(
            new RunRequest(
                UUID.randomUUID().toString(),
                new RunId("seed-" + seed),
                files.entrySet().stream()
                    .map(file -> new RunRequest.Statement(file.getKey(), file.getValue(), null))
                    .toList(),
                4,
                Map.of(),
                QuerySettings.DEFAULTS,
                cluster.getExtraTables(),
                options));
  }

  private Map<Integer, StatementInfo> awaitOutcomes(RunInfo run, List<Integer> indexes) {
    RunInfo finishedRun = TestRuns.awaitRun(cluster.getService(), run);
    history.add("  " + TestRuns.describeOutcomes(finishedRun));
    Map<String, StatementInfo> outcomesByName = new HashMap<>();
    for (StatementInfo outcome : finishedRun.statements()) {
      outcomesByName.put(outcome.name(), outcome);
      if (outcome.error() != null && outcome.error().code() != ErrorCode.DEPENDENCY_FAILED) {
        history.add("    %s: %s".formatted(outcome.name(), outcome.error().message()));
      }
    }
    Map<Integer, StatementInfo> outcomes = new TreeMap<>();
    indexes.forEach(index -> outcomes.put(index, outcomesByName.get(getName(index))));
    return outcomes;
  }

  private boolean hasCommittedAll() {
    return listAllIndexes().stream().allMatch(model::hasCommit);
  }

  private List<Integer> listAllIndexes() {
    return IntStream.range(0, statements.size()).boxed().toList();
  }

  private String getName(int index) {
    int fileIndex = statements.get(index).fileIndex();
    List<Integer> indexes =
        listAllIndexes().stream()
            .filter(other -> statements.get(other).fileIndex() == fileIndex)
            .toList();
    return "f" + fileIndex + (index == indexes.getLast() ? "" : "#" + (indexes.indexOf(index) + 1));
  }
}
