package dev.waybill.worker;

import static dev.waybill.shuffle.read.ReaderFactory.MIN_CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.memory.MemoryPool;
import dev.waybill.common.memory.MemoryReservation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchWindowsTest {
  private static final long MIB = 1 << 20;

  @ParameterizedTest
  @CsvSource({"1024, 8, 32", "1024, 4, 64", "1024, 1, 128", "16384, 1, 128"})
  void takesAtMostAQuarterOfASlotsShareOnAnIdleWorker(
      long workerMebibytes, int slotCount, long expectedMebibytes) {
    MemoryPool pool = new MemoryPool(workerMebibytes * MIB, slotCount).createTaskPool();
    MemoryReservation reservation = pool.createReservation();

    assertThat(FetchWindows.tryReserveWindow(pool, reservation, 32, 100 * MIB, 0)).isTrue();

    assertThat(reservation.getBytes()).isEqualTo(expectedMebibytes * MIB);
  }

  @ParameterizedTest
  @CsvSource({"20, true", "100, false"})
  void exceedsThatShareForTheSmallestChunksWithinAThirdOfTheMemory(
      long windowMebibytes, boolean isExpectedToFit) {
    MemoryPool pool = new MemoryPool(256 * MIB, 8).createTaskPool();
    MemoryReservation reservation = pool.createReservation();
    int sourceCount = (int) (windowMebibytes * MIB / 2 / MIN_CHUNK_BYTES);

    assertThat(FetchWindows.tryReserveWindow(pool, reservation, sourceCount, MIB, 0))
        .isEqualTo(isExpectedToFit);

    assertThat(reservation.getBytes()).isEqualTo(isExpectedToFit ? windowMebibytes * MIB : 0);
  }
}
