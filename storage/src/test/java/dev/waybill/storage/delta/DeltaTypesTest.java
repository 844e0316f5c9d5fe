package dev.waybill.storage.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Type;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeltaTypesTest {
  /** The first two texts are those of delta-rs 1.5.0. */
  @ParameterizedTest
  @CsvSource({
    "\\u0061, 61",
    "\\u00FF\\u0000, ff00",
    "a, 61",
    "é, c3a9",
    "a\\u0061, 615c7530303631"
  })
  void parsesBinaryPartitionValues(String text, String expectedHex) {
    assertThat(DeltaTypes.parseValue(Type.VARBINARY, text))
        .isEqualTo(HexFormat.of().parseHex(expectedHex));
  }
}
