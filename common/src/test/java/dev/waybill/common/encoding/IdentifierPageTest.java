package dev.waybill.common.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.IdentifierCodes;
import dev.waybill.common.vector.IdentifierFormat;
import dev.waybill.common.vector.IdentifierParser;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class IdentifierPageTest {
  private static final List<String> PREFIXES =
      List.of("", "-", "INV-", "\0", "1234567#", "Customer#", "caf\u00e9 ", "sixteen bytes ->");
  private static final List<String> ALPHABETS =
      List.of("0123456789", "0123456789ABCDEF", "0123456789abcdef");

  private final Random random = new Random(1);

  @Test
  void parsesExactlyTheStringsOfTheFormat() {
    var parser = new IdentifierParser();
    for (int iteration = 0; iteration < 500; iteration++) {
      String prefix = choose(PREFIXES);
      String alphabet = ALPHABETS.get(1 + iteration % 2);
      boolean hasSixteenDigits = random.nextBoolean();
      IdentifierFormat format =
          Objects.requireNonNull(
              IdentifierFormat.detectFormat(
                  toVector(List.of(prefix + alphabet.substring(hasSixteenDigits ? 0 : 9))), 0, 1));
      List<String> values = new ArrayList<>();
      while (values.size() < 200) {
        var text = new StringBuilder(prefix + createDigits(alphabet, random.nextInt(19)));
        if (!text.isEmpty() && random.nextInt(3) == 0) {
          text.setCharAt(random.nextInt(text.length()), (char) random.nextInt(200));
        }
        values.add(text.substring(0, text.length() - random.nextInt(text.length() / 20 + 1)));
      }

      var _ = parser.parseStrings(format, toVector(values), 0, values.size());

      var pattern =
          Pattern.compile(
              Pattern.quote(prefix) + "[" + alphabet + (hasSixteenDigits ? "]{16}" : "]{0,15}"));
      long[] codes = parser.getCodes();
      StringVector restored = new IdentifierCodes(format, codes, values.size()).toVector(null);
      int previousRow = -1;
      for (int row = 0; row < values.size(); row++) {
        boolean isMatch = pattern.matcher(values.get(row)).matches();
        assertThat(parser.getMismatchFlags()[row]).as(values.get(row)).isEqualTo(isMatch ? 0 : 1);
        if (isMatch) {
          assertThat(restored.getString(row)).isEqualTo(values.get(row));
          previousRow = previousRow < 0 ? row : previousRow;
          assertThat(
                  Long.compare(
                      format.computeSortWord(codes[previousRow]),
                      format.computeSortWord(codes[row])))
              .isEqualTo(Integer.signum(values.get(previousRow).compareTo(values.get(row))));
          previousRow = row;
        }
      }
    }
  }

  @Test
  void combinesPagesOfAnyFormsInOneBatch() {
    var decoder = new PageDecoder(List.of(Type.VARCHAR));
    int codedBatchCount = 0;
    for (int iteration = 0; iteration < 1000; iteration++) {
      String prefix = choose(PREFIXES);
      String alphabet = choose(ALPHABETS);
      int maxDigitCount = random.nextInt(18);
      int minDigitCount = random.nextBoolean() ? maxDigitCount : maxDigitCount / 2;
      List<@Nullable Object> expected = new ArrayList<>();
      for (int pageIndex = random.nextInt(4); pageIndex >= 0; pageIndex--) {
        String pagePrefix = random.nextInt(5) == 0 ? choose(PREFIXES) : prefix;
        List<@Nullable String> values = new ArrayList<>();
        for (int count = random.nextInt(1, 400); count > 0; count--) {
          String digits = createDigits(alphabet, random.nextInt(minDigitCount, maxDigitCount + 1));
          int draw = random.nextInt(1000);
          values.add(draw == 0 ? "N/A" : draw < 50 ? null : pagePrefix + digits);
        }
        var page = new ByteOutput();
        new PageEncoder().encodePage(new Vector[] {toVector(values)}, 0, values.size(), page);
        int start = random.nextInt(values.size());
        decoder.appendRows(page.getArray(), 0, start, values.size() - start);
        expected.addAll(values.subList(start, values.size()));
      }

      Batch batch = decoder.takeBatch();

      codedBatchCount += IdentifierCodes.find(batch.getColumn(0)) == null ? 0 : 1;
      assertThat(Values.getRows(List.of(Type.VARCHAR), batch).stream().map(List::getFirst).toList())
          .isEqualTo(expected);
    }
    assertThat(codedBatchCount).isBetween(200, 800);
  }

  private String choose(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String createDigits(String alphabet, int count) {
    var digits = new StringBuilder();
    IntStream.range(0, count)
        .forEach(_ -> digits.append(alphabet.charAt(random.nextInt(alphabet.length()))));
    return digits.toString();
  }

  private static StringVector toVector(List<? extends @Nullable String> values) {
    return (StringVector) Values.createVector(Type.VARCHAR, values);
  }
}
