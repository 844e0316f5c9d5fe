package dev.waybill.common.encoding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.Vector;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StringPackingTest {
  private static final List<String> ALPHABETS =
      List.of(
          "0123456789",
          "0123456789abcdef",
          "0123456789ABCDEF",
          "09aF",
          "9:@`gG",
          "xyz",
          "-",
          "A",
          "\0\u00ff",
          "\u00b0\u00c1");

  private final Random random = new Random(1);

  @Test
  void storesADigitInFourBitsAndAPrefixInNone() {
    assertThat(roundTrip(1000, () -> "ID%016X".formatted(random.nextLong()))).isLessThan(8200);
    assertThat(roundTrip(1000, () -> "customer-" + random.nextInt(1_000_000))).isLessThan(3600);
    assertThat(roundTrip(1000, () -> new UUID(random.nextLong(), random.nextLong()).toString()))
        .isLessThan(18_000);
  }

  @Test
  void restoresStringsOfAnyAlphabetsAndLengths() {
    for (int iteration = 0; iteration < 2000; iteration++) {
      List<String> alphabets =
          random
              .ints(random.nextInt(70), 0, 1 + random.nextInt(ALPHABETS.size()))
              .mapToObj(ALPHABETS::get)
              .toList();
      int truncatedPercent = random.nextInt(3) * 30;
      roundTrip(
          2 + random.nextInt(200),
          () -> {
            var text = new StringBuilder();
            alphabets.forEach(
                alphabet -> text.append(alphabet.charAt(random.nextInt(alphabet.length()))));
            return text.substring(
                0,
                random.nextInt(100) < truncatedPercent
                    ? random.nextInt(text.length() + 1)
                    : text.length());
          });
    }
  }

  /** Checks the decoding of a page in two parts, and returns its size. */
  private int roundTrip(int rowCount, Supplier<String> generator) {
    List<String> values = Stream.generate(generator).limit(rowCount).toList();
    int[] offsets = new int[rowCount + 1];
    for (int index = 0; index < rowCount; index++) {
      offsets[index + 1] = offsets[index] + values.get(index).length();
    }
    String expected = String.join("", values);
    var page = new ByteOutput();
    new PageEncoder()
        .encodePage(
            new Vector[] {new BytesVector(expected.getBytes(ISO_8859_1), offsets, null)},
            0,
            rowCount,
            page);

    var decoder = new PageDecoder(List.of(Type.VARCHAR));
    int firstCount = random.nextInt(1, rowCount);

    decoder.appendRows(page.getArray(), 0, 0, firstCount);
    decoder.appendRows(page.getArray(), 0, firstCount, rowCount - firstCount);
    var actual = (BytesVector) decoder.takeBatch().getColumn(0);

    assertThat(actual.offsets()).startsWith(offsets);
    assertThat(new String(actual.data(), 0, expected.length(), ISO_8859_1)).isEqualTo(expected);
    return page.getSize();
  }
}
