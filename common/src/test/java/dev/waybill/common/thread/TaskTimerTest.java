package dev.waybill.common.thread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskTimerTest {
  private long nowMicros;
  private long cpuMicros;

  @Test
  void subtractsCpuTimeFromTheInnermostState() {
    var timer = new TaskTimer(createClock(1));

    TaskTimes times =
        timer.runTimed(() -> {
          advanceTime(10, 7);
          try (var _ = TaskTimer.enterState(TaskState.STORE)) {
            advanceTime(100, 20);
            try (var _ = TaskTimer.enterState(TaskState.DISK_SPACE)) {
              advanceTime(1000, 0);
            }
            advanceTime(5, 0);
            return timer.measureTimes();
          }
        });

    assertThat(times.threadMicros()).containsExactly(27L, 3L, 0L, 0L, 85L, 0L, 1000L);
    assertThat(times.slotMicros()).isEqualTo(times.threadMicros());
  }

  @Test
  void countsOnlyTheBlockedTimeOfSlowTransfersAsDisk() {
    var timer = new TaskTimer(createClock(1));

    TaskTimes times =
        timer.runTimed(() -> {
          try (var _ = TaskTimer.enterState(TaskState.DISK)) {
            advanceTime(50, 50);
          }
          try (var _ = TaskTimer.enterState(TaskState.DISK)) {
            advanceTime(1000, 100);
          }
          advanceTime(300, 0);
          try (var _ = TaskTimer.enterState(TaskState.DISK)) {
            advanceTime(5000, 0);
            return timer.measureTimes();
          }
        });

    assertThat(times.threadMicros()).containsExactly(150L, 300L, 0L, 5900L, 0L, 0L, 0L);
    assertThat(times.slotMicros()).isEqualTo(times.threadMicros());
  }

  /** The model counts, for each interval, the slots that active and waiting tasks occupy. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void dividesExactlyTheOccupiedSlots(int slotCount) {
    var random = new Random(slotCount);
    SlotClock clock = createClock(slotCount);
    List<TaskTimer> timers = Stream.generate(() -> new TaskTimer(clock)).limit(7).toList();
    TaskState[] choices = {null, null, TaskState.CPU_WAIT, TaskState.NETWORK, TaskState.NETWORK};
    var states = new TaskState[timers.size()];
    long expectedActiveMicros = 0;
    long expectedWaitingMicros = 0;
    for (int step = 0; step < 2000; step++) {
      int taskIndex = random.nextInt(timers.size());
      states[taskIndex] = choices[random.nextInt(choices.length)];
      timers.get(taskIndex).changeState(states[taskIndex]);
      long elapsedMicros = random.nextInt(1000);
      advanceTime(elapsedMicros, 0);
      long runningCount = Arrays.stream(states).filter(Objects::nonNull).count();
      long activeCount = Arrays.stream(states).filter(TaskState.CPU_WAIT::equals).count();
      expectedActiveMicros += elapsedMicros * Math.min(slotCount, activeCount);
      expectedWaitingMicros +=
          elapsedMicros * (Math.min(slotCount, runningCount) - Math.min(slotCount, activeCount));
    }

    assertThat(sumSlotMicros(timers, TaskState.CPU_WAIT))
        .isCloseTo(expectedActiveMicros, within(20L));
    assertThat(sumSlotMicros(timers, TaskState.NETWORK))
        .isCloseTo(expectedWaitingMicros, within(20L));
  }

  private SlotClock createClock(int slotCount) {
    return new SlotClock(slotCount, () -> 1000 * nowMicros, _ -> 1000 * cpuMicros);
  }

  private void advanceTime(long elapsedMicros, long usedCpuMicros) {
    nowMicros += elapsedMicros;
    cpuMicros += usedCpuMicros;
  }

  private static long sumSlotMicros(List<TaskTimer> timers, TaskState state) {
    return timers.stream()
        .mapToLong(timer -> timer.measureTimes().slotMicros().get(state.ordinal()))
        .sum();
  }
}
