package dev.waybill.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.encoding.PageDecoder;
import dev.waybill.common.encoding.PageEncoder;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.math.Hashes;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.execution.InMemoryTaskContext;
import dev.waybill.execution.RandomRows;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class KeyTableTest {
  private final int[] ids = new int[Batch.MAX_ROW_COUNT];
  private final Map<KeyTable, KeyTable.Finder> finders = new HashMap<>();

  @Test
  void matchesHashMapWhileRangesGrow() {
    for (int seed = 0; seed < 150; seed++) {
      var random = new Random(seed * 7919L);
      List<Type> types =
          random
              .ints(seed % 5, 0, RandomRows.TYPES.size())
              .mapToObj(RandomRows.TYPES::get)
              .toList();
      var table = new KeyTable(types);

      for (int round = 0; round < 2; round++) {
        Map<List<@Nullable Object>, Integer> expectedIds = new LinkedHashMap<>();
        for (int distinctCount : new int[] {1, 4, 30, 5000, 50_000}) {
          for (Batch batch : createBatches(types, random, distinctCount)) {
            findAndAddKeys(types, table, batch, expectedIds);
          }
        }
        assertThat(readAllKeys(types, table))
            .as("seed %d", seed)
            .isEqualTo(List.copyOf(expectedIds.keySet()));
        table.reset();
      }
    }
  }

  @Test
  void findsAndAddsRunsOfEqualKeys() {
    for (int seed = 0; seed < 40; seed++) {
      var random = new Random(seed * 7919L);
      List<Type> types =
          random
              .ints(1 + seed % 3, 0, RandomRows.TYPES.size())
              .mapToObj(RandomRows.TYPES::get)
              .toList();
      var rows =
          RandomRows.createRows(types, random, 1000, 700, seed % 2 * 0.1).stream()
              .flatMap(row -> Collections.nCopies(random.nextInt(1, 7), row).stream())
              .toList();
      var table = new KeyTable(types);
      Map<List<@Nullable Object>, Integer> expectedIds = new LinkedHashMap<>();
      for (Batch batch : InMemoryTaskContext.createBatches(types, rows, 900)) {
        int firstNewId = table.getKeyCount();
        findAndAddKeys(types, table, batch, expectedIds);
        List<Integer> rowIds = Arrays.stream(ids).boxed().toList();
        assertThat(Arrays.copyOf(table.getAddedRows(), table.getKeyCount() - firstNewId))
            .isEqualTo(
                IntStream.range(firstNewId, table.getKeyCount()).map(rowIds::indexOf).toArray());
      }
      assertThat(readAllKeys(types, table)).isEqualTo(List.copyOf(expectedIds.keySet()));
    }
  }

  @Test
  void distinguishesLongStringsWithEqualHashes() {
    // The last word of a string is XORed with the hash of the rest, so it can cancel a difference.
    byte[] first = new byte[48];
    byte[] second = new byte[48];
    second[0] = 1;
    LittleEndian.putLong(second, 40, invertHash(first) ^ invertHash(second));
    assertThat(Hashes.hashBytes(second, 0, 48)).isEqualTo(Hashes.hashBytes(first, 0, 48));
    var table = new KeyTable(List.of(Type.VARBINARY));
    Vector[] keys = {Values.createVector(Type.VARBINARY, List.of(first, second, second, first))};

    table.addKeys(keys, 1, ids);
    table.createFinder().findKeys(keys, 4, ids);
    assertThat(ids).startsWith(0, KeyTable.ABSENT, KeyTable.ABSENT, 0);
    table.addKeys(keys, 4, ids);
    assertThat(ids).startsWith(0, 1, 1, 0);
  }

  @Test
  void distinguishesKeysWithEqualTags() {
    List<Type> types = List.of(Type.BIGINT);
    var table = new KeyTable(types);
    var random = new Random(1);
    Map<List<@Nullable Object>, Integer> expectedIds = new LinkedHashMap<>();
    for (int batchIndex = 0; batchIndex < 20; batchIndex++) {
      // The index uses the high 32 bits of a hash, which three keys share.
      long[] keys =
          LongStream.generate(() -> Hashes.hashLong(random.nextInt(900)) << 32 | random.nextInt(3))
              .limit(300)
              .map(KeyTableTest::invertHashLong)
              .toArray();
      findAndAddKeys(types, table, new Batch(keys.length, new LongVector(keys, null)), expectedIds);
    }
    assertThat(readAllKeys(types, table)).isEqualTo(List.copyOf(expectedIds.keySet()));
  }

  @Test
  void widensStringKeysWhenLongerStringsArrive() {
    List<Type> types = List.of(Type.VARCHAR);
    // The larger row count inlines the strings, and the smaller one keeps their ids.
    for (int rowCount : new int[] {20, 1000}) {
      var table = new KeyTable(types);
      var random = new Random(rowCount);
      Map<List<@Nullable Object>, Integer> expectedIds = new LinkedHashMap<>();
      for (int maxLength = 0; maxLength < 50; maxLength++) {
        List<@Nullable String> strings = new ArrayList<>();
        while (strings.size() < rowCount) {
          int[] characters = random.ints(random.nextInt(maxLength + 1), 0, 140).toArray();
          strings.add(
              random.nextInt(10) == 0 ? null : new String(characters, 0, characters.length));
        }
        var batch = new Batch(rowCount, Values.createVector(Type.VARCHAR, strings));
        findAndAddKeys(types, table, batch, expectedIds);
        findAndAddKeys(types, table, batch, expectedIds);
      }
      assertThat(readAllKeys(types, table)).isEqualTo(List.copyOf(expectedIds.keySet()));
    }
  }

  @Test
  void mixesCodesOfIdentifiersWithOtherStrings() {
    List<Type> types = List.of(Type.VARCHAR, Type.VARCHAR);
    for (int seed = 0; seed < 40; seed++) {
      var random = new Random(seed * 7919L);
      var table = new KeyTable(types);
      for (int round = 0; round < 2; round++) {
        Map<List<@Nullable Object>, Integer> expectedIds = new LinkedHashMap<>();
        for (int batchIndex = 0; batchIndex < 8; batchIndex++) {
          var batch = new Batch(500, createIdentifiers(random, 3000), createIdentifiers(random, 3));
          findAndAddKeys(types, table, batch, expectedIds);
        }
        assertThat(readAllKeys(types, table)).isEqualTo(List.copyOf(expectedIds.keySet()));
        table.reset();
      }
    }
  }

  @Test
  void returnsNormalizedKeys() {
    List<Type> types = List.of(Type.DOUBLE, Type.INTERVAL);
    var table = new KeyTable(types);
    Batch batch =
        InMemoryTaskContext.createBatches(types, List.of(List.of(-0.0, new Interval(0, -1, 5))), 1)
            .getFirst();

    table.addKeys(batch.columns(), 1, ids);

    assertThat(Values.getRows(types, new Batch(1, table.readKeys(0, 1))))
        .isEqualTo(List.of(List.of(0.0, new Interval(0, 0, 5 - Interval.MICROS_PER_DAY))));
  }

  @Test
  void returnsRepeatedStringsWithImmutableDictionary() {
    var table = new KeyTable(List.of(Type.VARCHAR, Type.BIGINT));
    var numbers = new LongVector(LongStream.range(0, 100).toArray(), null);
    List<DictionaryVector> results = new ArrayList<>();
    for (String value : List.of("first", "other")) {
      table.reset();
      table.addKeys(
          new Vector[] {
            Values.createVector(Type.VARCHAR, Collections.nCopies(100, value)), numbers
          },
          100,
          ids);
      results.add((DictionaryVector) table.readKeys(0, 100)[0]);
    }

    assertThat(results)
        .map(result -> result.dictionary().getString(0))
        .containsExactly("first", "other");
  }

  /** Returns the argument of the last {@link Hashes#hashLong} in the hash of {@code bytes}. */
  private static long invertHash(byte[] bytes) {
    return invertHashLong(Hashes.hashBytes(bytes, 0, bytes.length));
  }

  /** Returns 500 strings, usually as codes, and rarely with another format. */
  private static Vector createIdentifiers(Random random, int distinctCount) {
    String prefix = random.nextInt(30) == 0 ? "other-" : "id-";
    List<@Nullable String> values = new ArrayList<>();
    while (values.size() < 500) {
      values.add(random.nextInt(20) == 0 ? null : prefix + random.nextInt(distinctCount));
    }
    if (random.nextInt(30) == 0) {
      values.set(random.nextInt(500), "id-?");
    }
    Vector strings = Values.createVector(Type.VARCHAR, values);
    var page = new ByteOutput();
    new PageEncoder().encodePage(new Vector[] {strings}, 0, 500, page);
    return random.nextInt(4) == 0
        ? strings
        : new PageDecoder(List.of(Type.VARCHAR)).decodePage(page.getArray(), 0).getColumn(0);
  }

  private static long invertHashLong(long hash) {
    long mixed = hash * invertMultiplier(Hashes.SECOND_MULTIPLIER);
    return (mixed ^ (mixed >>> 32)) * invertMultiplier(Hashes.FIRST_MULTIPLIER);
  }

  private static long invertMultiplier(long multiplier) {
    return BigInteger.valueOf(multiplier).modInverse(BigInteger.ONE.shiftLeft(64)).longValue();
  }

  private static List<Batch> createBatches(List<Type> types, Random random, int distinctCount) {
    double nullFraction = random.nextInt(3) * random.nextInt(3) / 4.0;
    return RandomRows.createBatches(
        types,
        RandomRows.createRows(types, random, random.nextInt(2500), distinctCount, nullFraction),
        random);
  }

  private void findAndAddKeys(
      List<Type> types,
      KeyTable table,
      Batch batch,
      Map<List<@Nullable Object>, Integer> expectedIds) {
    finders
        .computeIfAbsent(table, KeyTable::createFinder)
        .findKeys(batch.columns(), batch.rowCount(), ids);
    assertIds(types, batch, key -> expectedIds.getOrDefault(key, KeyTable.ABSENT));
    table.addKeys(batch.columns(), batch.rowCount(), ids);
    assertIds(types, batch, key -> expectedIds.computeIfAbsent(key, _ -> expectedIds.size()));
  }

  private void assertIds(
      List<Type> types, Batch batch, Function<List<@Nullable Object>, Integer> expectedId) {
    int[] expected =
        Values.getRows(types, batch).stream()
            .map(RandomRows::normalizeRow)
            .mapToInt(expectedId::apply)
            .toArray();
    assertThat(Arrays.copyOf(ids, batch.rowCount())).as("ids of %s", types).isEqualTo(expected);
  }

  private static List<List<@Nullable Object>> readAllKeys(List<Type> types, KeyTable table) {
    List<List<@Nullable Object>> keys = new ArrayList<>();
    for (int startId = 0; startId < table.getKeyCount(); startId += Batch.MAX_ROW_COUNT) {
      int count = Math.min(Batch.MAX_ROW_COUNT, table.getKeyCount() - startId);
      keys.addAll(Values.getRows(types, new Batch(count, table.readKeys(startId, count))));
    }
    return keys.stream().map(RandomRows::normalizeRow).toList();
  }
}
