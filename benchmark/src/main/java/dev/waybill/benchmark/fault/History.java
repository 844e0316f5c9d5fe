package dev.waybill.benchmark.fault;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.server.api.ApiJson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/** A file with one event per line: the time, the event type and its JSON. Thread-safe. */
final class History {
  private final Path file;

  History(Path file) {
    this.file = file;
  }

  synchronized void appendEvent(HistoryEvent event) {
    String line =
        "%s\t%s\t%s%n"
            .formatted(Instant.now(), event.getClass().getSimpleName(), ApiJson.GSON.toJson(event));
    LocalFiles.runAction(
        "append to",
        file,
        _ -> Files.writeString(file, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND));
  }

  synchronized List<HistoryEvent> readEvents() {
    return LocalFiles.readText(file).lines().map(this::parseEvent).toList();
  }

  private HistoryEvent parseEvent(String line) {
    String[] fields = line.split("\t", 3);
    return Arrays.stream(HistoryEvent.class.getPermittedSubclasses())
        .filter(type -> fields.length == 3 && type.getSimpleName().equals(fields[1]))
        .map(type -> (HistoryEvent) ApiJson.GSON.fromJson(fields[2], type))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("%s has an invalid line: %s".formatted(file, line)));
  }
}
