package dev.waybill.coordinator.scheduler.worker;

import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.protocol.StoreKeys;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the shuffle files that ended incarnations have left in the store. */
public final class OffloadCleaner {
  private static final Logger LOGGER = LoggerFactory.getLogger(OffloadCleaner.class);

  /** Late ticks and failovers delay a cleanup, which is promised within 5 minutes. */
  private static final long INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private static final Pattern INCARNATION_NAME = Pattern.compile("[0-9a-f-]{36}/");

  private final SchedulerContext context;
  private final WorkerRegistry workers;

  public OffloadCleaner(SchedulerContext context, WorkerRegistry workers) {
    this.context = context;
    this.workers = workers;
  }

  /** A failed cleanup is repeated after the next interval. */
  public void onTick() {
    if (context.getTickMillis() % INTERVAL_MILLIS == 0) {
      context.runInBackground(
          context.environment.storePool(),
          () -> context.environment.store().listChildren(StoreKeys.SHUFFLE_DIRECTORY),
          this::deleteDirectories,
          OffloadCleaner::logFailure);
    }
  }

  /** An incarnation registers before it writes, so one that was listed and is unknown has ended. */
  private void deleteDirectories(List<String> names) {
    Set<String> liveNames =
        workers.getWorkers().stream()
            .map(worker -> worker.entry.incarnation() + "/")
            .collect(Collectors.toSet());
    for (String name : names) {
      if (INCARNATION_NAME.matcher(name).matches() && !liveNames.contains(name)) {
        String directory = StoreKeys.SHUFFLE_DIRECTORY + "/" + name.replace("/", "");
        context.runInBackground(
            context.environment.storePool(),
            () -> {
              context.environment.store().deleteDirectory(directory);
              return directory;
            },
            _ -> {},
            OffloadCleaner::logFailure);
      }
    }
  }

  private static void logFailure(WaybillException error) {
    LOGGER.warn("Cannot delete the shuffle files of ended workers: {}", error.getMessage());
  }
}
