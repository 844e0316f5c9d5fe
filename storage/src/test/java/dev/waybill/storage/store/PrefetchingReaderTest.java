package dev.waybill.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.storage.store.ObjectReader.ByteRange;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PrefetchingReaderTest {
  private static final byte[] OBJECT = createObject();

  private final Queue<ByteRange> requests = new ConcurrentLinkedQueue<>();
  private final ObjectReader reader =
      new PrefetchingReader((position, target, offset, length) -> {
        requests.add(new ByteRange(position, length));
        System.arraycopy(OBJECT, (int) position, target, offset, length);
      });

  @AfterEach
  void closeReader() {
    reader.close();
  }

  @Test
  void combinesNearbyRangesAndKeepsFollowingRanges() {
    List<ByteRange> ranges =
        List.of(new ByteRange(2000, 500), new ByteRange(0, 1000), new ByteRange(9_000_000, 10));
    reader.prefetchRanges(List.of(), ranges);
    reader.prefetchRanges(ranges, List.of());

    ranges.forEach(range -> assertRead(range.offset(), range.length()));

    assertThat(requests)
        .containsExactlyInAnyOrder(new ByteRange(0, 2500), new ByteRange(9_000_000, 10));
  }

  @Test
  void downloadsRangesLargerThanTheBudgetInFewRequestsDespiteSkippedPages() {
    int half = OBJECT.length / 2;
    int pageBytes = 30_000;
    reader.prefetchRanges(List.of(new ByteRange(0, half), new ByteRange(half, half)), List.of());

    for (long offset = 0; offset + pageBytes <= half; offset += pageBytes) {
      assertRead(offset, pageBytes);
      assertRead(half + offset, 100);
    }

    assertThat(requests).hasSizeLessThan(100);
    assertThat(requests.stream().mapToLong(ByteRange::length).sum()).isEqualTo(OBJECT.length);
  }

  @Test
  void servesReadsThatWereNotAnnouncedOrAreRepeated() {
    reader.prefetchRanges(List.of(new ByteRange(100, 100)), List.of());

    assertRead(50, 100);
    assertRead(100, 300);
    assertRead(100, 100);
  }

  private void assertRead(long position, long length) {
    byte[] actual = new byte[(int) length];
    reader.readFully(position, actual, 0, actual.length);
    assertThat(actual)
        .isEqualTo(Arrays.copyOfRange(OBJECT, (int) position, (int) (position + length)));
  }

  private static byte[] createObject() {
    byte[] bytes = new byte[80 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    return bytes;
  }
}
