package dev.waybill.testing.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Repeated overwrites of external tables and directories. */
class DirectoryRerunTest extends SparkScriptFixture {
  private static final List<String> OVERWRITES =
      List.of(
          "INSERT OVERWRITE t SELECT v, 1 FROM feed",
          "INSERT OVERWRITE t PARTITION (p = 1) SELECT v FROM feed",
          "INSERT OVERWRITE DIRECTORY '${root}/t/p=1' USING csv SELECT v FROM feed",
          "INSERT OVERWRITE DIRECTORY '${root}/t' USING csv OPTIONS (partitionOverwriteMode 'dynamic') PARTITIONED BY (p) SELECT v, 1 p FROM feed");

  @BeforeEach
  void createTables() {
    runScripts(
        """
        CREATE SCHEMA IF NOT EXISTS ${schema};
        CREATE TABLE feed AS SELECT 1 v;
        CREATE TABLE t (v INT, p INT) USING csv PARTITIONED BY (p) LOCATION '${root}/t';
        INSERT INTO t VALUES (0, 1)
        """);
  }

  @ParameterizedTest
  @FieldSource("OVERWRITES")
  void keepsTheRowsOfAnotherWriter(String overwrite) {
    assertThat(runNight(overwrite)).containsExactly("f0 executed");
    runScripts("INSERT INTO t VALUES (99, 1); UPDATE feed SET v = 2");

    assertThat(runNight(overwrite)).containsExactly("f0 WRITE_ALREADY_COMMITTED");
    assertThat(runNight(overwrite, "f0")).containsExactly("f0 WRITE_ALREADY_COMMITTED");
    assertThat(runScripts("SELECT v FROM t")).isEqualTo("[[1], [99]]");

    readRows(executeRun("other", Map.of(), overwrite));
    runScripts("UPDATE feed SET v = 3");

    assertThat(runNight(overwrite, "f0")).containsExactly("f0 WRITE_ALREADY_COMMITTED");
    assertThat(runScripts("SELECT v FROM t")).isEqualTo("[[2]]");
  }

  @ParameterizedTest
  @FieldSource("OVERWRITES")
  void replacesOnlyTheFilesOfItsRun(String overwrite) {
    runNight(overwrite);
    writeFile("t/p=1/.checksum.crc", "0");
    for (int value = 2; value <= 3; value++) {
      runScripts("UPDATE feed SET v = " + value);

      assertThat(runNight(overwrite, "f0")).containsExactly("f0 executed");
    }
    writeFile("t/p=1/upload.csv", "99\n");
    runScripts("UPDATE feed SET v = 4");

    assertThat(runNight(overwrite, "f0")).containsExactly("f0 WRITE_ALREADY_COMMITTED");
    assertThat(runScripts("SELECT v FROM t")).isEqualTo("[[3], [99]]");
  }

  @ParameterizedTest
  @FieldSource("OVERWRITES")
  void restoresNoRowThatAnotherWriterDeleted(String overwrite) {
    String script = "INSERT INTO history SELECT v FROM feed; " + overwrite;
    runScripts("CREATE TABLE history (v INT)");
    runNight(script);
    runScripts("INSERT OVERWRITE t SELECT 0, 1 WHERE false; UPDATE feed SET v = 2");

    assertThat(runNight(script, "f0"))
        .containsExactly("f0#1 DEPENDENCY_FAILED", "f0 WRITE_ALREADY_COMMITTED");
    assertThat(runScripts("SELECT v FROM t UNION ALL SELECT -v FROM history")).isEqualTo("[[-1]]");
  }

  @ParameterizedTest
  @FieldSource("OVERWRITES")
  void ignoresAPartitionThatItDoesNotReplace(String overwrite) {
    runNight(overwrite);
    runScripts("INSERT INTO t VALUES (99, 2); UPDATE feed SET v = 2");
    boolean replacesAll = overwrite.equals(OVERWRITES.getFirst());

    assertThat(runNight(overwrite, "f0"))
        .containsExactly(replacesAll ? "f0 WRITE_ALREADY_COMMITTED" : "f0 executed");
    assertThat(runScripts("SELECT v FROM t"))
        .isEqualTo(replacesAll ? "[[1], [99]]" : "[[2], [99]]");
  }
}
