package dev.waybill.coordinator.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;

/** A process that can pause, during which its events wait in order, and crash. */
final class SimulatedProcess implements Executor {
  final String host;
  final List<SimulatedNetwork.Endpoint> endpoints = new ArrayList<>();

  private final EventQueue events;
  private final Deque<Runnable> mailbox = new ArrayDeque<>();
  private long pausedUntilMillis;
  private boolean isAlive = true;
  private boolean isRunning;

  SimulatedProcess(EventQueue events, String host) {
    this.events = events;
    this.host = host;
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  void schedule(long delayMillis, Runnable action) {
    events.schedule(
        delayMillis,
        () -> {
          mailbox.addLast(action);
          drainMailbox();
        });
  }

  void scheduleRepeatedly(long intervalMillis, Runnable action) {
    schedule(
        intervalMillis,
        () -> {
          action.run();
          scheduleRepeatedly(intervalMillis, action);
        });
  }

  boolean isAlive() {
    return isAlive;
  }

  boolean isPaused() {
    return events.getNowMillis() < pausedUntilMillis;
  }

  void pause(long durationMillis) {
    pausedUntilMillis = events.getNowMillis() + durationMillis;
    events.schedule(durationMillis, this::drainMailbox);
  }

  void crash() {
    isAlive = false;
    List.copyOf(endpoints).forEach(SimulatedNetwork.Endpoint::close);
  }

  private void drainMailbox() {
    if (isRunning) {
      return;
    }
    isRunning = true;
    while (isAlive && !isPaused() && !mailbox.isEmpty()) {
      mailbox.removeFirst().run();
    }
    isRunning = false;
  }
}
