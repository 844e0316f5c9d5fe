package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestCompressionTest extends WriteFixture {
  @ParameterizedTest
  @ValueSource(strings = {"zstd", "snappy"})
  void writesAndReadsManifests(String codec) {
    runSql(
        "CREATE TABLE t (v INTEGER) WITH ('write.manifest.compression-codec' = '%s')"
            .formatted(codec));

    assertThat(runSql("INSERT INTO t VALUES (1), (2)", "DELETE FROM t WHERE v = 1", "FROM t"))
        .isEqualTo("[[2]]");
  }
}
