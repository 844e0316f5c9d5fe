package dev.waybill.shuffle.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.Projection;
import dev.waybill.shuffle.page.ShufflePage;
import dev.waybill.shuffle.read.ChunkSource;
import dev.waybill.shuffle.read.ReaderFactory;
import dev.waybill.shuffle.read.ShuffleReader;
import dev.waybill.shuffle.run.EncodedRun;
import dev.waybill.shuffle.run.Run;
import dev.waybill.shuffle.run.RunSet;
import dev.waybill.shuffle.run.RunStorage;
import dev.waybill.shuffle.run.TestStorages;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShuffleWriterTest {
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.ofDecimal(38, 0), Type.VARCHAR);

  private final Random random = new Random(1);
  private final ArrayPool pool = new ArrayPool(16 << 20);
  private final List<Run> storedRuns = new ArrayList<>();
  private RunStorage storage;

  @BeforeEach
  void createStorage(@TempDir Path directory) {
    storage = TestStorages.createMemoryStorage(directory);
  }

  /** Large buffers with many partitions sort in two steps, unless one partition is frequent. */
  @ParameterizedTest
  @CsvSource({
    "1, 19, 10, 10, 0", "3, 19, 10, 10, 0", "100, 19, 10, 10, 0",
    "700, 26, 70, 3, 0", "1024, 25, 170, 1, 0.1", "256, 26, 70, 1, 0.6"
  })
  void preservesValuesWhenEncodingsChangeBetweenBatches(
      int partitionCount, int bufferBits, int batchCount, int iterationCount, double skew) {
    for (int iteration = 0; iteration < iterationCount; iteration++) {
      List<List<List<Object>>> expectedRows =
          Stream.<List<List<Object>>>generate(ArrayList::new).limit(partitionCount).toList();
      try (ShuffleWriter writer =
          new WriterFactory(pool, 1 << bufferBits)
              .createWriter(TYPES, partitionCount, this::storeRun)) {
        for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
          // The strings end as identifiers, stay in a dictionary, or become plain half-way.
          Batch batch =
              createBatch(
                  random.nextInt(1, Batch.MAX_ROW_COUNT + 1),
                  iteration % 3 != 1 && random.nextInt(8) == 0 ? 2000 : 20,
                  iteration % 3 == 2 && batchIndex > batchCount / 2 ? "other text " : "s");
          int[] partitions =
              random
                  .ints(batch.rowCount(), 0, partitionCount)
                  .map(partition -> random.nextDouble() < skew ? 7 : partition)
                  .toArray();
          List<List<Object>> rows = Values.getRows(TYPES, batch);
          IntStream.range(0, rows.size())
              .forEach(index -> expectedRows.get(partitions[index]).add(rows.get(index)));
          writer.writeBatch(batch, partitions);
        }
        ShuffleReader reader = openReader(finishRuns(writer), TYPES, partitionCount);
        for (int partition = 0; partition < partitionCount; partition++) {
          List<List<Object>> actualRows = new ArrayList<>();
          reader.readSlice(partition, batch -> actualRows.addAll(Values.getRows(TYPES, batch)));
          assertThat(actualRows).isEqualTo(expectedRows.get(partition));
        }
      }
    }
  }

  @Test
  void partitionsStringsOfEqualAndOfDifferentLengths() {
    List<Type> types = List.of(Type.VARCHAR);
    for (int[] lengths : new int[][] {{7, 7}, {8, 8}, {12, 12}, {16, 16}, {17, 17}, {0, 20}}) {
      List<String> values =
          Stream.generate(() ->
                  new UUID(random.nextLong(), 0)
                      .toString()
                      .substring(0, random.nextInt(lengths[0], lengths[1] + 1)))
              .limit(2000)
              .toList();
      int[] partitions = random.ints(values.size(), 0, 3).toArray();
      List<Object> actual = new ArrayList<>();
      try (ShuffleWriter writer =
          new WriterFactory(pool, 1 << 20).createWriter(types, 3, this::storeRun)) {
        writer.writeBatch(
            new Batch(values.size(), Values.createVector(Type.VARCHAR, values)), partitions);
        openReader(finishRuns(writer), types, 3)
            .readSlice(1, batch -> Values.getRows(types, batch).forEach(actual::addAll));
      }
      assertThat(actual)
          .isEqualTo(
              IntStream.range(0, values.size())
                  .filter(index -> partitions[index] == 1)
                  .mapToObj(values::get)
                  .toList());
    }
  }

  @Test
  void limitsPartitionsOfPagesWithOutliersOfSkewedRun() {
    List<Integer> pageWidths = new ArrayList<>();
    Consumer<EncodedRun> destination =
        run -> {
          byte[] data = run.content().getArray();
          for (int offset = 0;
              offset < run.getPageBytes();
              offset += ShufflePage.getLength(data, offset)) {
            pageWidths.add(
                ShufflePage.getLastPartition(data, offset)
                    - ShufflePage.getFirstPartition(data, offset)
                    + 1);
          }
        };
    try (ShuffleWriter writer =
        new WriterFactory(pool, 1 << 20).createWriter(List.of(Type.BIGINT), 1000, destination)) {
      for (int batchIndex = 0; batchIndex < 16; batchIndex++) {
        writer.writeBatch(
            new Batch(2000, new LongVector(new long[2000], null)),
            IntStream.range(0, 2000)
                .map(row -> row % 100 == 0 ? random.nextInt(1000) : 500)
                .toArray());
      }
      writer.flushRun();
    }

    assertThat(pageWidths).anyMatch(width -> width > 1).allMatch(width -> width <= 16);
  }

  @Test
  void rebuildsDictionaryForPlainStringsOfLowCardinality() {
    List<Vector> columns = new ArrayList<>();

    writeStrings(IntStream.range(0, 2000).mapToObj(index -> "type-" + index % 5).toList(), 1)
        .readSlice(0, batch -> columns.add(batch.getColumn(0)));

    assertThat(columns)
        .singleElement()
        .isInstanceOfSatisfying(
            DictionaryVector.class, vector -> assertThat(vector.entryCount()).isEqualTo(5));
  }

  @Test
  void limitsBatchBytesForValuesLargerThanEveryBuffer() {
    String value = "x".repeat(3 << 20);
    List<Integer> rowCounts = new ArrayList<>();

    writeStrings(List.of(value, value), 2)
        .readSlice(
            0,
            batch -> {
              assertThat(((StringVector) batch.getColumn(0)).getString(0)).isEqualTo(value);
              rowCounts.add(batch.rowCount());
            });

    assertThat(rowCounts).containsExactly(1, 1, 1, 1);
  }

  private ShuffleReader writeStrings(List<String> values, int batchCount) {
    try (ShuffleWriter writer =
        new WriterFactory(pool, 1 << 20).createWriter(List.of(Type.VARCHAR), 1, this::storeRun)) {
      for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
        writer.writeBatch(
            new Batch(values.size(), Values.createVector(Type.VARCHAR, values)),
            new int[values.size()]);
      }
      return openReader(finishRuns(writer), List.of(Type.VARCHAR), 1);
    }
  }

  private ShuffleReader openReader(List<Run> runs, List<Type> types, int partitionCount) {
    ChunkSource source = ChunkSource.ofRuns(new RunSet(runs, partitionCount, 0), pool);
    return new ReaderFactory(pool, 1 << 17)
        .createReader(
            List.of(source),
            Projection.ofAllColumns(types),
            new PartitionRange(0, partitionCount, 1),
            () -> {});
  }

  private Batch createBatch(int rowCount, int cardinality, String prefix) {
    int decimalBits = random.nextInt(4) == 0 ? 120 : 40;

    Vector strings =
        createVector(Type.VARCHAR, rowCount, () -> prefix + random.nextInt(cardinality));
    if (random.nextBoolean()) {
      var entries =
          (BytesVector)
              Values.createVector(
                  Type.VARCHAR,
                  random
                      .ints(cardinality, 0, cardinality)
                      .mapToObj(value -> prefix + value)
                      .toList());
      strings =
          new DictionaryVector(
              entries,
              cardinality,
              random.ints(rowCount, 0, cardinality).toArray(),
              strings.nulls());
    }
    return new Batch(
        rowCount,
        createVector(Type.BIGINT, rowCount, random::nextLong),
        createVector(
            TYPES.get(1),
            rowCount,
            () -> new BigDecimal(new BigInteger(decimalBits, random).negate())),
        strings);
  }

  private Vector createVector(Type type, int rowCount, Supplier<Object> supplier) {
    double nullFraction = new double[] {0, 0, 0, 0.02, 0.5, 1}[random.nextInt(6)];
    return Values.createVector(
        type,
        Stream.generate(() -> random.nextDouble() < nullFraction ? null : supplier.get())
            .limit(rowCount)
            .toList());
  }

  private void storeRun(EncodedRun run) {
    storedRuns.add(storage.appendRun(run));
  }

  private List<Run> finishRuns(ShuffleWriter writer) {
    writer.flushRun();
    List<Run> runs = List.copyOf(storedRuns);
    storedRuns.clear();
    return runs;
  }
}
