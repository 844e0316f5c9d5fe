package dev.waybill.benchmark.night;

import dev.waybill.benchmark.night.NightCluster.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Replaces a random one of {@code workers} at a fixed rate, until it is closed. */
final class WorkerLosses implements AutoCloseable {
  private final NightCluster cluster;
  private final List<Worker> workers;
  private final Random random;
  private final Duration notice;
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final List<Future<?>> destructions = new ArrayList<>();
  private final Future<?> replacements;

  WorkerLosses(
      NightCluster cluster, List<Worker> workers, long seed, Duration interval, Duration notice) {
    this.cluster = cluster;
    this.workers = workers;
    this.notice = notice;
    random = new Random(seed);
    replacements =
        executor.scheduleAtFixedRate(
            this::replaceWorker, interval.toMillis(), interval.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Waits for the announced losses, and throws if a fault could not be injected. */
  @Override
  public void close() {
    CompletableFuture.runAsync(() -> replacements.cancel(false), executor).join();
    executor.close();
    Stream.concat(Stream.of(replacements), destructions.stream())
        .filter(action -> action.state() == Future.State.FAILED)
        .forEach(action -> {
          throw new IllegalStateException("Cannot replace a worker", action.exceptionNow());
        });
    System.out.println("lost_workers " + destructions.size());
  }

  private void replaceWorker() {
    int index = random.nextInt(workers.size());
    Worker victim = workers.get(index);
    victim.host().signalProcesses(notice.isZero() ? "KILL" : "TERM", victim.name());
    workers.set(index, cluster.startWorker(victim.host()));
    destructions.add(
        executor.schedule(
            () -> NightCluster.destroyWorker(victim), notice.toMillis(), TimeUnit.MILLISECONDS));
  }
}
