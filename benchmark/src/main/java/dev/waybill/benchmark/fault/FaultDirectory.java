package dev.waybill.benchmark.fault;

import dev.waybill.cli.support.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The files of one fault test. */
record FaultDirectory(Path root) {
  Path getDataDirectory() {
    return root.resolve("data");
  }

  Path getQueryDirectory() {
    return root.resolve("reference-queries");
  }

  Path getReferenceDirectory() {
    return root.resolve("reference");
  }

  Path getReferenceFile(FaultQuery query) {
    return getReferenceDirectory().resolve(query.name() + ".parquet");
  }

  Path getRunDirectory() {
    return root.resolve("last-run");
  }

  /** Holds one downloaded file for each distinct answer to a query. */
  Path getDownloadDirectory() {
    return getRunDirectory().resolve("downloads");
  }

  History openHistory() {
    return new History(getRunDirectory().resolve("history.log"));
  }

  /** Deletes the files of the previous run. */
  void resetRun() throws IOException {
    LocalFiles.deleteRecursively(getRunDirectory());
    Files.createDirectories(getDownloadDirectory());
  }
}
