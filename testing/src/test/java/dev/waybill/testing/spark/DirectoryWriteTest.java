package dev.waybill.testing.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.MinioServer;
import dev.waybill.testing.TestRuns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Writing directories and external tables. The lines of the files are those that Spark 4.1.2
 * writes.
 */
class DirectoryWriteTest extends SparkScriptFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'ignoreNullFields' 'true'",
        "'ignoreNullFields' 'false'",
        "'dateFormat' 'd.M.yyyy'",
        "'timestampFormat' 'HH\"mm'"
      })
  void writesTheLinesOfToJson(String option) {
    String script =
        """
        SET TIME ZONE 'America/Los_Angeles';
        CREATE TEMPORARY VIEW v AS SELECT nullif(id, 0) AS `a"ä`, get(array(NULL, true, false), int(id)) b,
          if(id > 0, concat(chr(id - 1), chr(id + 120), '\\\\/😀'), NULL) s, get(array(NULL, '', 'null', '{"a":1}'), int(id)) j,
          get(array(NULL, 0, 0.000001, -12.5), int(id)) m, get(array(NULL, double('NaN'), double('-inf'), -0D, 1e7, 1e-4, 0.1), int(id)) x,
          float(x) f, date_from_unix_date(int(nullif(id, 0) * 99999 - 999999)) d, timestamp_micros(nullif(id, 0) * 987654321098765 - 9000000000000000) t,
          CAST(t AS TIMESTAMP_NTZ) n, if(id > 0, named_struct('d', d, 'x', x, 'l', array(b)), NULL) r, NULL u FROM range(50);
        INSERT OVERWRITE DIRECTORY '${root}/t' USING json OPTIONS (%s) SELECT * FROM v;
        CREATE TEMPORARY VIEW expected AS SELECT to_json(struct(*), map(%s)) AS value FROM v;
        SELECT *, 'actual' FROM (SELECT * FROM text.`${root}/t` EXCEPT ALL SELECT * FROM expected)
        UNION ALL SELECT *, 'expected' FROM (SELECT * FROM expected EXCEPT ALL SELECT * FROM text.`${root}/t`)\
        """;

    assertThat(runScripts(script.formatted(option, option.replace("' '", "', '")))).isEqualTo("[]");
  }

  @Test
  void writesSmallDecimalsAndBytesAsJson() {
    runScripts("INSERT OVERWRITE DIRECTORY '${root}/t' USING json SELECT 0.00000001 m, X'00' b");

    assertThat(readFiles("t")).containsExactly("{\"m\":1E-8,\"b\":\"AA==\"}\n");
  }

  @Test
  void formatsValuesLikeSpark() {
    runScripts(
        """
        INSERT OVERWRITE DIRECTORY '${root}/csv' USING csv OPTIONS (header true)
        SELECT '#a' a, ' b ' b, '' c, string(NULL) d, 'a"b' e, 'a\\\\b' f, 'a\\\\,' g, 1.50 h, TIMESTAMP '2024-01-02 03:04:05.678912' i;
        INSERT OVERWRITE DIRECTORY '${root}/json' USING json SELECT 1 a, int(NULL) n, array(1, NULL) l;
        INSERT OVERWRITE DIRECTORY '${root}/hive' ROW FORMAT DELIMITED FIELDS TERMINATED BY '|' SELECT 1, int(NULL), 'a"b', '';
        INSERT OVERWRITE DIRECTORY '${root}/empty' USING csv OPTIONS (header true) SELECT 1 a WHERE false
        """);

    assertThat(readFiles("csv"))
        .containsExactly(
            "a,b,c,d,e,f,g,h,i\n\"#a\",b,\"\",,\"a\\\"b\",a\\b,\"a\\\\,\",1.50,2024-01-02T03:04:05.678Z\n");
    assertThat(readFiles("json")).containsExactly("{\"a\":1,\"l\":[1,null]}\n");
    assertThat(readFiles("hive")).containsExactly("1|\\N|a\"b|\n");
    assertThat(readFiles("empty")).containsExactly("a\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "parquet",
        "csv OPTIONS (compression 'gzip')",
        "csv OPTIONS (compression 'bzip2', multiLine true)",
        "json"
      })
  void readsWhatItWrote(String format) {
    String rows =
        "SELECT id, concat('a\"\\\\,', id) AS s, timestamp_millis(id) AS t, int(id % 20) AS p FROM range(20000)";

    assertThat(
            runScripts(
                """
                CREATE TABLE t (id BIGINT, s STRING, t TIMESTAMP, p INT) USING %s PARTITIONED BY (p) LOCATION '${root}/t';
                INSERT INTO t %2$s;
                SELECT (SELECT count(*) FROM t), count(*) FROM (SELECT * FROM t INTERSECT ALL %2$s)
                """
                    .formatted(format, rows)))
        .isEqualTo("[[20000, 20000]]");
  }

  @Test
  void writesOneSortedFileForAHint() {
    readRows(
        executeRun(
            "",
            Map.of("shuffle.partitions", "8"),
            "INSERT OVERWRITE DIRECTORY '${root}/t' USING csv SELECT /*+ COALESCE(1) */ id FROM range(50000) GROUP BY id ORDER BY id DESC"));

    assertThat(readFiles("t"))
        .containsExactly(
            IntStream.range(0, 50000)
                .mapToObj(id -> (49999 - id) + "\n")
                .collect(Collectors.joining()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"PARTITION (k = 1) VALUES (2)", "VALUES (2, 1)"})
  void keepsCopiesOfAnOverwrittenPartition(String clause) {
    List<String> copies = List.of("t/backup/k=1", "t/_backup/k=1", "t/.snapshot=a/k=1");
    copies.forEach(directory -> writeFile(directory + "/old", "1"));
    writeFile("t/k=1/old", "1");

    assertThat(
            runScripts(
                """
                CREATE TABLE t (v INT) PARTITIONED BY (k INT) STORED AS TEXTFILE LOCATION '${root}/t';
                INSERT OVERWRITE t %s;
                SELECT * FROM t
                """
                    .formatted(clause)))
        .isEqualTo("[[2, 1]]");
    copies.forEach(directory -> assertThat(readFiles(directory)).containsExactly("1"));
  }

  @ParameterizedTest
  @CsvSource({
    "DATE, 2026-1-1, 2026-01-01, 2026-1-2",
    "'DECIMAL(5, 2)', 1.5, 1.50, 15",
    "BOOLEAN, TRUE, true, FALSE",
    "TIMESTAMP, 2026-01-01, 2026-01-01 00:00:00, 2026-01-02"
  })
  void overwritesOtherSpellingsOfAPartitionValue(
      String type, String spelling, String value, String otherValue) {
    writeFile("t/k=%s/old".formatted(spelling), "1");
    writeFile("t/k=%s/old".formatted(otherValue), "3");

    assertThat(
            runScripts(
                """
                CREATE TABLE t (v INT, k %s) USING csv PARTITIONED BY (k) LOCATION '${root}/t';
                INSERT OVERWRITE t PARTITION (k = '%s') VALUES (2);
                SELECT v FROM t ORDER BY v
                """
                    .formatted(type, value)))
        .isEqualTo("[[2], [3]]");
  }

  @Test
  void replacesOnlyTheSelectedPartitions() {
    writeFile("t/a=K/b=05/old", "9");
    String writes =
        """
        CREATE TABLE %1$s (v INT) PARTITIONED BY (a STRING, b INT) %2$s;
        INSERT INTO %1$s VALUES (1, 'x/y: z', 1), (2, '', 2), (3, 'K', NULL), (4, 'L', 5);
        INSERT OVERWRITE %1$s PARTITION (a = 'K', b) SELECT 6, 5;
        INSERT OVERWRITE TABLE %1$s PARTITION (a = 'L', b = 5) SELECT 7 WHERE false;
        MSCK REPAIR TABLE %1$s;
        SELECT * FROM %1$s
        """;
    String hiveRows = "[[1, x/y: z, 1], [2, null, 2], [3, K, null], [6, K, 5]]";

    assertThat(runScripts(writes.formatted("t", "STORED AS TEXTFILE LOCATION '${root}/t'")))
        .isEqualTo(hiveRows);
    assertThat(runScripts(writes.formatted("m", "STORED AS PARQUET"))).isEqualTo(hiveRows);
    assertThat(runScripts(writes.formatted("u", "USING parquet LOCATION '${root}/u'")))
        .isEqualTo("[[1, x/y: z, 1], [2, null, 2], [6, K, 5]]");
    assertThat(
            runScripts(
                "CREATE TABLE c LIKE t; DROP TABLE t PURGE; INSERT INTO c PARTITION (a = 'n', b = 1) VALUES (0); SELECT * FROM c"))
        .isEqualTo("[[0, n, 1]]");
    assertThat(readFiles("t/a=x%2Fy%3A z/b=1")).containsExactly("1\n");
  }

  @Test
  void followsTheSaveModes() {
    String write = "INSERT INTO DIRECTORY '${root}/t' USING csv OPTIONS (mode '%s') SELECT %d";
    runScripts(
        write.formatted("error", 1), write.formatted("ignore", 2), write.formatted("append", 3));

    assertError(write.formatted("error", 4), ErrorCode.TABLE_ALREADY_EXISTS, "already has files");
    assertThat(readFiles("t")).containsExactlyInAnyOrder("1\n", "3\n");
  }

  @Test
  void ordersTheFilesOfARunByTheirPathsAndAppendsOnce() {
    String[] scripts = {
      "SELECT * FROM parquet.`${root}/t`",
      "INSERT INTO DIRECTORY '${root}/t/day=1' USING parquet SELECT 7 AS v",
    };

    assertThat(readRows(executeRun("night", Map.of(), scripts))).isEqualTo("[[7, 1]]");
    assertThat(TestRuns.describeOutcomes(executeRun("night", Map.of(), scripts)))
        .containsExactly("f1 reused", "f0 reused");
    assertThat(readRows(executeRun("next", Map.of(), scripts))).isEqualTo("[[7, 1], [7, 1]]");
  }

  @Test
  void ordersTheWritersOfADirectoryAndItsSubdirectories() {
    String append = "INSERT INTO DIRECTORY '${root}/t/k=%d' USING parquet SELECT id FROM range(%d)";

    assertThat(
            runScripts(
                append.formatted(1, 1_000_000),
                "INSERT OVERWRITE DIRECTORY '${root}/t' USING parquet PARTITIONED BY (k) SELECT id, 2 k FROM range(200000)",
                append.formatted(3, 1),
                "SELECT k, count(*) FROM parquet.`${root}/t` GROUP BY k"))
        .isEqualTo("[[2, 200000], [3, 1]]");
  }

  @Test
  void reusesAWriteThatReadsItsOwnDirectory() {
    writeFile("t/old", "1\n");
    String script = "INSERT INTO DIRECTORY '${root}/t' USING csv SELECT * FROM csv.`${root}/t`";
    readRows(executeRun("night", Map.of(), script));

    assertThat(TestRuns.describeOutcomes(executeRun("night", Map.of(), script)))
        .containsExactly("f0 reused");
    assertThat(readFiles("t")).containsExactly("1\n", "1\n");
  }

  @Test
  void keepsTheFilesAfterAFailure() {
    writeFile("t/old", "1\n");

    assertThatThrownBy(() ->
            runScripts(
                "INSERT OVERWRITE DIRECTORY '${root}/t' USING csv SELECT 1 / (id - 99999) FROM range(100000)"))
        .isInstanceOf(WaybillException.class);

    assertThat(readFiles("t")).containsExactly("1\n");
  }

  @Test
  void refusesToDeleteTheFilesOfOthers() throws IOException {
    writeFile("lake/t/_delta_log/0.json", "{}");
    writeFile("other/f", "1");
    Files.createSymbolicLink(
        Files.createDirectory(root.resolve("linked")).resolve("p=1"), root.resolve("other"));
    String write = "INSERT OVERWRITE DIRECTORY '%s' USING csv SELECT 1";

    for (Path path :
        List.of(
            clusterDirectory,
            clusterDirectory.resolve("data/t"),
            clusterDirectory.resolve("cluster/store/log"),
            root.resolve("lake"),
            root.resolve("lake/t/p=1"),
            root.resolve("linked"))) {
      assertError(write.formatted(path), ErrorCode.PERMISSION_DENIED, "");
    }
    for (String path : List.of("relative", "/", "${root}/a/../b", "${root}/*", "${root}/other/f")) {
      assertError(write.formatted(path), ErrorCode.INVALID_QUERY, "directory");
    }
    assertThat(readFiles("other")).containsExactly("1");
  }

  @Test
  void overwritesADirectoryOnS3() throws Exception {
    try (MinioServer minio = MinioServer.start(root.resolve("minio"))) {
      String write =
          "INSERT OVERWRITE DIRECTORY '%s' USING json PARTITIONED BY (p) SELECT id, 'a b' AS p FROM range(%d);";
      String uri = minio.getUri("t");

      assertThat(
              runScripts(
                  write.formatted(uri, 3)
                      + write.formatted(uri, 2)
                      + "SELECT * FROM json.`%s`".formatted(uri)))
          .isEqualTo("[[0, a b], [1, a b]]");
    }
  }

  private List<String> readFiles(String path) {
    ObjectStore directory = ObjectStores.open(root.resolve(path).toString());
    return directory.listChildren("").stream()
        .filter(name -> !name.startsWith("_"))
        .map(name -> new String(directory.readObject(name).orElseThrow(), UTF_8))
        .toList();
  }
}
