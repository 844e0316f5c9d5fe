package dev.waybill.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputIdentityTest {
  @ParameterizedTest
  @CsvSource({
    "files1,                     files1/table1/copy1/host1, true",
    "files1,                     files2/table2/copy1/host1, false",
    "files1/table1/copy1/host1,  files2/table2/copy1/host2, true",
    "files1/table1/copy1/host1,  files2/table2/copy1/host1, false",
    "files1/table1/copy1/host1,  files2/table2/copy2/host2, false",
    "files1/table1///filtered1,  files2/table2///filtered1, true"
  })
  void ignoresHostAttributesOnlyBetweenHosts(String earlier, String current, boolean isExpected) {
    assertThat(InputIdentity.areEquivalent(earlier, current)).isEqualTo(isExpected);
  }
}
