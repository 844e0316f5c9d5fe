package dev.waybill.benchmark.shuffle;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import java.util.SplittableRandom;

/** The kinds of column that the shuffle benchmark generates. */
enum GeneratedColumn {
  /** 25-bit integers. */
  KEY,
  /** 25-bit integers, of which 1% are NULL. */
  NULLABLE_KEY,
  /** 45-bit integers. */
  TIMESTAMP,
  /** 8-bit integers. */
  SMALL,
  /** Eight distinct strings, dictionary-encoded. */
  CATEGORY,
  /** Eight distinct strings, not dictionary-encoded. */
  PLAIN_CATEGORY,
  /** Nearly unique strings of 12 bytes. */
  CODE,
  /** Nearly unique strings of 12 to 16 bytes. */
  TEXT;

  private static final int ROW_COUNT = Batch.MAX_ROW_COUNT;
  private static final int CATEGORY_COUNT = 8;

  Type getType() {
    return switch (this) {
      case KEY, NULLABLE_KEY, TIMESTAMP, SMALL -> Type.BIGINT;
      case CATEGORY, PLAIN_CATEGORY, CODE, TEXT -> Type.VARCHAR;
    };
  }

  Vector createVector(SplittableRandom random) {
    return switch (this) {
      case KEY -> new LongVector(createLongs(random, 25), null);
      case NULLABLE_KEY -> new LongVector(createLongs(random, 25), createNulls(random));
      case TIMESTAMP -> new LongVector(createLongs(random, 45), null);
      case SMALL -> new LongVector(createLongs(random, 8), null);
      case CATEGORY ->
          new DictionaryVector(
              createStrings(new SplittableRandom(0), CATEGORY_COUNT, 16),
              CATEGORY_COUNT,
              random.ints(ROW_COUNT, 0, CATEGORY_COUNT).toArray(),
              null);
      case PLAIN_CATEGORY -> {
        var builder = new BytesVectorBuilder();
        builder.appendRange(CATEGORY.createVector(random), 0, ROW_COUNT);
        yield builder.build();
      }
      case CODE -> createStrings(random, ROW_COUNT, 12);
      case TEXT -> createStrings(random, ROW_COUNT, 16);
    };
  }

  private static long[] createLongs(SplittableRandom random, int bitCount) {
    return random.longs(ROW_COUNT, 0, 1L << bitCount).toArray();
  }

  private static boolean[] createNulls(SplittableRandom random) {
    boolean[] nulls = new boolean[ROW_COUNT];
    random.ints(ROW_COUNT / 100, 0, ROW_COUNT).forEach(rowIndex -> nulls[rowIndex] = true);
    return nulls;
  }

  private static BytesVector createStrings(SplittableRandom random, int count, int maxLength) {
    var builder = new BytesVectorBuilder();
    for (int index = 0; index < count; index++) {
      builder.appendString(
          ("text-" + random.nextLong(1L << 40, 1L << 41))
              .substring(0, random.nextInt(12, maxLength + 1)));
    }
    return builder.build();
  }
}
