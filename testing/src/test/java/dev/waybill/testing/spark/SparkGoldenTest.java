package dev.waybill.testing.spark;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.spark.GoldenOutcome.Verdict;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs Spark's golden files from its test artifact, and writes a report to {@code
 * target/spark-golden}. {@code waybill.golden.files} is a regular expression for the names of files
 * or topics, or {@code all} for every topic.
 */
class SparkGoldenTest {
  private static final String QUICK_FILES =
      "joins|pivots|windows|set-operations|generators|decimals|group-by|having|nonansi/date|literals|try_cast|.*/in-basic|.*/scalar-subquery-select";

  /** Detects new refusals. */
  private static final int MIN_QUICK_EQUAL_COUNT = 860;

  private static final String SELECTION = System.getProperty("waybill.golden.files", QUICK_FILES);
  private static final Path ARTIFACT =
      Path.of(
          System.getProperty(
              "waybill.golden.jar", "target/dependency/spark-sql_2.13-4.3.0-tests.jar"));
  private static final String SUFFIX = ".sql.out";
  private static final String NON_ANSI_PREFIX = "nonansi/";
  private static final String NO_TOPIC = "other";

  @Test
  void hasNoSilentDifference(@TempDir Path directory) throws IOException {
    var report = new GoldenReport();
    List<List<String>> topics = readWords("golden-topics.txt");
    Set<String> unspecifiedIds =
        readWords("golden-unspecified.txt").stream()
            .map(List::getFirst)
            .collect(Collectors.toSet());
    try (FileSystem artifact = FileSystems.newFileSystem(ARTIFACT);
        Stream<Path> files = Files.walk(artifact.getPath("sql-tests/results"));
        var cluster = startCluster(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(SUFFIX)).sorted().toList()) {
        String name = file.subpath(2, file.getNameCount()).toString().replace(SUFFIX, "");
        String topic = findTopic(topics, name.replace(NON_ANSI_PREFIX, ""));
        if (SELECTION.equals("all")
            ? !topic.equals(NO_TOPIC)
            : name.matches(SELECTION) || topic.matches(SELECTION)) {
          // Java 19 changed the text of some floating-point numbers.
          Path variant = artifact.getPath(file + ".java21");
          String text =
              new String(
                  Files.readAllBytes(Files.exists(variant) ? variant : file),
                  StandardCharsets.UTF_8);
          try (var session =
              new GoldenSession(cluster, !name.startsWith(NON_ANSI_PREFIX), unspecifiedIds)) {
            GoldenCase.parseCases(name, text)
                .forEach(testCase -> report.addOutcome(topic, session.runCase(testCase)));
          }
        }
      }
    }
    report.writeFiles(Path.of("target/spark-golden"));
    System.out.print(report.formatSummary());

    if (SELECTION.equals(QUICK_FILES)) {
      assertThat(report.streamOutcomes(Verdict.EQUAL))
          .hasSizeGreaterThanOrEqualTo(MIN_QUICK_EQUAL_COUNT);
    }
    assertThat(report.streamOutcomes(Verdict.DIFFERENT).map(outcome -> outcome.testCase().getId()))
        .as("the statements in target/spark-golden/different.txt")
        .isEmpty();
    Set<String> acceptedIds =
        readWords("golden-accepted.txt").stream()
            .flatMap(words -> words.stream().skip(1).map(number -> words.getFirst() + ":" + number))
            .collect(Collectors.toSet());
    assertThat(
            report
                .streamOutcomes(Verdict.ACCEPTED)
                .map(outcome -> outcome.testCase().getId())
                .filter(id -> !acceptedIds.contains(id)))
        .as(
            "the statements in target/spark-golden/accepted.txt that golden-accepted.txt does not list")
        .isEmpty();
  }

  /** {@code record_results.py} has written the results of these files with Spark 4.1.2. */
  @Test
  void equalsTheRecordedResults(@TempDir Path directory) throws IOException, URISyntaxException {
    List<GoldenOutcome> outcomes = new ArrayList<>();
    try (var cluster = startCluster(directory);
        Stream<Path> files = Files.list(Path.of(Resources.getResource("spark/recorded").toURI()))) {
      for (Path file : files.sorted().toList()) {
        try (var session = new GoldenSession(cluster, true, Set.of())) {
          GoldenCase.parseCases(
                  file.getFileName().toString().replace(SUFFIX, ""), Files.readString(file))
              .forEach(testCase -> outcomes.add(session.runCase(testCase)));
        }
      }
    }
    assertThat(outcomes)
        .isNotEmpty()
        .filteredOn(
            outcome -> outcome.verdict() != Verdict.EQUAL && outcome.verdict() != Verdict.BOTH_FAIL)
        .map(GoldenReport::formatOutcome)
        .isEmpty();
  }

  private static String findTopic(List<List<String>> topics, String fileName) {
    return topics.stream()
        .filter(words -> words.stream().skip(1).anyMatch(fileName::matches))
        .map(List::getFirst)
        .findFirst()
        .orElse(NO_TOPIC);
  }

  private static List<List<String>> readWords(String resourceName) throws IOException {
    return Resources.readLines(
            Resources.getResource("spark/" + resourceName), StandardCharsets.UTF_8)
        .stream()
        .filter(line -> !line.startsWith("#"))
        .map(line -> List.of(line.split(" ")))
        .toList();
  }

  private static EmbeddedCluster startCluster(Path directory) throws IOException {
    return new EmbeddedCluster(
        directory.resolve("cluster"),
        Files.createDirectory(directory.resolve("data")),
        1,
        2,
        512L << 20);
  }
}
