package dev.waybill.cli.process;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.waybill.cli.support.Converters;
import dev.waybill.cli.support.LocalFiles;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** The file through which a running worker learns of added coordinators. */
final class CoordinatorFile {
  /**
   * Shorter than a lease, so a worker reaches a new standby before that can replace a lost leader.
   */
  private static final long POLL_INTERVAL_MILLIS = 1000;

  private CoordinatorFile() {}

  /**
   * Passes each address of {@code file} to {@code listener}, repeatedly until {@code end} is done.
   */
  static void watchFile(
      Path file, Consumer<InetSocketAddress> listener, CompletableFuture<String> end) {
    String loggedError = null;
    while (!end.isDone()) {
      try {
        LocalFiles.readText(file)
            .lines()
            .filter(line -> !line.isBlank())
            .map(line -> new Converters.HostAndPort().convert(line.strip()))
            .forEach(listener);
      } catch (RuntimeException e) {
        if (!Objects.equals(loggedError, e.getMessage())) {
          loggedError = e.getMessage();
          LoggerFactory.getLogger(CoordinatorFile.class)
              .warn("Reading the coordinators in {} failed: {}", file, loggedError);
        }
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
