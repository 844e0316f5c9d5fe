package dev.waybill.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.IdentifierCodes;
import dev.waybill.common.vector.IdentifierFormat;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.execution.RandomRows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RowHasherTest {
  @Test
  void hashesCodesLikeTheirBytes() {
    var random = new Random(1);
    var hasher = new RowHasher(List.of(Type.VARCHAR), RowHasher.SHUFFLE_SEED);
    for (int prefixLength = 0; prefixLength <= 16; prefixLength++) {
      for (String digits : List.of("0123456789ABCDEF", "0123456789abcdef", "7F", "7f")) {
        String sample = "ghijklmnopqrstuv".substring(0, prefixLength) + digits;
        IdentifierFormat format =
            Objects.requireNonNull(
                IdentifierFormat.detectFormat(
                    (StringVector) Values.createVector(Type.VARCHAR, List.of(sample)), 0, 1));
        long[] codes = random.longs(2000).map(code -> code >>> random.nextInt(64)).toArray();
        BytesVector coded = new IdentifierCodes(format, codes, codes.length).toVector(null);

        long[] actual = hasher.hashRows(new Vector[] {coded}, codes.length).clone();

        Vector[] plain = {new BytesVector(coded.data(), coded.offsets(), null)};
        assertThat(actual).as(sample).isEqualTo(hasher.hashRows(plain, codes.length));
        assertThat(Arrays.stream(actual, 0, codes.length).distinct().count())
            .isEqualTo(
                IntStream.range(0, codes.length).mapToObj(coded::getString).distinct().count());
      }
    }
  }

  @Test
  void givesEqualKeysEqualHashesInEveryEncoding() {
    var random = new Random(1);
    for (Type type : RandomRows.TYPES) {
      List<Type> types = List.of(type, Type.VARCHAR);
      var hasher = new RowHasher(types, RowHasher.SHUFFLE_SEED);
      Map<List<@Nullable Object>, Long> hashesByKey = new HashMap<>();
      for (Batch batch :
          RandomRows.createBatches(
              types, RandomRows.createRows(types, random, 9000, 45, 0.1), random)) {
        long[] hashes = hasher.hashRows(batch.columns(), batch.rowCount());
        List<List<@Nullable Object>> rows = Values.getRows(types, batch);
        for (int row = 0; row < rows.size(); row++) {
          long hash = hashes[row];
          assertThat(hashesByKey.computeIfAbsent(RandomRows.normalizeRow(rows.get(row)), _ -> hash))
              .isEqualTo(hash);
        }
      }
      assertThat(new HashSet<>(hashesByKey.values())).hasSize(hashesByKey.size());
    }
  }

  @Test
  void partitionsUniformlyAndIndependentlyPerSeed() {
    var shuffleHasher = new RowHasher(List.of(Type.BIGINT), RowHasher.SHUFFLE_SEED);
    var spillHasher = new RowHasher(List.of(Type.BIGINT), RowHasher.SPILL_SEED);
    int rowCount = 256_000;
    for (long stride : new long[] {1, 1000, 1L << 20, 1L << 40, Interval.MICROS_PER_DAY}) {
      Vector[] keys = {
        new LongVector(LongStream.range(0, rowCount).map(value -> value * stride).toArray(), null)
      };
      int[] shufflePartitions = new int[rowCount];
      int[] spillPartitions = new int[rowCount];
      shuffleHasher.computePartitions(keys, rowCount, 16, shufflePartitions);
      spillHasher.computePartitions(keys, rowCount, 16, spillPartitions);
      int[] counts = new int[256];
      for (int row = 0; row < rowCount; row++) {
        counts[shufflePartitions[row] * 16 + spillPartitions[row]]++;
      }
      assertThat(Arrays.stream(counts))
          .as("stride %d", stride)
          .allMatch(count -> count > 850 && count < 1150);
    }
  }
}
