package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.testing.write.ModelStatement.Kind;
import dev.waybill.testing.write.ModelStatement.Row;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Tables in memory and the commits of one run id. It predicts no decision: it applies the reported
 * outcome of each statement, and fails if the rules of repeated runs exclude that outcome.
 */
final class RepetitionModel {
  private static final int NO_CREATOR = -1;

  /**
   * One version of a table.
   *
   * @param lineage is equal for versions that equal statements computed from equal inputs
   * @param writeIndexes the statements of the run whose writes the version contains
   * @param foreignWrites the sequence number of another writer's last change to each partition
   */
  private record Version(
      List<Row> rows,
      List<?> lineage,
      Creation creation,
      Set<Integer> writeIndexes,
      Map<Long, Integer> foreignWrites) {}

  /** The execution of a plain CREATE from which a table descends. */
  private record Creation(int statementIndex, int sequence) {}

  /** The last execution of a statement. {@code output} is a query's result or the written table. */
  private record Commit(
      ModelStatement statement, int sequence, boolean isSkipped, Version input, Version output) {}

  private static final Version EMPTY =
      new Version(List.of(), List.of(), new Creation(NO_CREATOR, 0), Set.of(), Map.of());

  private final List<ModelStatement> statements;
  private final boolean isPartitioned;
  private final Map<String, Version> tables = new HashMap<>();
  private final Map<Integer, Commit> commits = new HashMap<>();
  private final Map<List<?>, Commit> resultsByLineage = new HashMap<>();

  /** The sequence number of the foreign write that added each row. */
  private final Map<Row, Integer> foreignRowSequences = new HashMap<>();

  /** The statements whose last execution was in a file that --rerun named. */
  private final Set<Integer> rerunIndexes = new HashSet<>();

  /** The statements of the files that the current submission names. */
  private Set<Integer> namedIndexes = Set.of();

  /** Whether the current submission cannot compare a feed, which then repeats no write. */
  private boolean hasMissingFeed;

  /** Whether the named files were rerun before, and no statement has changed since its commit. */
  private boolean isUnchangedRetry;

  private int sequence;
  private boolean hasForcedWrite;
  private boolean hasRerun;

  /** The caller edits {@code statements} in place. */
  RepetitionModel(List<ModelStatement> statements, boolean isPartitioned) {
    this.statements = statements;
    this.isPartitioned = isPartitioned;
  }

  /** Returns the rows of each existing table, without the feeds. */
  Map<String, List<Row>> getTables() {
    Map<String, List<Row>> rows = new TreeMap<>();
    ModelRunGenerator.TABLES.stream()
        .filter(tables::containsKey)
        .forEach(name -> rows.put(name, getRows(name)));
    return rows;
  }

  List<Row> getRows(String table) {
    return tables.getOrDefault(table, EMPTY).rows;
  }

  List<Row> getResult(int index) {
    return commits.get(index).output.rows;
  }

  boolean hasCommit(int index) {
    return commits.containsKey(index);
  }

  /** Returns whether --rerun has executed a statement on a table with its own or a later write. */
  boolean hasForcedWrite() {
    return hasForcedWrite;
  }

  /** Sets the rows of {@code table} after a write from outside the run, or creates it. */
  void applyForeignWrite(String table, List<Row> rows, Set<Long> changedPartitions) {
    Version base = tables.getOrDefault(table, EMPTY);
    sequence++;
    Map<Long, Integer> foreignWrites = new HashMap<>(base.foreignWrites);
    rows.stream()
        .filter(row -> !base.rows.contains(row))
        .forEach(row -> foreignRowSequences.put(row, sequence));
    changedPartitions.forEach(partition -> foreignWrites.put(partition, sequence));
    tables.put(
        table,
        new Version(rows, List.of(sequence), base.creation, base.writeIndexes, foreignWrites));
  }

