package dev.waybill.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.waybill.common.encoding.ColumnSketches;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySketcherTest {
  private static final int BATCH_ROW_COUNT = 1000;
  private static final int MAX_KEY_COUNT = 500_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 7, 10, 1000, 4096, 1_000_000, 1L << 20, 1L << 32})
  void countsEvenlySpacedKeysWithinAFifth(long stride) {
    var sketcher = new KeySketcher(List.of(Type.BIGINT));
    for (long count = BATCH_ROW_COUNT; count <= MAX_KEY_COUNT; count += BATCH_ROW_COUNT) {
      long[] keys =
          LongStream.range(count - BATCH_ROW_COUNT, count).map(index -> index * stride).toArray();

      sketcher.addBatch(new Batch(keys.length, new LongVector(keys, null)));

      var sketches = new ColumnSketches();
      sketches.addEncoded(sketcher.encodeSketches());
      assertThat(sketches.estimateCount(0)).isCloseTo(count, withinPercentage(20));
    }
  }
}
