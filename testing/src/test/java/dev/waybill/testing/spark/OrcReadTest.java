package dev.waybill.testing.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * ORC files of Spark and Arrow, against Parquet files of the same rows; see generate_orc_files.py.
 */
class OrcReadTest extends SparkScriptFixture {
  @BeforeEach
  void extractFiles() throws IOException {
    try (var archive = new ZipInputStream(getClass().getResourceAsStream("/spark/orc-files.zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        if (!entry.isDirectory()) {
          ObjectStores.open(root.toString()).putObject(entry.getName(), archive.readAllBytes());
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "zstd, 9000",
    "none, 300",
    "zlib, 300",
    "snappy, 300",
    "lz4, 300",
    "lzo, 300",
    "version_11, 300",
    "empty, 0"
  })
  void readsWhatSparkWrote(String path, int rowCount) {
    for (String columns :
        List.of(
            "* EXCEPT (payload, tags), hex(payload), array_sort(map_entries(tags))",
            "id, route.origin.zone, route.note, stops.depot, tags['z']")) {
      assertSameRows("SELECT %s FROM orc.`${root}/%s`".formatted(columns, path), columns, rowCount);
    }
  }

  @Test
  void readsWhatArrowWrote() {
    assertSameRows(
        "SELECT * EXCEPT (payload) FROM read_files('${root}/arrow.orc')",
        "* EXCEPT (payload, local)",
        300);
  }

  @Test
  void combinesNamedAndPositionalColumnsInAHiveTable() throws IOException {
    Files.createDirectory(root.resolve("t"));
    Files.move(root.resolve("positional"), root.resolve("t/part=1"));
    Files.move(root.resolve("zlib"), root.resolve("t/part=2"));
    writeFile("t/part=2/000001_0", "");

    assertThat(
            runScripts(
                """
                CREATE EXTERNAL TABLE t (ID BIGINT, label STRING, other INT) PARTITIONED BY (part INT)
                STORED AS ORC LOCATION '${root}/t';
                SELECT * FROM t WHERE id = 7\
                """))
        .isEqualTo("[[7, ä7, null, 1], [7, ä7, null, 2]]");
  }

  /** ORC has no checksums, so a changed byte may also give other rows. */
  @Test
  void reportsCorruptFiles() throws IOException {
    byte[] content = Files.readAllBytes(root.resolve("arrow.orc"));
    Files.write(root.resolve("cut.orc"), Arrays.copyOf(content, content.length - 1));
    assertError("SELECT count(*) FROM orc.`${root}/cut.orc`", ErrorCode.CORRUPT_FILE, "truncated");
    try (Stream<Path> files = Files.list(root.resolve("none"))) {
      content =
          Files.readAllBytes(
              files.filter(file -> file.toString().endsWith(".orc")).findFirst().orElseThrow());
    }
    var random = new Random(1);
    Set<ErrorCode> codes = new HashSet<>();
    for (int index = 0; index < 40; index++) {
      byte[] changed = content.clone();
      random.ints(5, 0, changed.length).forEach(offset -> changed[offset] = (byte) -1);
      Files.write(root.resolve(index + ".orc"), changed);
      try {
        runScripts("SELECT * FROM orc.`${root}/%d.orc`".formatted(index));
      } catch (WaybillException e) {
        codes.add(e.getCode());
      }
    }
    assertThat(codes).containsExactly(ErrorCode.CORRUPT_FILE);
  }

  private void assertSameRows(String query, String columns, int rowCount) {
    assertThat(runScripts(query).split("], "))
        .isEqualTo(
            runScripts(
                    "SELECT %s FROM parquet.`${root}/expected` WHERE id < %d"
                        .formatted(columns, rowCount))
                .split("], "));
  }
}
