package dev.waybill.benchmark.fault;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.benchmark.reference.DuckDbReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The results of a run with one worker, one thread and one partition. */
final class SerialReference {
  private SerialReference() {}

  /** Writes the results, and throws if DuckDB disagrees with one that SQL determines. */
  static void writeResults(FaultDirectory directory) throws IOException {
    List<FaultQuery> queries = FaultQuery.loadQueries();
    Path queryDirectory = Files.createDirectories(directory.getQueryDirectory());
    for (FaultQuery query : queries) {
      Files.writeString(queryDirectory.resolve(query.name() + ".sql"), query.sql());
    }
    WaybillCommands.runCommand(
        "run",
        "--data",
        directory.getDataDirectory(),
        "--output",
        directory.getReferenceDirectory(),
        "--workers=1",
        "--worker-threads=1",
        "--worker-memory=2g",
        "--set=shuffle.partitions=1",
        queryDirectory);
    try (var reference =
        new DuckDbReference(
            directory.getDataDirectory(), Runtime.getRuntime().availableProcessors())) {
      for (FaultQuery query : queries) {
        if (query.isDefinition()) {
          reference.getDatabase().execute(query.sql());
        } else if (!query.hasTies()) {
          reference.assertResult(query.sql(), List.of(directory.getReferenceFile(query)));
        }
      }
    }
  }

  static Map<FaultQuery, ResultDigest> computeDigests(FaultDirectory directory) {
    try (var database = new DuckDb(1)) {
      return FaultQuery.loadQueries().stream()
          .filter(query -> !query.isDefinition())
          .collect(
              Collectors.toMap(
                  query -> query,
                  query -> ResultDigest.compute(database, directory.getReferenceFile(query))));
    }
  }
}
