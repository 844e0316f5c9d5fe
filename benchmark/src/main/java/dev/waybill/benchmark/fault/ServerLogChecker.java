package dev.waybill.benchmark.fault;

import dev.waybill.benchmark.fault.CheckReport.Promise;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks the files that are recorded on the hosts of workers and coordinators. */
final class ServerLogChecker {
  /** Written by {@code waybill worker --fetch-log}. */
  static final String FETCH_LOG = "fetches.log";

  /** One sample of a coordinator's peak resident set size per line, in bytes. */
  static final String MEMORY_LOG = "peak-rss.log";

  private static final long MAX_RSS_BYTES = 2_000_000_000;
  private static final Pattern FETCH =
      Pattern.compile("\\d+\t(?<writer>[0-9a-f-]{36})\t(?<requested>[0-9a-f-]{36})\t");

  private final CheckReport report;
  private final Map<String, Path> logsByIncarnation = new HashMap<>();
  private long fetchCount;
  private long peakRssBytes;

  private ServerLogChecker(CheckReport report) {
    this.report = report;
  }

  /** Checks every fetch log and memory log below {@code logDirectory}. Both kinds are required. */
  static void checkLogs(Path logDirectory, CheckReport report) throws IOException {
    var checker = new ServerLogChecker(report);
    try (Stream<Path> files = Files.walk(logDirectory)) {
      for (Path file : files.sorted().toList()) {
        if (file.endsWith(FETCH_LOG)) {
          readLines(file, line -> checker.checkFetch(file, line));
        } else if (file.endsWith(MEMORY_LOG)) {
          readLines(
              file,
              line -> checker.peakRssBytes = Math.max(checker.peakRssBytes, Long.parseLong(line)));
        }
      }
    }
    checker.checkTotals(logDirectory);
  }

  private static void readLines(Path file, Consumer<String> consumer) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      lines.forEach(consumer);
    }
  }

  /** A power cut can truncate a record, and then the next record continues on the same line. */
  private void checkFetch(Path file, String line) {
    Matcher fetch = FETCH.matcher(line);
    while (fetch.find()) {
      fetchCount++;
      String writer = fetch.group("writer");
      if (!writer.equals(fetch.group("requested"))) {
        report.addViolation(
            Promise.SHUFFLE_IDENTITY,
            "%s served a request for another incarnation: %s".formatted(file, line));
      }
      Path previousFile = logsByIncarnation.put(writer, file);
      if (previousFile != null && !previousFile.equals(file)) {
        report.addViolation(
            Promise.SHUFFLE_IDENTITY,
            "%s and %s both served incarnation %s".formatted(previousFile, file, writer));
      }
    }
  }

  private void checkTotals(Path logDirectory) {
    if (fetchCount == 0) {
      report.addViolation(
          Promise.SHUFFLE_IDENTITY,
          "No %s below %s records a fetch".formatted(FETCH_LOG, logDirectory));
    }
    if (peakRssBytes == 0) {
      report.addViolation(
          Promise.BOUNDED_MEMORY,
          "No %s below %s records a sample".formatted(MEMORY_LOG, logDirectory));
    } else if (peakRssBytes >= MAX_RSS_BYTES) {
      report.addViolation(
          Promise.BOUNDED_MEMORY,
          "A coordinator used %d bytes; the limit is %d".formatted(peakRssBytes, MAX_RSS_BYTES));
    }
    report.addMeasurement("served_fetches", fetchCount);
    report.addMeasurement("serving_incarnations", logsByIncarnation.size());
    report.addMeasurement("coordinator_peak_rss_mib", peakRssBytes >> 20);
  }
}
