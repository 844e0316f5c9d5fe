package dev.waybill.cli.batch;

import com.google.gson.JsonParseException;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.RunId;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.StatementInfo;
import dev.waybill.server.api.ApiJson;
import dev.waybill.storage.store.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The entries of an output directory, grouped by the batch of SQL files that last wrote them. */
record OutputManifest(int formatVersion, List<Batch> batches) {
  static final String FILE_NAME = ".waybill-batches.json";
  static final String RESULT_SUFFIX = ".parquet";

  /** Version 2 adds {@code outdatedVersions}, and the name after {@link #REMOTE_FILE}. */
  private static final int FORMAT_VERSION = 2;

  /** Replaces the directory of a SQL file that another command submitted. */
  private static final String REMOTE_FILE = "remote";

  /** Starts a name that no entry has, which only records a SQL file. */
  private static final String NO_ENTRY_PREFIX = "/";

  /** Precedes the name of an output in whose place the directory has a user's entry. */
  private static final String BLOCKED_PREFIX = NO_ENTRY_PREFIX + "blocked/";

  /**
   * The outputs of a batch's latest run.
   *
   * @param sqlFilesByOutput the absolute path of the SQL file behind each file or directory name,
   *     or an empty string if it is unknown
   * @param outdatedVersions the versions of the outputs that existed when the run began. It is
   *     empty once a client has replaced or retired all of them
   */
  record Batch(
      @Nullable RunId runId,
      Map<String, String> sqlFilesByOutput,
      Map<String, String> outdatedVersions) {
    Batch {
      outdatedVersions = Objects.requireNonNullElse(outdatedVersions, Map.of());
    }

    /** Returns the outputs that are not saved, because a user's entry has or had their name. */
    List<String> listBlockedNames() {
      return sqlFilesByOutput.keySet().stream()
          .filter(name -> name.startsWith(BLOCKED_PREFIX))
          .map(name -> name.substring(BLOCKED_PREFIX.length()))
          .toList();
    }
  }

  /** Without a manifest, each of {@code unlistedNames} may be an output of an earlier build. */
  static OutputManifest readFrom(ObjectStore directory, List<String> unlistedNames) {
    Optional<byte[]> content = directory.readObject(FILE_NAME);
    if (content.isEmpty()) {
      Map<String, String> sqlFiles =
          unlistedNames.stream().collect(Collectors.toMap(name -> name, _ -> ""));
      return new OutputManifest(FORMAT_VERSION, List.of(new Batch(null, sqlFiles, Map.of())));
    }
    try {
      OutputManifest manifest =
          ApiJson.GSON.fromJson(
              new String(content.get(), StandardCharsets.UTF_8), OutputManifest.class);
      if (manifest == null
          || manifest.formatVersion < 1
          || manifest.formatVersion > FORMAT_VERSION) {
        throw new JsonParseException("expected format_version 1 to " + FORMAT_VERSION);
      }
      return manifest;
    } catch (JsonParseException e) {
      throw new WaybillException(
          ErrorCode.CORRUPT_FILE,
          "Cannot read %s: %s".formatted(directory.resolveUri(FILE_NAME), e.getMessage()),
          e);
    }
  }

