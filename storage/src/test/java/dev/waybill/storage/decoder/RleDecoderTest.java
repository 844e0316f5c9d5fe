package dev.waybill.storage.decoder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteReader;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares random sequences of reads, gathers and skips with the values that were encoded. */
class RleDecoderTest {
  private static final int UNTOUCHED = 12345;

  private final Random random = new Random(1);

  @Test
  void decodesRunsOfAnyLengthAndWidth() {
    for (int index = 0; index < 330; index++) {
      int bitWidth = index % 33;
      List<Integer> values = new ArrayList<>();
      RleDecoder decoder = createDecoder(encodeRuns(bitWidth, values), bitWidth);
      for (int start = 0; start < values.size(); ) {
        int count = Math.min(values.size() - start, random.nextInt(1, 700));
        assertNextValues(decoder, values.subList(start, start + count));
        start += count;
      }
    }
  }

  @Test
  void rejectsRunValueBeyondBitWidth() {
    RleDecoder decoder = createDecoder(new byte[] {8, 1, 8, 4, 126, 1}, 2);

    assertThatThrownBy(() -> decoder.readValues(71, new int[71], 0))
        .isInstanceOf(WaybillException.class)
        .hasMessageContaining("the run value 4 exceeds 2 bits");
  }

  @Test
  void doesNotReadRunsFromPadding() {
    var input = new ByteReader(Arrays.copyOf(new byte[] {8, 1, 126, 1, 126, 1}, 80), 0, 3);

    assertThatThrownBy(() -> new RleDecoder(input, 2).readValues(100, new int[100], 0))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  private void assertNextValues(RleDecoder decoder, List<Integer> values) {
    int count = values.size();
    int offset = random.nextInt(3);
    int operation = random.nextInt(4);
    int[] indexes =
        switch (operation) {
          case 0 -> new int[0];
          case 1 -> random.ints(random.nextInt(1, count + 1), 0, count).sorted().toArray();
          case 2 -> random.ints(3, 0, count).sorted().toArray();
          default -> IntStream.range(0, count).toArray();
        };
    int[] actual = new int[offset + indexes.length + 20];
    Arrays.fill(actual, UNTOUCHED);
    int[] expected = actual.clone();
    for (int index = 0; index < indexes.length; index++) {
      expected[offset + index] = values.get(indexes[index]);
    }
    switch (operation) {
      case 0 -> decoder.skipValues(count);
      case 1, 2 -> decoder.gatherValues(count, indexes, indexes.length, actual, offset);
      default -> decoder.readValues(count, actual, offset);
    }
    assertThat(actual).isEqualTo(expected);
  }

  private byte[] encodeRuns(int bitWidth, List<Integer> values) {
    var output = new ByteArrayOutputStream();
    for (int run = 0; run < 200; run++) {
      if (bitWidth > 0 && random.nextInt(12) == 0) {
        var bits = new BigInteger(Byte.SIZE * bitWidth, random);
        output.write(3);
        writeBits(bits, bitWidth, output);
        for (int index = 0; index < Byte.SIZE; index++) {
          values.add(
              (int) (bits.shiftRight(index * bitWidth).longValue() & ((1L << bitWidth) - 1)));
        }
        continue;
      }
      int length = random.nextInt(random.nextInt(4) == 0 ? 100 : 20);
      var value = new BigInteger(bitWidth, random);
      output.write(2 * length);
      if (length >= 64) {
        output.write(1);
      }
      writeBits(value, Math.ceilDiv(bitWidth, Byte.SIZE), output);
      values.addAll(Collections.nCopies(length, value.intValue()));
    }
    return output.toByteArray();
  }

  private static void writeBits(BigInteger bits, int byteCount, ByteArrayOutputStream output) {
    for (int index = 0; index < byteCount; index++) {
      output.write(bits.shiftRight(Byte.SIZE * index).intValue());
    }
  }

  private static RleDecoder createDecoder(byte[] encoded, int bitWidth) {
    byte[] padded = Arrays.copyOf(encoded, encoded.length + PageBuffer.PADDING_BYTES);
    return new RleDecoder(new ByteReader(padded, 0, encoded.length), bitWidth);
  }
}
