package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.Any;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.TestData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.sql.impl.FlightSql;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

abstract class FlightSqlFixture {
  @TempDir static Path directory;
  static ProcessCluster cluster;
  static int port;
  static Path secretFile;

  @BeforeAll
  static void startCluster() throws IOException {
    Files.writeString(directory.resolve("coordinator.properties"), "max-running-queries=1");
    cluster =
        new ProcessCluster(directory, TestData.NIGHTLY.getDataDirectory(), 1, "--worker-threads=1");
    port = cluster.getStatus().coordinators().getFirst().flightPort();
    secretFile = Path.of(cluster.getStatus().clientSecretFile());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static CompletableFuture<Throwable> startEndlessQuery(Statement statement) {
    return CompletableFuture.supplyAsync(
        () -> catchThrowable(() -> statement.executeQuery(TestData.ENDLESS_QUERY).next()));
  }

  /** Returns the id of the newest query once it has run for longer than GetFlightInfo waits. */
  static QueryId waitForRunningQuery() {
    WaybillClient client = cluster.createClient();
    Polling.waitUntil(
        "a query has run for 3 s",
        () ->
            client.listQueries().stream()
                .anyMatch(query ->
                    query.state() == QueryState.RUNNING
                        && query.submissionTime().plusSeconds(3).isBefore(Instant.now())));
    return client.listQueries().getFirst().queryId();
  }

  static FlightDescriptor createEndlessQuery() {
    return FlightDescriptor.command(
        Any.pack(
                FlightSql.CommandStatementQuery.newBuilder()
                    .setQuery(TestData.ENDLESS_QUERY)
                    .build())
            .toByteArray());
  }

  static String getJdbcUrl() {
    return "jdbc:arrow-flight-sql://127.0.0.1:" + port + "?useEncryption=false";
  }

  static Connection openConnection() throws SQLException {
    return DriverManager.getConnection(getJdbcUrl(), "analyst", LocalFiles.readSecret(secretFile));
  }

  static List<String> readRows(ResultSet resultSet, int... ordinals) throws SQLException {
    try (resultSet) {
      List<String> rows = new ArrayList<>();
      while (resultSet.next()) {
        var row = new StringJoiner(" ");
        for (int ordinal : ordinals) {
          row.add(resultSet.getString(ordinal));
        }
        rows.add(row.toString());
      }
      return rows;
    }
  }
}
