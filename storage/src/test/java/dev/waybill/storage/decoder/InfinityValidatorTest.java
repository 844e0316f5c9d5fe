package dev.waybill.storage.decoder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.DuckDbFixture;
import dev.waybill.storage.FooterEditor;
import dev.waybill.storage.ScanFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InfinityValidatorTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"DATE", "TIMESTAMP_MS", "TIMESTAMP", "TIMESTAMP_NS", "TIMESTAMPTZ"})
  void rejectsInfinityInPlainAndDictionaryPages(String type) throws IOException {
    for (String value : List.of("infinity", "-infinity")) {
      for (int repetitionCount : List.of(1, 1000)) {
        Path file = writeValues(type, value, repetitionCount);
        for (Path path : List.of(file, copyWithoutStatistics(file))) {
          assertThatThrownBy(() -> ScanFixture.readRows(path))
              .isInstanceOf(WaybillException.class)
              .hasMessageContainingAll(
                  path.toString(), "value " + value + " in column valid_to is not supported");
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"DATE, 5881580-07-10", "TIMESTAMP, 294247-01-10 04:00:54.775806"})
  void readsLargestFiniteValueWithoutStatistics(String type, String value) throws IOException {
    Path file = writeValues(type, value, 1);

    assertThat(ScanFixture.readRows(copyWithoutStatistics(file)))
        .hasSize(2)
        .isEqualTo(ScanFixture.readRows(file));
  }

  private Path writeValues(String type, String value, int repetitionCount) throws IOException {
    return DuckDbFixture.writeFile(
        Files.createTempDirectory(directory, "table").resolve("data"),
        "SELECT v::%s AS valid_to FROM (VALUES ('2020-01-01'), ('%s')) t(v), range(%d)"
            .formatted(type, value, repetitionCount));
  }

  private static Path copyWithoutStatistics(Path file) throws IOException {
    return Files.write(
        file.resolveSibling("without-statistics"),
        FooterEditor.editFooter(
            Files.readAllBytes(file),
            footer -> FooterEditor.getFirstChunk(footer).unsetStatistics()));
  }
}
