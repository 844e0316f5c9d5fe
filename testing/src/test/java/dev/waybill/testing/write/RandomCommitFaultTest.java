package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.waybill.common.id.QueryId;
import dev.waybill.testing.write.TestRestCatalog.StatusException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Interleaves every kind of write with faults. After each step the table equals a model, and each
 * retained snapshot has its files. At the end each one has the rows of its time.
 */
class RandomCommitFaultTest extends CommitFixture {
  private static final int STEP_COUNT = 20;

  private enum Write {
    INSERT,
    OVERWRITE,
    REPLACE_PARTITIONS,
    TRUNCATE,
    ADD_COLUMN,
    OPTIMIZE,
    VACUUM,
    REPLACE,
    RECREATE,
    DELETE,
    UPDATE,
    MERGE
  }

  private enum Fault {
    NONE,
    LOST_RESPONSE,
    DELAYED_REQUEST,
    REPEATED_REQUEST,
    CONFLICTING_COPY,
    OTHER_COMMIT,
    FAILOVER
  }

  /** The day is the partition. */
  private record Row(int id, int day, int v) {}

  private final Queue<Supplier<Object>> delayedRequests = new ConcurrentLinkedQueue<>();
  private final Map<Long, List<Row>> rowsBySnapshot = new HashMap<>();
  private List<Row> rows = new ArrayList<>();
  private Random random;
  private String name;
  private String options;

  @ParameterizedTest
  @CsvSource({
    "lake.db.t, 1, 11",
    "lake.db.t, 2, 12",
    "lake.db.t, 3, 13",
    "t, 1, 14",
    "t, 2, 15",
    "t, 3, 16"
  })
  void appliesEachWriteOnce(String tableName, int formatVersion, long seed) throws IOException {
    random = new Random(seed + Long.getLong("seedOffset", 0));
    name = tableName;
    options = "PARTITIONED BY (day) WITH ('format-version' = %d)".formatted(formatVersion);
    runSql("CREATE TABLE %s (id INTEGER, day INTEGER, v INTEGER) %s".formatted(name, options));
    List<Write> writes =
        new ArrayList<>(
            EnumSet.range(Write.INSERT, formatVersion == 1 ? Write.RECREATE : Write.MERGE));
    writes.addAll(Collections.nCopies(4, Write.INSERT));
    while (writes.size() < STEP_COUNT) {
      writes.add(chooseElement(writes));
    }
    Collections.shuffle(writes, random);
    for (int step = 0; step < writes.size(); step++) {
      String sql = applyWrite(writes.get(step), new Row(step, random.nextInt(3), 0));
      runWithFault(writes.get(step), sql);
      verifyTable(sql);
      if (random.nextBoolean()) {
        releaseDelayedRequests();
        if (isExternal() && random.nextInt(3) == 0) {
          long snapshotId = chooseElement(listKnownSnapshotIds());
          loadTable("t").manageSnapshots().setCurrentSnapshot(snapshotId).commit();
          rows = new ArrayList<>(rowsBySnapshot.get(snapshotId));
        }
      }
    }
    releaseDelayedRequests();
    verifyTable("the delayed requests");
    for (long snapshotId : listKnownSnapshotIds()) {
      assertThat(selectRows("AT (VERSION => " + snapshotId + ")"))
          .isEqualTo(formatRows(rowsBySnapshot.get(snapshotId)));
    }
  }

