package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.testing.EmbeddedCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletionAuditTest {
  /** A leader can end after any record, so the event must precede the query's tombstone. */
  @Test
  void logsTheEventBeforeTheDeletion(@TempDir Path directory) throws IOException {
    QueryId queryId;
    try (var cluster =
        new EmbeddedCluster(
            directory, Files.createDirectory(directory.resolve("data")), 1, 1, 512L << 20)) {
      queryId = cluster.runQuery("SELECT 1", Map.of()).queryId();
      cluster.getService().forPrincipal(Principal.ADMINISTRATOR).deleteQuery(queryId);
    }

    var log = new StringBuilder();
    for (Path entry : LocalFiles.listEntries(directory.resolve("store/log/entries"))) {
      log.append(Files.readString(entry, StandardCharsets.ISO_8859_1));
    }
    // The event has the id once, as its target.
    assertThat(log).containsSubsequence("DELETE_QUERY", queryId.value(), queryId.value());
  }
}
