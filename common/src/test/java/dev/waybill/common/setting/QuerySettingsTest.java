package dev.waybill.common.setting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class QuerySettingsTest {
  @Test
  void parsesEveryDefault() {
    assertThat(QuerySettings.listSettings())
        .allMatch(setting -> QuerySettings.DEFAULTS.get(setting) != null);
  }

  @Test
  void parsesUnitsInAnyLetterCase() {
    var settings =
        new QuerySettings(
            Map.of(
                "join.broadcast_limit",
                "1.5MiB",
                "query.timeout",
                "90S",
                "join.broadcast",
                "FALSE"));

    assertThat(settings.get(QuerySettings.JOIN_BROADCAST_LIMIT)).isEqualTo(1536 << 10);
    assertThat(settings.get(QuerySettings.QUERY_TIMEOUT)).hasSeconds(90);
    assertThat(settings.get(QuerySettings.JOIN_BROADCAST)).isFalse();
  }

  @Test
  void namesUnknownKeyAndInvalidValue() {
    assertThatThrownBy(() -> new QuerySettings(Map.of("join.brodcast", "true")))
        .hasMessageContainingAll("join.brodcast", "join.broadcast");
    assertThatThrownBy(() -> new QuerySettings(Map.of("shuffle.partitions", "0")))
        .hasMessageContainingAll("shuffle.partitions", "'0'");
  }
}