  /** Changes the model, and returns the statement that has the same effect. */
  private String applyWrite(Write write, Row row) {
    String values = "SELECT %d AS id, %d AS day, 0 AS v".formatted(row.id(), row.day());
    UnaryOperator<Row> increment =
        other -> other.day() == row.day() ? new Row(other.id(), other.day(), other.v() + 1) : other;
    switch (write) {
      case OVERWRITE, REPLACE_PARTITIONS, TRUNCATE ->
          rows.removeIf(other -> other.day() == row.day());
      case RECREATE -> rows.clear();
      case DELETE -> rows.removeIf(other -> other.id() % 3 == row.day());
      case UPDATE, MERGE -> rows.replaceAll(increment);
      default -> {}
    }
    if (EnumSet.of(
                Write.INSERT,
                Write.OVERWRITE,
                Write.REPLACE_PARTITIONS,
                Write.REPLACE,
                Write.RECREATE)
            .contains(write)
        || (write == Write.MERGE && rows.stream().noneMatch(other -> other.day() == row.day()))) {
      rows.add(row);
    }
    String template =
        switch (write) {
          case INSERT -> "INSERT INTO $name BY NAME $values";
          case OVERWRITE -> "INSERT OVERWRITE $name PARTITION (day = $day) (id, v) VALUES ($id, 0)";
          case REPLACE_PARTITIONS -> "INSERT OVERWRITE $name BY NAME $values";
          case TRUNCATE -> "TRUNCATE $name PARTITION (day = $day)";
          case ADD_COLUMN -> "ALTER TABLE $name ADD IF NOT EXISTS c$id INTEGER";
          case OPTIMIZE -> "OPTIMIZE $name";
          case VACUUM -> "VACUUM $name RETAIN 0 DAYS";
          case REPLACE ->
              "CREATE OR REPLACE TABLE $name "
                  + options
                  + " AS SELECT id, day, v FROM $name UNION ALL $values";
          case RECREATE -> "CREATE TABLE $name " + options + " AS $values";
          case DELETE -> "DELETE FROM $name WHERE id % 3 = $day";
          case UPDATE -> "UPDATE $name SET v = v + 1 WHERE day = $day";
          case MERGE ->
              "MERGE INTO $name a USING ($values) s ON a.day = s.day WHEN MATCHED THEN UPDATE SET v = a.v + 1 WHEN NOT MATCHED THEN INSERT (id, day, v) VALUES (s.id, s.day, 0)";
        };
    return template
        .replace("$name", name)
        .replace("$values", values)
        .replace("$day", Integer.toString(row.day()))
        .replace("$id", Integer.toString(row.id()));
  }

  private void runWithFault(Write write, String sql) throws IOException {
    if (write == Write.RECREATE) {
      runWithCatalogFault("DROP TABLE " + name);
    }
    if (write == Write.INSERT && random.nextBoolean()) {
      resumeWithBackup(stopDuringTasks(name, sql));
    } else if (write == Write.VACUUM && loadMetadata(name).snapshots().size() == 1) {
      // It sends no request.
      runSql(sql);
    } else {
      runWithCatalogFault(sql);
    }
  }

  private void runWithCatalogFault(String sql) throws IOException {
    switch (isExternal() ? chooseElement(List.of(Fault.values())) : Fault.NONE) {
      case NONE -> {}
      case LOST_RESPONSE ->
          server.interceptNextCommit(commit -> {
            var _ = commit.get();
            delayedRequests.add(commit);
            return loseResponse();
          });
      case DELAYED_REQUEST ->
          server.interceptNextCommit(commit -> {
            delayedRequests.add(commit);
            return loseResponse();
          });
      case REPEATED_REQUEST ->
          server.interceptNextCommit(commit -> {
            var _ = commit.get();
            return commit.get();
          });
      case CONFLICTING_COPY ->
          server.interceptNextCommit(first -> {
            server.interceptNextCommit(second -> {
              var _ = first.get();
              return second.get();
            });
            throw new StatusException(503);
          });
      case OTHER_COMMIT ->
          server.interceptNextCommit(commit -> {
            if (server.catalog.tableExists(TableIdentifier.of("db", "t"))) {
              loadTable("t").newFastAppend().commit();
            }
            delayedRequests.add(commit);
            return loseResponse();
          });
      case FAILOVER -> {
        resumeWithBackup(stopDuringCommit(sql, delayedRequests::add));
        return;
      }
    }
    runSql(sql);
  }

  private void resumeWithBackup(QueryId queryId) throws IOException {
    Path backup = backUpStore();
    startCluster();
    awaitRows(queryId);
    if (random.nextBoolean()) {
      inspectBackup(backup, queryId);
    } else {
      restoreStore(backup);
      awaitRows(queryId);
    }
  }

  private void releaseDelayedRequests() {
    while (!delayedRequests.isEmpty()) {
      // The table shows whether the catalog has refused the request.
      var _ = catchThrowable(delayedRequests.remove()::get);
    }
  }

  private void verifyTable(String description) throws IOException {
    assertThat(selectRows("")).as(description).isEqualTo(formatRows(rows));
    assertFilesExist(name);
    rowsBySnapshot.put(loadMetadata(name).currentSnapshot().snapshotId(), List.copyOf(rows));
  }

  private List<Long> listKnownSnapshotIds() {
    return loadMetadata(name).snapshots().stream()
        .map(Snapshot::snapshotId)
        .filter(rowsBySnapshot::containsKey)
        .toList();
  }

  private String selectRows(String version) {
    return runSql("SELECT id, day, v FROM %s %s ORDER BY id".formatted(name, version));
  }

  private static String formatRows(List<Row> rows) {
    return rows.stream().map(row -> List.of(row.id(), row.day(), row.v())).toList().toString();
  }

  private boolean isExternal() {
    return name.startsWith("lake.");
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
