package dev.waybill.common.vector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import org.junit.jupiter.api.Test;

class ValuesTest {
  @Test
  void preservesExtremeTemporalValues() {
    assertRoundTrip(Type.TIME, 0, Interval.MICROS_PER_DAY - 1, Interval.MICROS_PER_DAY);
    assertRoundTrip(Type.DATE, Integer.MIN_VALUE, Integer.MAX_VALUE);
    assertRoundTrip(Type.TIMESTAMP, Long.MIN_VALUE, -1, Long.MAX_VALUE);
    assertRoundTrip(Type.TIMESTAMPTZ, Long.MIN_VALUE, -1, Long.MAX_VALUE);
  }

  private static void assertRoundTrip(Type type, long... values) {
    for (long value : values) {
      assertThat(Values.encodeLong(type, Values.decodeLong(type, value))).isEqualTo(value);
    }
  }
}
