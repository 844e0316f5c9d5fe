package dev.waybill.common.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(
    names = {"STORAGE", "TRANSFER"},
    value = PageEncoder.Use.class)
class PageCodecTest {
  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.ofDecimal(38, 0), Type.VARCHAR, Type.DOUBLE);

  private final Random random = new Random(1);
  private final PageEncoder encoder;

  PageCodecTest(PageEncoder.Use use) {
    encoder = new PageEncoder(use);
  }

  @Test
  void combinesRowRangesOfPagesWithDifferentEncodings() {
    var decoder = new PageDecoder(TYPES);
    for (int iteration = 0; iteration < 500; iteration++) {
      List<List<Object>> expectedRows = new ArrayList<>();
      for (int pageCount = random.nextInt(1, 4); pageCount > 0; pageCount--) {
        Batch batch = createBatch(random.nextInt(1, 300));
        int start = random.nextInt(batch.rowCount());
        int end = random.nextInt(start, batch.rowCount()) + 1;
        decoder.appendRows(encodeBatch(batch).getArray(), 0, start, end - start);
        expectedRows.addAll(Values.getRows(TYPES, batch).subList(start, end));
      }
      assertThat(Values.getRows(TYPES, decoder.takeBatch())).isEqualTo(expectedRows);
    }
  }

  @Test
  void decodesColumnSubsetInRequestedOrder() {
    Batch batch = createBatch(Batch.MAX_ROW_COUNT);
    List<Type> types = List.of(Type.DOUBLE, Type.BIGINT);

    Batch actual =
        new PageDecoder(types, List.of(3, 0)).decodePage(encodeBatch(batch).getArray(), 0);

    var expected = new Batch(batch.rowCount(), batch.getColumn(3), batch.getColumn(0));
    assertThat(Values.getRows(types, actual)).isEqualTo(Values.getRows(types, expected));
  }

  @Test
  void storesWholeSecondsCompactlyAndOtherValuesExactly() {
    var decoder = new PageDecoder(List.of(Type.TIMESTAMP));
    long[] values =
        random.longs(1000, -1 << 23, 1 << 23).map(seconds -> seconds * 1_000_000).toArray();
    var batch = new Batch(values.length, new LongVector(values, null));
    assertThat(encodeBatch(batch).getSize()).isLessThan(3100);

    for (int index : new int[] {500, 0}) {
      for (long value : new long[] {1, 8, 64, 1000, -1000, Long.MIN_VALUE, Long.MAX_VALUE, 0}) {
        values[index] = value;
        var actual = (LongVector) decoder.decodePage(encodeBatch(batch).getArray(), 0).getColumn(0);
        assertThat(actual.values()).startsWith(values);
      }
    }
  }

  @Test
  void storesDecimalDoublesCompactlyAndOtherDoublesExactly() {
    var decoder = new PageDecoder(List.of(Type.DOUBLE));
    long[] values =
        random
            .longs(1000, -2000, 2000)
            .map(cents -> Double.doubleToRawLongBits(cents / 100.0))
            .toArray();
    var batch = new Batch(values.length, new LongVector(values, null));
    assertThat(encodeBatch(batch).getSize()).isLessThan(1600);

    for (double value :
        new double[] {
          0.000001, 1e-7, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, 0x1p63, -1e300, 0.1 + 0.2
        }) {
      values[500] = Double.doubleToRawLongBits(value);
      var actual = (LongVector) decoder.decodePage(encodeBatch(batch).getArray(), 0).getColumn(0);
      assertThat(actual.values()).startsWith(values);
    }
  }

  @Test
  void translatesRecurringDictionaryAfterAnotherWasExpanded() {
    List<Type> types = List.of(Type.VARCHAR);
    for (int iteration = 0; iteration < 100; iteration++) {
      var decoder = new PageDecoder(types);
      List<Batch> pages = Stream.generate(() -> new Batch(20, createStrings(20))).limit(5).toList();
      for (int batchIndex = 0; batchIndex < 20; batchIndex++) {
        List<List<Object>> expectedRows = new ArrayList<>();
        for (int pageIndex : random.ints(2, 0, pages.size()).toArray()) {
          decoder.appendRows(encodeBatch(pages.get(pageIndex)).getArray(), 0, 0, 20);
          expectedRows.addAll(Values.getRows(types, pages.get(pageIndex)));
        }
        assertThat(Values.getRows(types, decoder.takeBatch())).isEqualTo(expectedRows);
      }
    }
  }

  @Test
  void keepsDictionaryInstanceAcrossPages() {
    var decoder = new PageDecoder(List.of(Type.VARCHAR));
    List<BytesVector> dictionaries = new ArrayList<>();
    for (List<String> entries : List.of(List.of("a", "b"), List.of("b", "a"))) {
      var dictionary = (BytesVector) Values.createVector(Type.VARCHAR, entries);
      var batch = new Batch(4, new DictionaryVector(dictionary, 2, new int[] {0, 1, 1, 0}, null));
      Vector column = decoder.decodePage(encodeBatch(batch).getArray(), 0).getColumn(0);
      dictionaries.add(((DictionaryVector) column).dictionary());
    }
    assertThat(dictionaries.get(1)).isSameAs(dictionaries.get(0));
  }

  @Test
  void rejectsCorruptPagesOrReturnsReadableVectors() {
    int rejectedCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      ByteOutput page = encodeBatch(createBatch(random.nextInt(1, 20)));
      for (int changeCount = random.nextInt(1, 4); changeCount > 0; changeCount--) {
        page.getArray()[random.nextInt(page.getSize())] = (byte) random.nextInt();
      }
      try {
        Batch batch = new PageDecoder(TYPES).decodePage(page.getArray(), 0);
        assertThat(Values.getRows(TYPES, batch)).hasSizeBetween(1, Batch.MAX_ROW_COUNT);
      } catch (CorruptPageException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isPositive();
  }

  @Test
  void restoresPackedStringsAndRejectsTheirCorruptPages() {
    List<Type> types = List.of(Type.VARCHAR);
    List<String> alphabets =
        List.of("0123456789abcdef", "0123456789ABCDEF", "09afAFgG:@", "01", "x");
    int packedCount = 0;
    int rejectedCount = 0;
    for (int iteration = 0; iteration < 5000; iteration++) {
      String alphabet = alphabets.get(random.nextInt(alphabets.size()));
      int maxLength = random.nextInt(1, 67);
      int minLength = random.nextBoolean() ? maxLength : random.nextInt(maxLength);
      List<String> values =
          random
              .ints(random.nextInt(32, 80), minLength, maxLength + 1)
              .mapToObj(length ->
                  new String(
                      random.ints(length, 0, alphabet.length()).map(alphabet::charAt).toArray(),
                      0,
                      length))
              .toList();
      ByteOutput page =
          encodeBatch(new Batch(values.size(), Values.createVector(Type.VARCHAR, values)));
      packedCount +=
          page.getSize() < values.stream().distinct().mapToInt(String::length).sum() ? 1 : 0;

      assertThat(Values.getRows(types, new PageDecoder(types).decodePage(page.getArray(), 0)))
          .isEqualTo(values.stream().map(List::of).toList());

      page.getArray()[random.nextInt(Math.min(page.getSize(), random.nextBoolean() ? 80 : 8000))] =
          (byte) random.nextInt();
      try {
        assertThat(Values.getRows(types, new PageDecoder(types).decodePage(page.getArray(), 0)))
            .isNotEmpty();
      } catch (CorruptPageException _) {
        rejectedCount++;
      }
    }
    assertThat(packedCount).isGreaterThan(1000);
    assertThat(rejectedCount).isPositive();
  }

  private ByteOutput encodeBatch(Batch batch) {
    var output = new ByteOutput();
    encoder.encodePage(batch.columns(), 0, batch.rowCount(), output);
    return output;
  }

  private Batch createBatch(int rowCount) {
    int shift = random.nextInt(Long.SIZE);
    int decimalBits = random.nextInt(120);
    return new Batch(
        rowCount,
        createVector(Type.BIGINT, rowCount, () -> random.nextLong() >> shift),
        createVector(
            TYPES.get(1),
            rowCount,
            () -> new BigDecimal(new BigInteger(decimalBits, random).negate())),
        createStrings(rowCount),
        createVector(Type.DOUBLE, rowCount, random::nextGaussian));
  }

  private Vector createStrings(int rowCount) {
    Supplier<Object> supplier = () -> ("é" + random.nextInt(100_000)).repeat(random.nextInt(6));
    Vector plain = createVector(Type.VARCHAR, rowCount, supplier);
    if (random.nextInt(3) == 0) {
      return plain;
    }
    int entryCount = random.nextInt(1, rowCount + 1);
    var entries =
        (BytesVector)
            Values.createVector(Type.VARCHAR, Stream.generate(supplier).limit(entryCount).toList());
    return new DictionaryVector(
        entries, entryCount, random.ints(rowCount, 0, entryCount).toArray(), plain.nulls());
  }

  private Vector createVector(Type type, int rowCount, Supplier<Object> supplier) {
    double nullFraction = new double[] {0, 0, 0.02, 0.5, 1}[random.nextInt(5)];
    List<Object> values = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      values.add(random.nextDouble() < nullFraction ? null : supplier.get());
    }
    return Values.createVector(type, values);
  }
}
