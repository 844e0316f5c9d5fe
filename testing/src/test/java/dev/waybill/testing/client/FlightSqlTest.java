package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.Polling;
import dev.waybill.testing.TestTools;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.arrow.flight.CallOptions;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.Location;
import org.apache.arrow.memory.RootAllocator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The calls of Flight SQL clients. */
class FlightSqlTest extends FlightSqlFixture {
  @Test
  void returnsEachTypeThroughJdbc() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      ResultSet rows =
          statement.executeQuery(
              """
              SELECT true, -1::TINYINT, 2::SMALLINT, 3, 4::BIGINT, 0.5::REAL, 1e100, -1.25, -12345678901234567890123.5, 'Köln', NULL::INT,
                     DATE '1969-12-31', TIMESTAMP '2026-01-02 03:04:05.000006'\
              """);

      assertThat(readRows(rows, IntStream.rangeClosed(1, 13).toArray()))
          .containsExactly(
              "true -1 2 3 4 0.5 1.0E100 -1.25 -12345678901234567890123.5 Köln null 1969-12-31 2026-01-02 03:04:05.000006");
    }
  }

  @Test
  void splitsABatchOfLongStringsIntoMessages() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      ResultSet rows =
          statement.executeQuery(
              "SELECT nullif(n % 3, 0), -n::DECIMAL(30, 0), repeat('x', 50000) || n FROM range(500) t(n) ORDER BY n");

      for (long number = 0; number < 500; number++) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getObject(1)).isEqualTo(number % 3 == 0 ? null : number % 3);
        assertThat(rows.getLong(2)).isEqualTo(-number);
        assertThat(rows.getString(3)).isEqualTo("x".repeat(50_000) + number);
      }
      assertThat(rows.next()).isFalse();
    }
  }

  @Test
  void cancelsAQueryThroughJdbc() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      CompletableFuture<Throwable> failure = startEndlessQuery(statement);
      QueryId queryId = waitForRunningQuery();

      statement.cancel();

      assertThat(failure.join()).isInstanceOf(SQLException.class);
      Polling.waitUntil(
          "the query is canceled",
          () -> cluster.createClient().getQuery(queryId).state() == QueryState.CANCELED);
    }
  }

  @Test
  void reportsAnErrorThatOccursWhileJdbcWaitsForTheStream() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      CompletableFuture<Throwable> failure = startEndlessQuery(statement);

      cluster.createClient().cancelQuery(waitForRunningQuery());

      assertThat(failure.join()).hasStackTraceContaining("The query was canceled");
    }
  }

  @Test
  void bindsTypedParametersRepeatedly() throws SQLException {
    try (Connection connection = openConnection();
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT carrier_id FROM carriers WHERE carrier_id = ? OR name = ? ORDER BY 1")) {
      statement.setInt(1, 3);
      statement.setString(2, "Carrier 9");
      assertThat(readRows(statement.executeQuery(), 1)).containsExactly("3", "9");
      statement.setString(2, "' OR true --");
      assertThat(readRows(statement.executeQuery(), 1)).containsExactly("3");
    }
  }

  @Test
  void listsSourceAndCreatedTables() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      assertThat(statement.executeUpdate("CREATE TABLE carriers_copy AS SELECT * FROM carriers"))
          .isEqualTo(120);

      assertThat(connection.getMetaData().getDatabaseProductName()).isEqualTo("Waybill");
      assertThat(readRows(connection.getMetaData().getTables(null, null, "car%", null), 3, 4))
          .containsExactly("carriers TABLE", "carriers_copy TABLE");
      assertThat(readRows(connection.getMetaData().getColumns(null, null, "carriers", "%"), 4, 6))
          .containsExactly("carrier_id INTEGER", "name VARCHAR", "transport_mode VARCHAR");
    }
  }

  @Test
  void ordersTablesBySchemaAndName() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.executeUpdate("CREATE VIEW zone_ids AS SELECT 1 AS zone_id");
      statement.executeUpdate("CREATE VIEW archive.zone_ids AS SELECT 1 AS zone_id");

      assertThat(readRows(connection.getMetaData().getTables(null, null, "%", null), 2, 3))
          .contains(" zone_ids", "archive zone_ids")
          .isSorted();
    }
  }

  @Test
  void reportsPlanningAndExecutionErrors() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      assertThatThrownBy(() -> statement.executeQuery("SELECT missing FROM carriers"))
          .hasStackTraceContaining("line 1, column 8");
      assertThatThrownBy(() -> statement.executeQuery("SELECT name::INT FROM carriers"))
          .hasStackTraceContaining("INVALID_CAST");
    }
  }

  @Test
  void refusesAMissingOrWrongSecret() {
    assertThatThrownBy(() -> DriverManager.getConnection(getJdbcUrl(), "analyst", "wrong"))
        .hasStackTraceContaining("UNAUTHENTICATED");
    assertThatThrownBy(
            () -> {
              try (Connection connection = DriverManager.getConnection(getJdbcUrl())) {
                connection.createStatement().executeQuery("SELECT 1");
              }
            })
        .hasStackTraceContaining("UNAUTHENTICATED");
  }

  @Test
  void cancelsTheQueryOfAnAbandonedCall() throws Exception {
    try (var allocator = new RootAllocator();
        FlightClient client =
            FlightClient.builder(allocator, Location.forGrpcInsecure("127.0.0.1", port)).build()) {
      var credentials =
          client.authenticateBasicToken("analyst", LocalFiles.readSecret(secretFile)).orElseThrow();

      assertThatThrownBy(() ->
              client.getInfo(
                  createEndlessQuery(), credentials, CallOptions.timeout(3, TimeUnit.SECONDS)))
          .hasStackTraceContaining("TIMED_OUT");

      Polling.waitUntil(
          "the query is canceled",
          () -> cluster.createClient().listQueries().getFirst().state() == QueryState.CANCELED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"flight_client.py", "flight_parameters.py"})
  void servesThePythonDriver(String script) {
    var builder =
        new ProcessBuilder(
            TestTools.requireProgram("python").toString(),
            "src/test/python/" + script,
            "grpc://127.0.0.1:" + port,
            secretFile.toString());
    try (var python = new CommandProcess(builder)) {
      python.waitForExit().assertSuccess();
    }
  }

  @Test
  void returnsTheNumberOfRowsThatAWriteChanged() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.executeUpdate("CREATE TABLE versions (id INTEGER, version INTEGER)");

      assertThat(statement.executeUpdate("INSERT INTO versions VALUES (1, 0), (2, 0), (3, 0)"))
          .isEqualTo(3);
      try (PreparedStatement update =
          connection.prepareStatement("UPDATE versions SET version = 1 WHERE id < ?")) {
        update.setInt(1, 1);
        assertThat(update.executeUpdate()).isZero();
        update.setInt(1, 3);
        assertThat(update.executeUpdate()).isEqualTo(2);
      }
      assertThat(statement.executeUpdate("DELETE FROM versions")).isEqualTo(3);
      assertThat(statement.executeUpdate("DROP TABLE versions")).isZero();
    }
  }
}
