package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.sun.net.httpserver.HttpServer;
import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.cli.client.AccessClient;
import dev.waybill.cli.client.LeaderConnection;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.access.AuditEvent;
import dev.waybill.coordinator.access.Grant;
import dev.waybill.coordinator.access.PoolInfo;
import dev.waybill.coordinator.access.Privilege;
import dev.waybill.coordinator.access.UserInfo;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.query.StageInfo;
import dev.waybill.coordinator.query.TableInfo;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.TestRuns;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every right against every interface, on a cluster of separate processes with a standby. */
class AccessControlTest {
  private enum Interface {
    QUERY,
    RUN,
    CHECK,
    RUN_CHECK,
    JDBC
  }

  private static final Map<String, String> TOKENS = new HashMap<>();

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static WaybillClient administrator;
  private static List<LocalClusterStatus.Coordinator> coordinators;

  @BeforeAll
  static void startCluster() throws IOException {
    try (var database = new DuckDb(1)) {
      database.writeParquet("SELECT 1 AS v", directory.resolve("data/salaries.parquet"));
      database.writeParquet("SELECT 2 AS v", directory.resolve("uploads/own.parquet"));
    }
    UploadedTables.createTables(
        directory.resolve("uploads/own.parquet"),
        directory.resolve("data/salaries.parquet"),
        directory.resolve("private"));
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"), directory.resolve("data"), 1, "--coordinators=2");
    coordinators = cluster.getStatus().coordinators();
    administrator = cluster.createClient();
    Stream.of(
            "CREATE TABLE team.ledger AS SELECT 1 AS v",
            "CREATE VIEW team.pay AS FROM salaries",
            "CREATE VIEW hidden AS FROM team.ledger")
        .forEach(sql -> runQuery(administrator, sql));
    addUser("none", Privilege.ADMIN, "teamwork.*");
    for (Privilege privilege : Privilege.values()) {
      addUser(privilege.name().toLowerCase(Locale.ROOT), privilege, "Team.*");
    }
    addUser("auditor", Privilege.READ, "*");
    addUser("uploader", Privilege.READ, directory.resolve("uploads").toString());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FROM TEAM.Ledger                                       | read write admin auditor
          DESCRIBE team.ledger                                   | read write admin auditor
          EXPLAIN SELECT count(*) FROM main.salaries             | auditor
          SELECT (SELECT max(v) FROM salaries) FROM team.ledger  | auditor
          FROM team.pay                                          | auditor
          FROM hidden                                            | auditor
          FROM team.ledger AT (TIMESTAMP => now())               | read write admin auditor
          INSERT INTO team.ledger VALUES (2)                     | write admin
          DELETE FROM team.ledger WHERE v = 2                    | write admin
          CREATE OR REPLACE VIEW team.copy AS FROM team.ledger   | write admin
          CREATE OR REPLACE TABLE team.stolen AS FROM salaries   | ''
          CREATE OR REPLACE TABLE outside AS SELECT 1            | ''
          DROP TABLE IF EXISTS team.absent                       | write admin
          CREATE SCHEMA IF NOT EXISTS team                       | write admin
          DROP SCHEMA IF EXISTS other CASCADE                    | ''
          ALTER TABLE team.ledger RENAME TO main.ledger          | ''
          ALTER VIEW hidden RENAME TO team.exposed               | ''
          FROM information_schema.columns                        | none read write admin auditor
          """)
  void enforcesRightsOnEveryInterface(String sql, String allowedUsers) {
    for (Interface clientInterface : Interface.values()) {
      for (String user : List.of("none", "read", "write", "admin", "auditor")) {
        ThrowingCallable call = () -> sendStatement(clientInterface, user, sql);
        if (List.of(allowedUsers.split(" ")).contains(user)) {
          assertThatCode(call)
              .as("%s through %s", user, clientInterface)
              .doesNotThrowAnyException();
        } else {
          assertThatThrownBy(call, "%s through %s", user, clientInterface)
              .hasStackTraceContaining("User " + user + " lacks");
        }
      }
    }
  }

  @Test
  void listsOnlyReadableNames() throws SQLException {
    WaybillClient client = createClient("none");

    assertThat(client.listTables()).isEmpty();
    assertThat(
            runQuery(
                    client,
                    "FROM information_schema.tables FULL JOIN information_schema.columns USING (table_name)")
                .requireResult()
                .rowCount())
        .isZero();
    assertThat(runQuery(client, "SHOW TABLES").requireResult().rowCount()).isZero();
    assertThat(createClient("read").listTables())
        .map(TableInfo::name)
        .contains("team.ledger")
        .doesNotContain("salaries", "hidden");
    try (Connection connection = openConnection("none")) {
      assertThat(connection.getMetaData().getColumns(null, null, "%", "%").next()).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"read, tables/ledger, 200", "none, tables/ledger, 403", "none, tables, 404"})
  void enforcesRightsInTheRestCatalog(String user, String path, int expectedStatus)
      throws Exception {
    try (var client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create(getLeader().url() + "/iceberg/v1/namespaces/team/" + path))
              .header("Authorization", "Bearer " + TOKENS.get(user))
              .build();

      assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(expectedStatus);
    }
  }

  @Test
  void keepsQueriesAndResultsToTheirOwnerWhileTheRightLasts() {
    WaybillClient owner = addUser("owner", Privilege.READ, "salaries");
    RunInfo run = executeRun(owner, TestRuns.createRequest("a&b + c/1", "s0: FROM salaries"));
    QueryId queryId = run.statements().getFirst().queryId();
    WaybillClient other = createClient("auditor");
    Path file = directory.resolve("result.parquet");

    assertThat(other.listQueries()).noneMatch(query -> query.queryId().equals(queryId));
    assertThat(owner.streamQueryHistory("")).map(QueryInfo::queryId).containsExactly(queryId);
    assertThat(owner.getTimeline(run.submissionId()).criticalPath()).containsExactly("s0");
    assertThat(owner.listSubmissions(run.runId())).hasSize(1);
    assertThat(other.listSubmissions(run.runId())).isEmpty();
    assertThat(other.listRuns())
        .noneMatch(listed -> listed.submissionId().equals(run.submissionId()));
    assertDenied(
        () -> other.getQuery(queryId),
        () -> other.downloadResult(queryId, file),
        () -> other.cancelQuery(queryId),
        () -> other.deleteQuery(queryId),
        () -> other.getRun(run.submissionId()),
        () -> other.getTimeline(run.submissionId()),
        () -> other.compareRun(executeRun(other, "SELECT 1").submissionId(), run.submissionId()),
        () -> other.cancelRun(run.submissionId()));
    owner.downloadResult(queryId, file);
    administrator.downloadResult(queryId, file);
    administrator.getAccess().changeGrant("owner", null, "public.salaries");
    assertDenied(() -> owner.downloadResult(queryId, file));
  }

  /** The administrator reads each table first, so that its snapshot is cached. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          uploads/own.parquet                              |
          uploads/delta                                    |
          uploads/iceberg                                  |
          uploads/iceberg/metadata/v2.metadata.json        |
          data/salaries.parquet                            | has no grant
          uploads/../data/salaries.parquet                 | has no grant
          uploads/link.parquet                             | has no grant
          uploads/file_link                                | The symbolic link
          uploads/directory_link                           | The symbolic link
          uploads/text_link                                | The symbolic link
          uploads/internal_link                            | The symbolic link
          uploads/delta_clone                              | outside that directory
          uploads/delta_vector                             | outside that directory
          uploads/iceberg_deletes                          | outside that directory
          """)
  void confinesAddedTablesOnEveryInterface(String path, String expectedDenial) {
    Map<String, String> tables = Map.of("added", directory + "/" + path);
    String sql = "FROM added";
    administrator.checkQuery(createQuery("DESCRIBE added", tables));

    for (Interface clientInterface : EnumSet.complementOf(EnumSet.of(Interface.JDBC))) {
      ThrowingCallable call = () -> sendStatement(clientInterface, "uploader", sql, tables);
      if (expectedDenial == null) {
        assertThatCode(call).as("through %s", clientInterface).doesNotThrowAnyException();
      } else {
        assertThatThrownBy(call, "through %s", clientInterface)
            .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED)
            .hasMessageContaining(expectedDenial);
      }
    }
  }

  /** Planning opens no data file of these tables, so only a worker can refuse the link. */
  @ParameterizedTest
  @CsvSource({"delta_link", "iceberg_link", "iceberg_link/metadata/v2.metadata.json"})
  void refusesLinkWhenWorkerOpensFile(String path) {
    QueryRequest query = createQuery("FROM added", Map.of("added", directory + "/uploads/" + path));
    throwIfPresent(administrator.runQuery(query, _ -> {}).error());
    createClient("uploader").checkQuery(query);

    for (Interface clientInterface : List.of(Interface.QUERY, Interface.RUN)) {
      assertThatThrownBy(
              () -> sendStatement(clientInterface, "uploader", query.sql(), query.extraTables()))
          .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED)
          .hasMessageContaining("The symbolic link");
    }
  }

  @Test
  void refusesSavedResultsAsAnAddedTable() {
    assertDenied(() ->
        sendStatement(
            Interface.QUERY,
            "uploader",
            "FROM added",
            Map.of("added", directory + "/cluster/store/results")));
  }

  @Test
  void printsTheTimelineAndComparesWithTheSameUsersPreviousRun() {
    WaybillClient client = addUser("nightly", Privilege.READ, "salaries");
    String[] statements = {
      "load: SELECT 1", "report: -- depends_on: load\nSELECT 2", "removed: SELECT 3"
    };
    executeRun(client, TestRuns.createRequest("monday", statements));
    executeRun(administrator, TestRuns.createRequest("unrelated", statements));
    executeRun(
        client,
        TestRuns.createRequest(
            "tuesday",
            statements[0],
            statements[1],
            "added: -- depends_on: report\nSELECT error('x')"));

    assertThat(runCommand("runs", "timeline", "tuesday"))
        .containsPattern("added +\\| FAILED .*#")
        .contains("Critical path (#): load -> report -> added");
    assertThat(runCommand("runs", "compare", "tuesday"))
        .containsSubsequence(
            "baseline | monday",
            "added",
            "USER_ERROR",
            "absent",
            "load",
            "Only in the baseline: removed")
        .containsPattern("report .*[+-]\\d+\\.\\d\\d s");
    assertThat(runCommand("runs", "compare", "tuesday", "--baseline=unrelated", "--json"))
        .contains("\"run_id\": \"unrelated\"");
    assertThat(runCommand("query", "list", "--history=2"))
        .containsSubsequence("added", "report")
        .doesNotContain("load");
  }

  @Test
  void limitsAdministrationToTheGrantedTargetsAndPools() {
    WaybillClient client = addUser("newcomer", Privilege.READ, "other");
    AccessClient teamAdmin = createClient("admin").getAccess();
    administrator.getAccess().putPool(new PoolInfo("adhoc", 1, 0, 0));
    administrator.getAccess().putUser("newcomer", List.of("adhoc"));

    teamAdmin.changeGrant("newcomer", Privilege.READ, "team.ledger");

    assertThat(runQuery(client, "FROM team.ledger").pool()).isEqualTo("adhoc");
    assertThat(teamAdmin.listUsers()).map(UserInfo::name).containsExactly("admin");
    assertDenied(
        () -> teamAdmin.changeGrant("admin", Privilege.READ, "*"),
        () -> teamAdmin.changeGrant("admin", Privilege.READ, "/"),
        () -> createClient("write").getAccess().changeGrant("newcomer", Privilege.READ, "team.pay"),
        () -> teamAdmin.putUser("admin", List.of("adhoc")),
        () -> teamAdmin.deleteUser("newcomer"),
        () -> teamAdmin.createToken("auditor", null),
        () -> teamAdmin.revokeToken("auditor", "0"),
        () -> teamAdmin.putPool(new PoolInfo("adhoc", 9, 0, 0)),
        teamAdmin::streamAuditEvents,
        () ->
            client.submitQuery(
                QueryRequest.of("SELECT 1", new QuerySettings(Map.of("query.pool", "default")))));
  }

  @Test
  void keepsUsersRevocationsAndTheAuditLogAcrossAFailover() throws Exception {
    String revokedToken = runCommand("users", "add", "intern").strip();
    TOKENS.put("revoked", revokedToken);
    runCommand(
        "users",
        "revoke-token",
        "intern",
        createClient("revoked").getAccess().listUsers().getFirst().tokens().getFirst().tokenId());
    TOKENS.put(
        "expired", administrator.getAccess().createToken("intern", Duration.ofMillis(1)).secret());
    WaybillClient intern = addUser("intern", Privilege.WRITE, "scratch");
    runQuery(intern, "CREATE TABLE scratch AS SELECT 1");
    runQuery(intern, "DROP TABLE scratch");
    executeRun(intern, Collections.nCopies(600, "SELEC").toArray(String[]::new));

    LocalClusterStatus.Coordinator standby =
        coordinators.get(1 - coordinators.indexOf(getLeader()));
    assertThatThrownBy(() -> openConnection("revoked", standby))
        .hasStackTraceContaining("UNAUTHENTICATED");
    try (Connection connection = openConnection("intern", standby)) {
      assertThatThrownBy(() -> connection.createStatement().execute("FROM salaries"))
          .hasStackTraceContaining("User intern lacks");
      verifyStatementAcrossFailover(connection);
    }
    cluster.startMissingProcesses();

    assertThat(intern.listTables()).isEmpty();
    coordinators = cluster.getStatus().coordinators();
    for (String user : List.of("revoked", "expired")) {
      assertThatThrownBy(createClient(user)::listTables)
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
      assertThatThrownBy(() -> openConnection(user)).hasStackTraceContaining("UNAUTHENTICATED");
    }
    assertThat(runCommand("audit", "--table", "scratch"))
        .containsPattern("intern +\\| DROP +\\| scratch +\\| SUCCEEDED");
    List<Long> sequences =
        administrator.getAccess().streamAuditEvents().map(AuditEvent::sequence).toList();
    assertThat(sequences.reversed())
        .isEqualTo(LongStream.range(0, sequences.size()).boxed().toList());
    try (Stream<Path> files = Files.walk(directory.resolve("cluster/store/audit"))) {
      assertThat(files.filter(Files::isRegularFile)).hasSizeGreaterThan(1);
    }
  }

  /** The paused worker keeps the second execution running until the leader is killed. */
  @Test
  void checksTheRightsOfEachReaderOfCachedBuckets() {
    String sql = "SELECT count(*) FROM salaries a JOIN salaries b USING (v)";
    var settings =
        new QuerySettings(
            Map.of("reuse.buckets", "true", "join.broadcast", "false", "shuffle.partitions", "2"));
    Function<WaybillClient, QueryInfo> runner =
        client -> client.runQuery(QueryRequest.of(sql, settings), _ -> {});
    assertThat(runner.apply(administrator).stages()).anyMatch(StageInfo::fillsBuckets);

    assertThat(runner.apply(createClient("auditor")).stages())
        .isNotEmpty()
        .noneMatch(StageInfo::fillsBuckets);
    assertDenied(() -> throwIfPresent(runner.apply(createClient("read")).error()));
  }

  /** The last column is the stored target, or the error. DIRECTORY is the test's directory. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          main.*   | salaries                      | salaries
          main.*   | MAIN.Salaries                 | salaries
          public.* | public.salaries               | salaries
          main.*   | Public.*                      | main.*
          salaries | main.salaries                 | salaries
          team.*   | main.team.*                   | team.*
          team.*   | PUBLIC.Team.Ledger            | team.ledger
          *        | DIRECTORY/uploads             | DIRECTORY/uploads
          *        | DIRECTORY/uploads/            | DIRECTORY/uploads/
          *        | file://DIRECTORY/uploads      | file://DIRECTORY/uploads
          *        | DIRECTORY/data/../uploads     | DIRECTORY/data/../uploads
          *        | DIRECTORY/upload              | DIRECTORY/upload
          *        | s3://bucket/prefix            | s3://bucket/prefix
          salaries | main.*                        | PERMISSION_DENIED
          team.*   | public.*                      | PERMISSION_DENIED
          team.*   | teamwork.*                    | PERMISSION_DENIED
          main.*   | *                             | PERMISSION_DENIED
          main.*   | team.*                        | PERMISSION_DENIED
          main.*   | main.team.*                   | PERMISSION_DENIED
          main.*   | public.team.ledger            | PERMISSION_DENIED
          main.*   | DIRECTORY/uploads             | PERMISSION_DENIED
          main.*   | FILE://DIRECTORY/uploads      | PERMISSION_DENIED
          main.*   | s3a://bucket/prefix           | PERMISSION_DENIED
          main.*   | main.main.team.*              | INVALID_ARGUMENT
          main.*   | public.MAIN.team.ledger       | INVALID_ARGUMENT
          main.*   | main.public.team.*            | INVALID_ARGUMENT
          main.*   | main.main./                   | INVALID_ARGUMENT
          main.*   | main./                        | INVALID_ARGUMENT
          main.*   | main.file://DIRECTORY/uploads | INVALID_ARGUMENT
          """)
  void grantsExactlyTheTargetThatItAuthorizes(
      String grantorTarget, String target, String expected) {
    String grantee = "grantee" + TOKENS.size();
    AccessClient grantor =
        addUser("grantor" + TOKENS.size(), Privilege.ADMIN, grantorTarget).getAccess();
    WaybillClient client = addUser(grantee, Privilege.READ, "other");
    administrator.getAccess().changeGrant(grantee, null, "other");
    String targetText = target.replace("DIRECTORY", directory.toString());
    ThrowingCallable grant = () -> grantor.changeGrant(grantee, Privilege.READ, targetText);

    if (expected.matches("[A-Z_]+")) {
      assertThatThrownBy(grant).hasFieldOrPropertyWithValue("code", ErrorCode.valueOf(expected));
    } else {
      assertThatCode(grant).doesNotThrowAnyException();
      assertThat(client.getAccess().listUsers().getFirst().grants())
          .containsExactly(
              new Grant(Privilege.READ, expected.replace("DIRECTORY", directory.toString())));
    }

    BiConsumer<QueryRequest, Boolean> verifier =
        (query, isAllowed) -> {
          if (isAllowed) {
            client.checkQuery(query);
          } else {
            assertDenied(() -> client.checkQuery(query));
          }
        };
    for (String prefix : List.of("", "main.", "PUBLIC.")) {
      verifier.accept(
          createQuery("FROM " + prefix + "salaries", Map.of()),
          List.of("salaries", "main.*").contains(expected));
      verifier.accept(
          createQuery("FROM \"" + prefix + "Team.ledger\"", Map.of()),
          expected.startsWith("team."));
    }
    for (String scheme : List.of("", "file:", "file://", "FILE://")) {
      for (String path : List.of("uploads/own", "uploads//./own", "uploads/../data/salaries")) {
        verifier.accept(
            createQuery(
                "FROM added",
                Map.of("added", "%s%s/%s.parquet".formatted(scheme, directory, path))),
            expected.contains("uploads") && path.endsWith("own"));
      }
    }
  }

  @Test
  void refusesARunIdThatSeveralOtherUsersHave() {
    for (String user : List.of("read", "write")) {
      executeRun(createClient(user), TestRuns.createRequest("ambiguous", "s0: SELECT 1"));
    }

    assertThat(
            CommandProcess.run("runs", "cancel", "ambiguous", "--cluster", cluster.getDirectory())
                .errorOutput())
        .contains("use a submission id");
  }

  @Test
  void refusesTheResultOfAnAddedTableAfterItsLocationIsRevoked() {
    String location = directory + "/uploads";
    WaybillClient client = addUser("visitor", Privilege.READ, location);
    Map<String, String> tables = Map.of("Added", location + "/own.parquet");
    QueryId readerId = client.runQuery(createQuery("FROM main.ADDED", tables), _ -> {}).queryId();
    QueryId constantId = client.runQuery(createQuery("SELECT 1", tables), _ -> {}).queryId();
    Path file = directory.resolve("added.parquet");
    client.downloadResult(readerId, file);

    administrator.getAccess().changeGrant("visitor", null, location);

    client.downloadResult(constantId, file);
    assertDenied(() -> client.downloadResult(readerId, file));
    assertDenied(() -> client.getResultLocations(readerId, 0));
  }

  @Test
  void requiresRightsOnThePathsOfAStatement() {
    String location = directory + "/exports";
    String write = "INSERT OVERWRITE DIRECTORY '%s/a' USING json SELECT 1 AS v".formatted(location);
    String read = "FROM read_files('%s/a', format => 'json')".formatted(location);
    WaybillClient writer = addUser("exporter", Privilege.WRITE, location);
    WaybillClient reader = addUser("importer", Privilege.READ, location);
    runQuery(writer, write);
    runQuery(
        administrator,
        "CREATE TABLE exported (v INT) USING json LOCATION '%s/a'".formatted(location));
    WaybillClient tableUser = addUser("consumer", Privilege.WRITE, "exported");
    QueryId readerId = reader.runQuery(createQuery(read, Map.of()), _ -> {}).queryId();
    Path file = directory.resolve("exported.parquet");
    reader.downloadResult(readerId, file);

    assertDenied(
        () -> runQuery(reader, write),
        () -> runQuery(reader, "FROM read_parquet('%s/../data/salaries')".formatted(location)),
        () -> runQuery(reader, "FROM read_parquet('salaries')"),
        () -> runQuery(writer, write.replace("/exports/", "/exports2/")),
        () -> runQuery(writer, "INSERT INTO exported VALUES (2)"),
        () -> runQuery(tableUser, "FROM exported"),
        () -> runQuery(tableUser, "INSERT INTO exported VALUES (2)"));
    administrator.getAccess().changeGrant("importer", null, location);
    assertDenied(() -> reader.downloadResult(readerId, file));
    runQuery(administrator, "DROP TABLE exported");
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 3000})
  void auditsEveryTableThatAStatementMayRead(int unusedNameCount) {
    String user = "reader" + unusedNameCount;
    String unusedNames =
        IntStream.range(0, unusedNameCount)
            .mapToObj(index -> "unused" + index)
            .collect(Collectors.joining(", "));

    runQuery(
        addUser(user, Privilege.READ, "*"),
        "WITH unused AS (FROM %s) FROM salaries".formatted(unusedNames));

    assertThat(runCommand("audit", "--user", user, "--table=salaries")).contains("QUERY");
  }

  @Test
  void auditsRenamesDroppedSchemasAndRefusedChecks() {
    WaybillClient client = addUser("mover", Privilege.WRITE, "moves.*");
    executeRun(
        client,
        "CREATE TABLE moves.a (v INT); ALTER TABLE moves.a RENAME TO b; DROP SCHEMA moves CASCADE");
    assertDenied(() -> sendStatement(Interface.RUN_CHECK, "mover", "FROM salaries"));

    assertThat(runCommand("audit", "--user=mover", "--table=main.moves.a"))
        .contains("RENAME", "DROP SCHEMA");
    assertThat(runCommand("audit", "--user=mover"))
        .containsPattern("CHECK.*PERMISSION_DENIED.*salaries");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE main.main.salaries AS SELECT 2",
        "CREATE VIEW public.public.team.ledger AS SELECT 2",
        "ALTER VIEW hidden RENAME TO main.public.salaries"
      })
  void refusesANameThatWouldHideAnother(String sql) {
    assertThatThrownBy(() -> administrator.checkQuery(createQuery(sql, Map.of())))
        .hasMessageContaining("would hide");
  }

  @Test
  void refusesTheDelayedCopyOfAGrantAfterItsRevocation() throws Exception {
    WaybillClient client = addUser("delayed", Privilege.READ, "other");
    List<HttpRequest> requests = new CopyOnWriteArrayList<>();
    try (var httpClient = HttpClient.newHttpClient()) {
      changeThroughProxy(
          access -> access.changeGrant("delayed", Privilege.READ, "team.ledger"), requests::add);
      runQuery(client, "FROM team.ledger");
      administrator.getAccess().changeGrant("delayed", null, "team.ledger");

      HttpRequest delayed = requests.getLast();
      httpClient.send(delayed, HttpResponse.BodyHandlers.discarding());
      // The version alone refuses a copy whose request id the log no longer has.
      httpClient.send(
          HttpRequest.newBuilder(delayed, (_, _) -> true)
              .uri(URI.create(delayed.uri().toString().replace("request_id=", "request_id=other")))
              .build(),
          HttpResponse.BodyHandlers.discarding());
    }

    assertDenied(() -> runQuery(client, "FROM team.ledger"));
  }

  @Test
  void appliesAChangeOnceIfItsResponseIsLost() throws IOException {
    WaybillClient client = addUser("repeated", Privilege.READ, "other");

    changeWithLostResponse(
        access -> access.changeGrant("repeated", Privilege.READ, "team.ledger"),
        () -> administrator.getAccess().changeGrant("repeated", null, "team.ledger"));
    changeWithLostResponse(access -> access.changeGrant("repeated", null, "other"), () -> {});
    changeWithLostResponse(
        access -> TOKENS.put("repeated", access.createToken("repeated", null).secret()), () -> {});

    assertDenied(() -> runQuery(client, "FROM team.ledger"));
    assertThat(createClient("repeated").getAccess().listUsers().getFirst().tokens()).hasSize(2);
  }

  @Test
  void returnsTheSameTokenForAnIdenticalRequest() throws Exception {
    administrator.getAccess().putUser("resent", List.of());
    String url =
        "/v1/users/resent/tokens?request_id=resent&if_version="
            + sendHttpRequest("GET", "/v1/access-version").get("version").getAsString();
    JsonObject token = sendHttpRequest("POST", url);

    assertThat(sendHttpRequest("POST", url)).isEqualTo(token);
    TOKENS.put("resent", token.get("secret").getAsString());
    assertThat(createClient("resent").getAccess().listUsers().getFirst().tokens()).hasSize(1);
    administrator.getAccess().revokeToken("resent", token.get("token_id").getAsString());
    assertThat(sendHttpRequest("POST", url).toString()).contains("has since been revoked");
  }

  @Test
  void answersAnOutdatedVersionWithANonRetryableConflict() throws Exception {
    String version = sendHttpRequest("GET", "/v1/access-version").get("version").getAsString();
    administrator.getAccess().putUser("outdated", List.of());

    HttpResponse<String> response =
        fetchHttpResponse("DELETE", "/v1/users/outdated?if_version=" + version);

    assertThat(response.statusCode()).isEqualTo(409);
    JsonObject error = JsonParser.parseString(response.body()).getAsJsonObject();
    assertThat(error.get("code").getAsString()).isEqualTo("ACCESS_VERSION_CHANGED");
    assertThat(error.get("is_retryable").getAsBoolean()).isFalse();
    assertThat(administrator.getAccess().listUsers()).extracting("name").contains("outdated");
  }

  @Test
  void createsNoTokenOfALaterUserForARepeatedRequest() {
    administrator.getAccess().putUser("replaced", List.of());

    assertThatThrownBy(() ->
            changeWithLostResponse(
                access -> access.createToken("replaced", null),
                () -> {
                  administrator.getAccess().deleteUser("replaced");
                  administrator.getAccess().putUser("replaced", List.of());
                }))
        .hasMessageContaining("has since been revoked");
  }

  @Test
  void givesANewUserNoneOfTheWorkOfARemovedOneWithItsName() {
    WaybillClient former = addUser("reused", Privilege.READ, "team.ledger");
    QueryId queryId = runQuery(former, "SELECT 'private'").queryId();
    RunInfo formerRun =
        executeRun(
            former,
            TestRuns.createRequest(
                "night", "a: CREATE TEMP TABLE kept AS FROM team.ledger", "b: FROM kept"));
    administrator.getAccess().deleteUser("reused");

    WaybillClient successor = addUser("reused", Privilege.READ, "salaries");

    assertDenied(() -> successor.getQueryForDownload(queryId));
    assertThat(successor.listRuns()).isEmpty();
    RunInfo run = executeRun(successor, TestRuns.createRequest("night", "b: FROM kept"));
    assertThat(formerRun.statements().getLast().error()).isNull();
    assertThat(run.statements().getFirst().error()).isNotNull();
    successor.getQueryForDownload(runQuery(successor, "FROM salaries").queryId());
    assertThat(runCommand("audit", "--user=reused")).contains("private", "reused#2");
    String tokenId = successor.getAccess().listUsers().getFirst().tokens().getFirst().tokenId();
    successor.getAccess().revokeToken("reused", tokenId);
  }

  @Test
  void repeatsNoWriteOfARemovedUserWithTheSameName() {
    runQuery(administrator, "CREATE TABLE loads (v INTEGER)");
    String load = "a: INSERT INTO loads VALUES (1)";
    executeRun(addUser("loader", Privilege.WRITE, "loads"), TestRuns.createRequest("load", load));
    administrator.getAccess().deleteUser("loader");
    WaybillClient successor = addUser("loader", Privilege.WRITE, "loads");

    RunInfo retry = executeRun(successor, TestRuns.createRequest("load", load, "b: FROM loads"));
    RunInfo edited = executeRun(successor, TestRuns.createRequest("load", load + ", (2)"));

    assertThat(TestRuns.describeOutcomes(retry)).containsExactly("a reused", "b executed");
    assertThat(retry.statements().getLast().rowCount()).isEqualTo(1);
    assertThat(TestRuns.describeOutcomes(edited)).containsExactly("a WRITE_ALREADY_COMMITTED");
    runQuery(administrator, "CREATE OR REPLACE TABLE loads (v INTEGER)");
    assertThat(
            TestRuns.describeOutcomes(executeRun(successor, TestRuns.createRequest("load", load))))
        .containsExactly("a WRITE_ALREADY_COMMITTED");
    runQuery(administrator, "DROP TABLE loads");
  }

  private static JsonObject sendHttpRequest(String method, String path) throws Exception {
    return JsonParser.parseString(fetchHttpResponse(method, path).body()).getAsJsonObject();
  }

  private static HttpResponse<String> fetchHttpResponse(String method, String path)
      throws Exception {
    String secret = LocalFiles.readSecret(Path.of(cluster.getStatus().clientSecretFile()));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(getLeader().url() + path))
            .header("Authorization", "Bearer " + secret)
            .method(method, HttpRequest.BodyPublishers.ofString(method.equals("GET") ? "" : "{}"))
            .build();
    try (var client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString());
    }
  }

  /** Runs {@code interlude} after the first copy of {@code change} has applied. */
  private static void changeWithLostResponse(Consumer<AccessClient> change, Runnable interlude)
      throws IOException {
    var isLost = new AtomicBoolean();
    changeThroughProxy(
        change,
        request -> {
          if (request.method().equals("GET") || isLost.getAndSet(true)) {
            return true;
          }
          interlude.run();
          return false;
        });
  }

  /** The client receives the response to a request only if {@code isAnswered} accepts it. */
  private static void changeThroughProxy(
      Consumer<AccessClient> change, Predicate<HttpRequest> isAnswered) throws IOException {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (var httpClient = HttpClient.newHttpClient()) {
      proxy.createContext(
          "/",
          exchange -> {
            try (exchange) {
              HttpRequest request =
                  HttpRequest.newBuilder(URI.create(getLeader().url() + exchange.getRequestURI()))
                      .header(
                          "Authorization", exchange.getRequestHeaders().getFirst("Authorization"))
                      .method(
                          exchange.getRequestMethod(),
                          HttpRequest.BodyPublishers.ofByteArray(
                              exchange.getRequestBody().readAllBytes()))
                      .build();
              HttpResponse<byte[]> response =
                  httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
              if (isAnswered.test(request)) {
                exchange.sendResponseHeaders(response.statusCode(), 0);
                exchange.getResponseBody().write(response.body());
              } else {
                exchange.sendResponseHeaders(502, -1);
              }
            }
          });
      proxy.start();
      URI proxyUrl = URI.create("http://127.0.0.1:" + proxy.getAddress().getPort());
      String secret = LocalFiles.readSecret(Path.of(cluster.getStatus().clientSecretFile()));
      change.accept(
          new WaybillClient(
                  new LeaderConnection(List.of(proxyUrl), secret, null, Duration.ofMinutes(1)))
              .getAccess());
    } finally {
      proxy.stop(0);
    }
  }

  private static void verifyStatementAcrossFailover(Connection connection) throws Exception {
    PreparedStatement statement = connection.prepareStatement("SELECT 2 * ?::BIGINT");
    statement.setLong(1, 21);
    Callable<Long> execution =
        () -> {
          try (ResultSet rows = statement.executeQuery()) {
            assertThat(rows.next()).isTrue();
            return rows.getLong(1);
          }
        };
    assertThat(execution.call()).isEqualTo(42);
    long workerProcessId = cluster.getStatus().workers().getFirst().pid();
    try (var executor = Executors.newSingleThreadExecutor()) {
      ProcessCluster.sendSignal("STOP", workerProcessId);
      Future<Long> result = executor.submit(execution);
      Polling.waitUntil(
          "the query is submitted",
          () ->
              administrator.listQueries().stream().anyMatch(query -> !query.state().isTerminal()));
      ProcessCluster.killProcess(getLeader().pid());
      ProcessCluster.sendSignal("CONT", workerProcessId);
      assertThat(result.get()).isEqualTo(42);
    }
  }

  private static void sendStatement(Interface clientInterface, String user, String sql)
      throws SQLException {
    sendStatement(clientInterface, user, sql, Map.of());
  }

  private static void sendStatement(
      Interface clientInterface, String user, String sql, Map<String, String> tables)
      throws SQLException {
    WaybillClient client = createClient(user);
    RunRequest run =
        new RunRequest(
            UUID.randomUUID().toString(),
            null,
            List.of(new RunRequest.Statement("only", sql, null)),
            1,
            Map.of(),
            QuerySettings.DEFAULTS,
            tables);
    switch (clientInterface) {
      case QUERY -> throwIfPresent(client.runQuery(createQuery(sql, tables), _ -> {}).error());
      case RUN -> throwIfPresent(executeRun(client, run).statements().getFirst().error());
      case CHECK -> client.checkQuery(createQuery(sql, tables));
      case RUN_CHECK -> throwIfPresent(client.checkRun(run).getFirst().error());
      case JDBC -> {
        try (Connection connection = openConnection(user)) {
          connection.createStatement().execute(sql);
        }
      }
    }
  }

  private static QueryRequest createQuery(String sql, Map<String, String> tables) {
    return new QueryRequest(
        UUID.randomUUID().toString(), "", sql, Map.of(), QuerySettings.DEFAULTS, tables, "");
  }

  private static void assertDenied(ThrowingCallable... calls) {
    for (ThrowingCallable call : calls) {
      assertThatThrownBy(call).hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
    }
  }

  private static QueryInfo runQuery(WaybillClient client, String sql) {
    QueryInfo query = client.runQuery(QueryRequest.of(sql, QuerySettings.DEFAULTS), _ -> {});
    throwIfPresent(query.error());
    return query;
  }

  private static RunInfo executeRun(WaybillClient client, String... statements) {
    return executeRun(
        client,
        TestRuns.createRequest(
            null,
            IntStream.range(0, statements.length)
                .mapToObj(index -> "s" + index + ": " + statements[index])
                .toArray(String[]::new)));
  }

  private static RunInfo executeRun(WaybillClient client, RunRequest request) {
    RunInfo run = client.submitRun(request);
    while (!run.state().isTerminal()) {
      run = client.pollRun(run.submissionId(), run.finishedCount());
    }
    return client.getRun(run.submissionId());
  }

  private static void throwIfPresent(QueryError error) {
    if (error != null) {
      throw error.toException();
    }
  }

  private static String runCommand(String... arguments) {
    return CommandProcess.run(List.of(arguments), "--cluster", cluster.getDirectory())
        .assertSuccess()
        .output();
  }

  private static WaybillClient addUser(String name, Privilege privilege, String target) {
    administrator.getAccess().putUser(name, List.of());
    administrator.getAccess().changeGrant(name, privilege, target);
    TOKENS.put(name, administrator.getAccess().createToken(name, null).secret());
    return createClient(name);
  }

  private static WaybillClient createClient(String user) {
    return new WaybillClient(
        new LeaderConnection(
            coordinators.stream().map(coordinator -> URI.create(coordinator.url())).toList(),
            TOKENS.get(user),
            null,
            Duration.ofMinutes(1)));
  }

  private static Connection openConnection(String user) throws SQLException {
    return openConnection(user, getLeader());
  }

  private static Connection openConnection(String user, LocalClusterStatus.Coordinator coordinator)
      throws SQLException {
    return DriverManager.getConnection(
        "jdbc:arrow-flight-sql://127.0.0.1:%d?useEncryption=false"
            .formatted(coordinator.flightPort()),
        user,
        TOKENS.get(user));
  }

  private static LocalClusterStatus.Coordinator getLeader() {
    return coordinators.stream()
        .filter(LocalClusterStatus.Coordinator::isLeader)
        .findAny()
        .orElseThrow();
  }
}
