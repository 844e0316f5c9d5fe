package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.support.LocalFiles;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.arrow.flight.CancelFlightInfoRequest;
import org.apache.arrow.flight.CancelStatus;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.PollInfo;
import org.apache.arrow.memory.RootAllocator;
import org.junit.jupiter.api.Test;

/** A call that lasts longer than two minutes. */
class FlightLongCallTest extends FlightSqlFixture {
  /**
   * The JDBC query waits behind an endless one. {@code -Dwaybill.flight.waitSeconds} sets for how
   * long.
   */
  @Test
  void keepsALongCallOpenAndCancelsAPolledQuery() throws Exception {
    try (var allocator = new RootAllocator();
        FlightClient client =
            FlightClient.builder(allocator, Location.forGrpcInsecure("127.0.0.1", port)).build();
        Connection connection = openConnection();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      var credentials =
          client.authenticateBasicToken("analyst", LocalFiles.readSecret(secretFile)).orElseThrow();
      PollInfo endlessQuery = client.pollInfo(createEndlessQuery(), credentials);
      Future<List<String>> rows =
          executor.submit(() ->
              readRows(
                  connection.createStatement().executeQuery("SELECT count(*) FROM carriers"), 1));
      Thread.sleep(Duration.ofSeconds(Long.getLong("waybill.flight.waitSeconds", 125)));
      boolean finishedEarly = rows.isDone();

      CancelStatus status =
          client
              .cancelFlightInfo(
                  new CancelFlightInfoRequest(endlessQuery.getFlightInfo()), credentials)
              .getStatus();

      assertThat(finishedEarly).isFalse();
      assertThat(status).isEqualTo(CancelStatus.CANCELLED);
      assertThat(rows.get()).containsExactly("120");
    }
  }
}
