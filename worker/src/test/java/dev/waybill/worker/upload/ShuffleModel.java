package dev.waybill.worker.upload;

import com.google.common.primitives.Ints;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.LongVector;
import dev.waybill.shuffle.output.OutputWriter;
import dev.waybill.shuffle.page.PageGroups;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** A random shuffle: its page groups, and the partition of each row of each map. */
final class ShuffleModel {
  /** A row has an incompressible value, a label and its id. */
  static final List<Type> TYPES = List.of(Type.BIGINT, Type.VARCHAR, Type.BIGINT);

  static final int ID_COLUMN = 2;
  private static final int MAX_SHUFFLE_BYTES = 12 << 20;

  final int partitionCount;
  final int mapCount;
  final PageGroups groups;

  /** The partition of each id. The ids of a map are consecutive. */
  private final int[] partitions;

  private final int[] firstIds;
  private final byte[] labelBytes;

  ShuffleModel(SplittableRandom random) {
    partitionCount = choose(random, 3, 64, 500, 1024, 4096, 20_000);
    mapCount = choose(random, 2, 5, 12);
    int groupCount = Math.min(partitionCount, choose(random, 0, 3, 16, 128, 128, 400));
    IntStream ends =
        random.nextBoolean()
            ? IntStream.rangeClosed(1, groupCount).map(index -> index * partitionCount / groupCount)
            : random.ints(groupCount, 1, partitionCount + 1).sorted().distinct();
    groups = new PageGroups(ends.boxed().toList());
    labelBytes = new byte[choose(random, 1, 1, 24, 400)];
    random.nextBytes(labelBytes);
    for (int index = 0; index < labelBytes.length; index++) {
      labelBytes[index] = (byte) ('0' + (labelBytes[index] & 63));
    }
    int maxRowCount = 2 * MAX_SHUFFLE_BYTES / mapCount / (40 + labelBytes.length / 2);
    IntSupplier distribution = createDistribution(random);
    firstIds = new int[mapCount + 1];
    IntStream.Builder rowPartitions = IntStream.builder();
    for (int mapIndex = 0; mapIndex < mapCount; mapIndex++) {
      int rowCount = random.nextInt(choose(random, 1, 300, maxRowCount, maxRowCount, maxRowCount));
      IntStream.generate(random.nextInt(4) == 0 ? createDistribution(random) : distribution)
          .limit(rowCount)
          .forEach(rowPartitions);
      firstIds[mapIndex + 1] = firstIds[mapIndex] + rowCount;
    }
    partitions = rowPartitions.build().toArray();
  }

  static int choose(SplittableRandom random, int... values) {
    return values[random.nextInt(values.length)];
  }

  /** Returns a partition, which is often within one of the boundary of a group. */
  int choosePartition(SplittableRandom random) {
    return groups.getCount() == 0 || random.nextBoolean()
        ? random.nextInt(partitionCount)
        : Math.clamp(
            groups.getEnd(random.nextInt(groups.getCount())) + random.nextLong(-2, 2),
            0,
            partitionCount - 1);
  }

  /** Writes the rows of a map in an order and in batches that depend on {@code random}. */
  void writeMap(int mapIndex, SplittableRandom random, OutputWriter writer) {
    int[] ids = IntStream.range(firstIds[mapIndex], firstIds[mapIndex + 1]).toArray();
    Collections.shuffle(Ints.asList(ids), random);
    if (random.nextInt(4) == 0) {
      // A task that keeps the key of its input writes slice by slice, so runs end inside groups.
      int sliceWidth = choose(random, 1, 16);
      Ints.asList(ids).sort(Comparator.comparingInt(id -> partitions[id] / sliceWidth));
    }
    for (int start = 0, end; start < ids.length; start = end) {
      end = Math.min(ids.length, start + random.nextInt(1, Batch.MAX_ROW_COUNT + 1));
      int[] batchIds = Arrays.copyOfRange(ids, start, end);
      var labels = new BytesVectorBuilder();
      for (int id : batchIds) {
        int length = id % labelBytes.length;
        labels.appendBytes(
            labelBytes, id / labelBytes.length % (labelBytes.length - length), length);
      }
      writer.writeBatch(
          new Batch(
              batchIds.length,
              new LongVector(random.longs(batchIds.length).toArray(), null),
              labels.build(),
              new LongVector(Arrays.stream(batchIds).asLongStream().toArray(), null)),
          Arrays.stream(batchIds).map(id -> partitions[id]).toArray());
    }
  }

  /** Returns the ids of the maps {@code [mapStart, mapEnd)} by partition, in ascending order. */
  int[][] listIds(int mapStart, int mapEnd) {
    IntStream.Builder[] ids = new IntStream.Builder[partitionCount];
    Arrays.setAll(ids, _ -> IntStream.builder());
    IntStream.range(firstIds[mapStart], firstIds[mapEnd])
        .forEach(id -> ids[partitions[id]].add(id));
    return Arrays.stream(ids).map(builder -> builder.build().toArray()).toArray(int[][]::new);
  }

  /** Mixes uniform partitions, sparse ones whose sizes decay, and up to three frequent ones. */
  private IntSupplier createDistribution(SplittableRandom random) {
    int[] sparse =
        IntStream.generate(() -> choosePartition(random))
            .limit(choose(random, 3, 40, 300, 3000))
            .toArray();
    int uniformPermille = choose(random, 0, 0, 2, 500, 1000);
    int frequentPermille = choose(random, 0, 0, 300, 900);
    int exponent = choose(random, 1, 4);
    return () -> {
      if (random.nextInt(1000) < frequentPermille) {
        return sparse[random.nextInt(3)];
      }
      return random.nextInt(1000) < uniformPermille
          ? random.nextInt(partitionCount)
          : sparse[(int) (Math.pow(random.nextDouble(), exponent) * sparse.length)];
    };
  }
}