  void applyForeignCreation(String table, List<Row> rows) {
    tables.remove(table);
    applyForeignWrite(table, rows, ModelStatement.ALL_PARTITIONS);
  }

  /** Executes all statements in order. */
  void executeSerially() {
    for (int index = 0; index < statements.size(); index++) {
      applyStatement(index, tables.getOrDefault(statements.get(index).source(), EMPTY));
    }
  }

  void startSubmission(
      List<Integer> submittedIndexes, Set<Integer> newNamedIndexes, boolean lacksFeed) {
    hasMissingFeed = lacksFeed;
    namedIndexes = newNamedIndexes;
    hasRerun |= !newNamedIndexes.isEmpty();
    isUnchangedRetry =
        rerunIndexes.containsAll(newNamedIndexes)
            && submittedIndexes.stream().allMatch(index -> isUnchanged(index, submittedIndexes));
  }

  /**
   * Returns whether the last execution has the current text and input, and follows its
   * predecessors.
   */
  private boolean isUnchanged(int index, List<Integer> submittedIndexes) {
    Commit commit = commits.get(index);
    return commit != null
        && commit.statement.equals(statements.get(index))
        && findInput(index, submittedIndexes)
            .filter(input -> !input.lineage.equals(commit.input.lineage))
            .isEmpty()
        && IntStream.range(0, index)
            .filter(
                other -> hasCommit(other) && statements.get(other).isOrderedWith(commit.statement))
            .allMatch(other -> commits.get(other).sequence < commit.sequence);
  }

  /**
   * Checks that a named file whose statements all succeeded skips none of its writes: it executes
   * each, or it retries an earlier rerun. A retry may complete that, but skips no write after a
   * repeated modification.
   */
  void checkNamedFile(List<Integer> fileIndexes, Set<Integer> reusedIndexes) {
    List<Integer> writeIndexes =
        fileIndexes.stream()
            .filter(index ->
                !Set.of(Kind.QUERY, Kind.CREATE_IF_ABSENT).contains(statements.get(index).kind()))
            .toList();
    if (namedIndexes.stream().noneMatch(rerunIndexes::contains)) {
      assertThat(writeIndexes).as("the writes of a first rerun").noneMatch(reusedIndexes::contains);
    }
    assertThat(
            writeIndexes.stream()
                .dropWhile(index -> reusedIndexes.contains(index) || !isAppliedTwice(index)))
        .as("the writes after a repeated modification of a named file")
        .noneMatch(reusedIndexes::contains);
  }

  /** Returns whether an execution would modify a table that has the statement's earlier write. */
  private boolean isAppliedTwice(int index) {
    ModelStatement statement = statements.get(index);
    Version target = tables.getOrDefault(statement.target(), EMPTY);
    return !statement.kind().changesCatalog()
        && !statement.kind().isOverwrite()
        && target.writeIndexes.contains(index)
        && target.creation.statementIndex == NO_CREATOR;
  }

  /** Checks and applies an execution of statement {@code index}. */
  void recordExecution(int index, List<Integer> submittedIndexes, boolean keepsWrites) {
    ModelStatement statement = statements.get(index);
    boolean isNamed = namedIndexes.contains(index);
    Optional<Version> input = findRerunInput(index).or(() -> findInput(index, submittedIndexes));
    assertThat(input)
        .as("statement %d executed, but its input is gone or has a later write of the run", index)
        .isPresent();
    if (hasCommit(index) && statement.kind() != Kind.QUERY && !isSkipped(index)) {
      checkRepeatedWrite(index, input.orElseThrow(), isNamed, keepsWrites);
    }
    hasForcedWrite |= isNamed && hasCommit(index) && findRerunInput(index).isPresent();
    applyStatement(index, input.orElseThrow());
    var _ = isNamed ? rerunIndexes.add(index) : rerunIndexes.remove(index);
  }

