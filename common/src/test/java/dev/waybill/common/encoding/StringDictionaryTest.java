package dev.waybill.common.encoding;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StringDictionaryTest {
  @Test
  void assignsOneIdPerValueWhateverSurroundsIt() {
    var random = new Random(1);
    var dictionary = new StringDictionary(4096, 1 << 20);
    Map<ByteBuffer, Integer> expectedIds = new HashMap<>();
    for (int iteration = 0; iteration < 20_000; iteration++) {
      // Values differ only in their length or in one byte, and may end with zero bytes.
      byte[] value = new byte[random.nextInt(40)];
      if (value.length > 0) {
        value[random.nextInt(value.length)] = (byte) -random.nextInt(2);
      }
      int start = random.nextInt(4);
      byte[] data = new byte[start + value.length + random.nextInt(20)];
      random.nextBytes(data);
      System.arraycopy(value, 0, data, start, value.length);
      int expectedId = expectedIds.computeIfAbsent(ByteBuffer.wrap(value), _ -> expectedIds.size());

      assertThat(dictionary.internValue(data, start, start + value.length)).isEqualTo(expectedId);
    }
  }

  @Test
  void refusesOnlyNewValuesBeyondItsLimits() {
    var dictionary = new StringDictionary(2, 4);
    byte[] data = "abcde".getBytes(UTF_8);

    assertThat(
            IntStream.of(1, 4, 2, 0, 1).map(end -> dictionary.internValue(data, 0, end)).toArray())
        .containsExactly(0, StringDictionary.FULL, 1, StringDictionary.FULL, 0);
  }
}
