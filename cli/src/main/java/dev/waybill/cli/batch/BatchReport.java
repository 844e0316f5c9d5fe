package dev.waybill.cli.batch;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunProfile;
import dev.waybill.coordinator.query.SlotState;
import dev.waybill.coordinator.query.StageInfo;
import dev.waybill.coordinator.query.StatementInfo;
import dev.waybill.server.api.ApiJson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of the {@code --report} file. Byte counts and CPU times are those of this submission,
 * so they are 0 for a reused query. The slot times are those of the {@link RunProfile}, with the
 * client's part of the makespan. They are empty if no leader answered at the end.
 */
public record BatchReport(
    SubmissionId submissionId,
    @Nullable RunId runId,
    Map<String, String> parameters,
    Duration makespanSeconds,
    Duration cpuSeconds,
    long scannedBytes,
    long downloadedBytes,
    long cachedBytes,
    long reusedStageCount,
    int slotCount,
    Map<String, Double> slotSeconds,
    Map<String, Double> workSeconds,
    Map<String, Double> discardedSeconds,
    Map<String, Double> workerCpuSeconds,
    Map<String, Integer> refreshedTables,
    Map<String, Integer> skippedFiles,
    List<Query> queries) {
  /** The outcome of one SQL file. {@code queryId} is null if its statement never started. */
  public record Query(
      String name,
      @Nullable QueryId queryId,
      QueryState state,
      @Nullable QueryError error,
      @Nullable Long rowCount,
      Duration elapsedSeconds,
      Duration cpuSeconds,
      long scannedBytes,
      long downloadedBytes,
      long cachedBytes,
      boolean isReused,
      List<String> changedInputs,
      List<StageInfo> stages) {
    /** {@code error} is that of the statement, or of saving its output. */
    static Query of(StatementInfo statement, @Nullable QueryError error) {
      return new Query(
          statement.name(),
          statement.queryId(),
          error == null ? QueryState.SUCCEEDED : error.getState(),
          error,
          statement.rowCount(),
          statement.elapsedTime(),
          Duration.ofNanos(statement.sumCost(StageInfo::cpuNanos)),
          statement.sumCost(StageInfo::scannedBytes),
          statement.sumCost(StageInfo::downloadedBytes),
          statement.sumCost(StageInfo::cachedBytes),
          statement.isReused(),
          statement.changedInputs(),
          statement.stages());
    }
  }

  static BatchReport of(
      RunInfo run, Duration makespan, @Nullable RunProfile profile, List<Query> queries) {
    return new BatchReport(
        run.submissionId(),
        run.runId(),
        run.parameters(),
        makespan,
        queries.stream().map(Query::cpuSeconds).reduce(Duration.ZERO, Duration::plus),
        queries.stream().mapToLong(Query::scannedBytes).sum(),
        queries.stream().mapToLong(Query::downloadedBytes).sum(),
        queries.stream().mapToLong(Query::cachedBytes).sum(),
        queries.stream()
            .filter(query -> !query.isReused())
            .flatMap(query -> query.stages().stream())
            .filter(StageInfo::isReused)
            .count(),
        profile == null ? 0 : profile.slotCount(),
        profile == null ? Map.of() : addClientTime(profile, makespan),
        profile == null ? Map.of() : profile.workSeconds(),
        profile == null ? Map.of() : profile.discardedSeconds(),
        profile == null ? Map.of() : profile.workerCpuSeconds(),
        run.refreshedTables(),
        run.skippedFiles(),
        queries);
  }

  private static Map<String, Double> addClientTime(RunProfile profile, Duration makespan) {
    Map<String, Double> slotSeconds = new LinkedHashMap<>(profile.slotSeconds());
    long clientMillis = makespan.minus(profile.elapsedTime()).toMillis();
    slotSeconds.put(SlotState.CLIENT.getKey(), profile.slotCount() * clientMillis / 1e3);
    return slotSeconds;
  }

  public static BatchReport readFrom(Path file) {
    return ApiJson.GSON.fromJson(LocalFiles.readText(file), BatchReport.class);
  }

  void writeTo(Path reportFile) {
    LocalFiles.runAction(
        "write",
        reportFile,
        file -> {
          Files.createDirectories(file.toAbsolutePath().getParent());
          Files.writeString(file, ApiJson.formatIndented(this) + "\n");
        });
  }

  public long countSucceededQueries() {
    return queries.stream().filter(query -> query.state() == QueryState.SUCCEEDED).count();
  }

  public boolean isSuccessful() {
    return countSucceededQueries() == queries.size();
  }
}