  /** A named file reads the current version of a table that a named file writes again later. */
  private Optional<Version> findRerunInput(int index) {
    String source = statements.get(index).source();
    return Optional.ofNullable(tables.get(source))
        .filter(_ ->
            namedIndexes.contains(index)
                && namedIndexes.stream()
                    .anyMatch(later ->
                        later > index
                            && hasCommit(later)
                            && statements.get(later).kind() != Kind.OPTIMIZE
                            && statements.get(later).writesTable(source)));
  }

  /** Checks that statement {@code index} may be reused. */
  void checkReuse(int index, List<Integer> submittedIndexes, boolean keepsWrites) {
    assertThat(hasCommit(index)).as("reused statement %d has a commit", index).isTrue();
    // A query may reuse an execution before its last.
    findInput(index, submittedIndexes)
        .map(input -> resultsByLineage.get(List.of(statements.get(index), input.lineage)))
        .ifPresent(result -> commits.put(index, result));
    Commit commit = commits.get(index);
    if (commit.isSkipped || commit.statement.kind() == Kind.CREATE_IF_ABSENT) {
      return;
    }
    Creation creation = commit.output.creation;
    assertThat(
            creation.statementIndex != NO_CREATOR
                && creation.statementIndex < index
                && commits.get(creation.statementIndex).sequence > commit.sequence)
        .as("statement %d was reused, but the creation of its table has executed again", index)
        .isFalse();
    assertThat(
            !hasRerun
                && creation.statementIndex != NO_CREATOR
                && commits.get(creation.statementIndex).sequence != creation.sequence)
        .as("statement %d was reused, but its table was created again without --rerun", index)
        .isFalse();
    boolean hasChangedRows =
        commit.statement.kind() != Kind.RENAME
            && findInput(index, submittedIndexes)
                .filter(input -> input.creation.equals(commit.input.creation))
                .filter(input -> !Set.copyOf(input.rows).equals(Set.copyOf(commit.input.rows)))
                .isPresent();
    boolean acceptsChange = keepsWrites && (hasMissingFeed || !namedIndexes.contains(index));
    assertThat(
            !acceptsChange && (hasChangedRows || !commit.statement.equals(statements.get(index))))
        .as("statement %d was reused without --keep-writes, but has changed", index)
        .isFalse();
  }

  private void checkRepeatedWrite(int index, Version input, boolean isNamed, boolean keepsWrites) {
    ModelStatement statement = statements.get(index);
    Commit commit = commits.get(index);
    Version target = tables.getOrDefault(statement.target(), EMPTY);
    assertThat(!isNamed && commit.isSkipped && statement.kind().isDrop())
        .as("statement %d is a skipped DROP that executed", index)
        .isFalse();
    assertThat(statement.findReplacedPartitions(input.rows, isPartitioned))
        .as("repeated statement %d discards no foreign write", index)
        .noneMatch(partition -> target.foreignWrites.getOrDefault(partition, 0) > commit.sequence);
    if (statement.kind().isRowChange()) {
      assertThat(target.rows)
          .filteredOn(row -> foreignRowSequences.getOrDefault(row, 0) > commit.sequence)
          .as("the later foreign rows after repeated statement %d", index)
          .isSubsetOf(statement.computeRows(target.rows, input.rows, isPartitioned));
    }
    if (target.writeIndexes.contains(index) && !statement.kind().isPlainCreation()) {
      assertThat(isUnchangedRetry && isAppliedTwice(index))
          .as("the retry of an unchanged rerun applied modification %d again", index)
          .isFalse();
      boolean isEdited = !commit.statement.equals(statement);
      boolean isAutomatic = statement.kind().isOverwrite() && !isEdited && !keepsWrites;
      assertThat(isNamed || (isAutomatic && !input.lineage.equals(commit.input.lineage)))
          .as(
              "modification %d repeated, although it is neither named nor a changed overwrite",
              index)
          .isTrue();
    }
    hasForcedWrite |=
        isNamed
            && !statement.kind().isPlainCreation()
            && target.writeIndexes.stream().anyMatch(other -> other >= index);
  }

