package dev.waybill.benchmark.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.fault.CheckReport.Promise;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerLogCheckerTest {
  private static final UUID FIRST = new UUID(0, 1);
  private static final UUID SECOND = new UUID(0, 2);

  @TempDir Path directory;

  @Test
  void acceptsSuccessiveIncarnationsAndATruncatedRecord() throws IOException {
    assertThat(
            findViolatedPromises(
                "1999999999", formatFetch(FIRST, FIRST) + "17\t0000" + formatFetch(SECOND, SECOND)))
        .isEmpty();
  }

  @Test
  void rejectsAFetchForAnotherIncarnation() throws IOException {
    assertThat(findViolatedPromises("1", formatFetch(SECOND, FIRST)))
        .containsExactly(Promise.SHUFFLE_IDENTITY);
  }

  @Test
  void rejectsAnIncarnationThatTwoWorkersServe() throws IOException {
    assertThat(findViolatedPromises("1", formatFetch(FIRST, FIRST), formatFetch(FIRST, FIRST)))
        .containsExactly(Promise.SHUFFLE_IDENTITY);
  }

  @Test
  void rejectsACoordinatorAtTheMemoryLimit() throws IOException {
    assertThat(findViolatedPromises("2000000000\n1", formatFetch(FIRST, FIRST)))
        .containsExactly(Promise.BOUNDED_MEMORY);
  }

  @Test
  void rejectsEmptyLogs() throws IOException {
    assertThat(findViolatedPromises("", ""))
        .containsExactly(Promise.SHUFFLE_IDENTITY, Promise.BOUNDED_MEMORY);
  }

  private List<Promise> findViolatedPromises(String memoryLog, String... fetchLogs)
      throws IOException {
    Files.writeString(directory.resolve(ServerLogChecker.MEMORY_LOG), memoryLog);
    for (String fetchLog : fetchLogs) {
      Files.writeString(
          Files.createTempDirectory(directory, "worker").resolve(ServerLogChecker.FETCH_LOG),
          fetchLog);
    }
    var report = new CheckReport();
    ServerLogChecker.checkLogs(directory, report);
    return report.getViolations().stream().map(CheckReport.Violation::promise).toList();
  }

  private static String formatFetch(UUID writer, UUID requested) {
    return "17\t%s\t%s\t5\t-9\t0\t4\n".formatted(writer, requested);
  }
}