  /**
   * Retains an earlier output whose SQL file still exists, if {@code run} is a partial repetition
   * under the same run id, or a separate batch: one without a common SQL file or output.
   *
   * @param versionsByName the current version of each entry of the directory
   * @param blockedNames the outputs of {@code run} whose names belong to a user's entries
   */
  OutputManifest createSuccessor(
      RunInfo run,
      Map<String, Path> pathsByName,
      Map<String, String> versionsByName,
      Set<String> blockedNames) {
    Map<String, String> submittedOutputs = new TreeMap<>();
    Set<String> submittedFiles = new HashSet<>();
    for (StatementInfo statement : run.statements()) {
      String sqlFile = findSqlFile(statement.name(), pathsByName);
      submittedFiles.add(sqlFile);
      String name = getOutputName(statement);
      submittedOutputs.put(blockedNames.contains(name) ? BLOCKED_PREFIX + name : name, sqlFile);
    }
    Set<String> submittedNames =
        submittedFiles.stream().map(OutputManifest::toRemoteFile).collect(Collectors.toSet());
    Map<String, String> sqlFiles = new TreeMap<>(submittedOutputs);
    Map<String, String> outdatedVersions = new TreeMap<>(versionsByName);
    outdatedVersions.keySet().retainAll(submittedOutputs.keySet());

    List<Batch> nextBatches = new ArrayList<>();
    for (Batch batch : batches) {
      Map<String, String> retainedFiles = new TreeMap<>(batch.sqlFilesByOutput());
      for (String name : batch.listBlockedNames()) {
        // Any repetition exports a table, but only its own statement saves a result.
        if (!versionsByName.containsKey(name)
            && (!name.endsWith(RESULT_SUFFIX) || submittedOutputs.containsKey(name))) {
          retainedFiles.put(name, retainedFiles.remove(BLOCKED_PREFIX + name));
        }
      }
      boolean overlapsRun =
          retainedFiles
              .entrySet()
              .removeIf(entry ->
                  submittedOutputs.containsKey(entry.getKey())
                      || submittedFiles.contains(entry.getValue())
                      || submittedNames.contains(entry.getValue())
                      || submittedFiles.contains(toRemoteFile(entry.getValue())));
      retainedFiles
          .values()
          .removeIf(sqlFile ->
              !sqlFile.startsWith(REMOTE_FILE) && !Files.isRegularFile(Path.of(sqlFile)));
      Map<String, String> retainedVersions = new TreeMap<>(batch.outdatedVersions());
      retainedVersions.keySet().retainAll(retainedFiles.keySet());
      if (batch.runId() != null && batch.runId().equals(run.runId())) {
        sqlFiles.putAll(retainedFiles);
        outdatedVersions.putAll(retainedVersions);
      } else if (!overlapsRun && !retainedFiles.isEmpty()) {
        nextBatches.add(new Batch(batch.runId(), retainedFiles, retainedVersions));
      }
    }
    nextBatches.add(new Batch(run.runId(), sqlFiles, outdatedVersions));
    return new OutputManifest(FORMAT_VERSION, nextBatches);
  }

  /** Records that every earlier output of the latest batch has been replaced or retired. */
  OutputManifest completeLatestBatch() {
    List<Batch> nextBatches = new ArrayList<>(batches);
    Batch latest = nextBatches.removeLast();
    nextBatches.add(new Batch(latest.runId(), latest.sqlFilesByOutput(), Map.of()));
    return new OutputManifest(FORMAT_VERSION, nextBatches);
  }

  /** A DROP has no output. */
  static String getOutputName(StatementInfo statement) {
    return statement.droppedName() != null && !statement.isRename()
        ? NO_ENTRY_PREFIX + statement.name()
        : statement.findWrittenName().orElse(statement.name() + RESULT_SUFFIX);
  }

  boolean containsOutput(String name) {
    return batches.stream().anyMatch(batch -> batch.sqlFilesByOutput().containsKey(name));
  }

  /** The statement {@code NAME#N} is a part of the script {@code NAME}. */
  private static String findSqlFile(String statementName, Map<String, Path> pathsByName) {
    String fileName = statementName.replaceFirst("#\\d+$", "");
    Path path = pathsByName.getOrDefault(statementName, pathsByName.get(fileName));
    return path == null
        ? REMOTE_FILE + "/" + fileName
        : path.toAbsolutePath().normalize().toString();
  }

  private static String toRemoteFile(String sqlFile) {
    return sqlFile.startsWith("/")
        ? REMOTE_FILE + sqlFile.substring(sqlFile.lastIndexOf('/')).replaceFirst("(?i)\\.sql$", "")
        : sqlFile;
  }
}