  /**
   * Returns the newest version that a preceding statement wrote, or else the current one. It is
   * empty if the table is gone, or if a later write of the run has superseded that version.
   */
  private Optional<Version> findInput(int index, List<Integer> submittedIndexes) {
    ModelStatement statement = statements.get(index);
    String source = statement.source();
    if (source.isEmpty()) {
      return Optional.of(EMPTY);
    }
    Optional<Version> current = Optional.ofNullable(tables.get(source));
    if (statement.kind() == Kind.RENAME) {
      return current;
    }
    List<Integer> writerIndexes =
        submittedIndexes.stream()
            .filter(other -> hasCommit(other) && !commits.get(other).isSkipped)
            .filter(other -> statements.get(other).writesTable(source))
            .toList();
    Optional<Commit> preceding =
        writerIndexes.stream()
            .filter(other -> other < index)
            .map(commits::get)
            .max(Comparator.comparingInt(Commit::sequence));
    // The rerun has read the version that was current then.
    if (preceding.isPresent()
        && hasCommit(index)
        && commits.get(index).input != preceding.get().output
        && rerunIndexes.contains(index)
        && commits.get(index).sequence > preceding.get().sequence
        && writerIndexes.stream()
            .anyMatch(later -> later > index && rerunIndexes.contains(later))) {
      return Optional.of(commits.get(index).input);
    }
    return preceding
        .map(Commit::output)
        .or(() ->
            current.filter(_ ->
                writerIndexes.isEmpty()
                    || (namedIndexes.contains(index) && namedIndexes.containsAll(writerIndexes))))
        .filter(version ->
            IntStream.range(index, statements.size())
                // OPTIMIZE changes no rows.
                .filter(later -> statements.get(later).kind() != Kind.OPTIMIZE)
                .noneMatch(later ->
                    submittedIndexes.contains(later) && version.writeIndexes.contains(later)));
  }

  /** Returns whether an execution has no effect. A repeated CREATE replaces its own table. */
  boolean isSkipped(int index) {
    ModelStatement statement = statements.get(index);
    Version target = tables.get(statement.target());
    return target == null
        ? statement.kind() == Kind.DROP_IF_PRESENT
        : statement.kind() == Kind.CREATE_IF_ABSENT && target.creation.statementIndex != index;
  }

  private void applyStatement(int index, Version input) {
    ModelStatement statement = statements.get(index);
    Kind kind = statement.kind();
    sequence++;
    if (isSkipped(index)) {
      commits.putIfAbsent(index, new Commit(statement, sequence, true, input, EMPTY));
      return;
    }
    Version base =
        kind.isPlainCreation()
            ? EMPTY
            : tables.getOrDefault(
                kind == Kind.RENAME ? statement.source() : statement.target(), EMPTY);
    Set<Integer> writeIndexes = new HashSet<>(base.writeIndexes);
    writeIndexes.add(index);
    Map<Long, Integer> foreignWrites = new HashMap<>(base.foreignWrites);
    if (kind == Kind.RENAME) {
      tables.remove(statement.source());
    } else {
      foreignWrites.keySet().removeAll(statement.findReplacedPartitions(input.rows, isPartitioned));
    }
    var output =
        new Version(
            statement.computeRows(base.rows, input.rows, isPartitioned),
            List.of(statement, input.lineage, base.lineage),
            kind.isPlainCreation() ? new Creation(index, sequence) : base.creation,
            writeIndexes,
            foreignWrites);
    commits.put(index, new Commit(statement, sequence, false, input, output));
    if (kind.isDrop()) {
      tables.remove(statement.target());
    } else if (kind == Kind.QUERY) {
      resultsByLineage.put(List.of(statement, input.lineage), commits.get(index));
    } else {
      tables.put(statement.target(), output);
    }
  }
}
