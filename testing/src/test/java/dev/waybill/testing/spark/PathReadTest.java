package dev.waybill.testing.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reading files by path. The rows of Spark's formats are those that Spark 4.1.2 returns. */
class PathReadTest extends SparkScriptFixture {
  @Test
  void splitsFieldsLikeSpark() {
    writeFile(
        "a/f.csv",
        """
        i,s,,S
        1,"a ""b"" c"
        2,"x\\"y\\\\z\\n"

        3,""
        4, "p,q"
        5,"open,1\r
        6,"a" ,2,3,extra
        """);

    assertThat(
            runScripts(
                "SELECT i, s1, _c2 FROM read_files('${root}/a', format => 'csv', header => true)"))
        .isEqualTo(
            "[[1, \"a \"\"b\"\" c\", null], [2, x\"y\\z\\n, null], [3, null, null], [4,  \"p, q\"], [5, open,1, null], [6, a, 2]]");
  }

  @Test
  void infersSparksTypes() {
    writeFile(
        "a/f.csv",
        "007,3000000000,1e3,2024-01-02,2024-01-02 03:04:05,TRUE,01.02.2026\n+5,1,-Inf,,2024-01-03,false,\n");
    writeFile(
        "j/f.json", "{\"b\":1,\"a\":{\"z\":\"2024-01-01\",\"y\":[1,2.5]}}\n\n{\"c\":\"x\"}\n");

    assertThat(
            runScripts(
                "SELECT DISTINCT typeof(struct(*)) FROM read_files('${root}/a', format => 'csv', inferSchema => true)"))
        .isEqualTo(
            "[[struct<_c0:int,_c1:bigint,_c2:double,_c3:date,_c4:timestamp,_c5:boolean,_c6:string>]]");
    assertThat(runScripts("SELECT DISTINCT typeof(struct(*)) FROM json.`${root}/j`"))
        .isEqualTo("[[struct<a:struct<y:array<double>,z:string>,b:bigint,c:string>]]");
  }

  @Test
  void convertsDeclaredColumns() {
    writeFile("b/f.csv", "#c\nk;v\n01.02.2026;n/a\nbad;\"1\n\"\n");
    String view =
        "CREATE TEMPORARY VIEW v (k DATE, v INT) USING csv OPTIONS (path '${root}/b', header true, sep ';', comment '#',"
            + " multiLine true, dateFormat 'dd.MM.yyyy', nullValue 'n/a'%s); SELECT k FROM v";

    assertThat(runScripts(view.formatted(""))).isEqualTo("[[2026-02-01], [null]]");
    assertThatThrownBy(() -> runScripts(view.formatted(", mode 'FAILFAST'")))
        .hasMessageContaining("is no DATE");
  }

  @Test
  void selectsFilesByWildcardsAndPartitions() {
    writeFile("g/d=1/a.csv", "1");
    writeFile("g/d=2/b.csv", "2");
    writeFile("g/d=2/c.txt", "3");
    writeFile("n/a", "1");
    writeFile("n/sub/b", "2");

    assertThat(runScripts("SELECT * FROM csv.`file://${root}/g/` WHERE d > 1"))
        .isEqualTo("[[2, 2], [3, 2]]");
    assertThat(runScripts("SELECT * FROM csv.`${root}/g/d=*/*.csv`")).isEqualTo("[[1], [2]]");
    assertThat(runScripts("SELECT * FROM text.`${root}/n`")).isEqualTo("[[1]]");
    assertThat(
            runScripts(
                "SELECT * FROM read_files('${root}/n', format => 'text', recursiveFileLookup => true)"))
        .isEqualTo("[[1], [2]]");
    assertError(
        "SELECT * FROM csv.`${root}/missing`", ErrorCode.TABLE_NOT_FOUND, "has no data files");
  }

  @Test
  void readsHivesDelimitedText() {
    writeFile("h/000000_0", "s\ti\na\t1\n\\N\t\\N\n\t\n\"q\"\tx\textra\n");

    assertThat(
            runScripts(
                """
                CREATE EXTERNAL TABLE h (s STRING, i INT) ROW FORMAT DELIMITED FIELDS TERMINATED BY '\\t'
                STORED AS TEXTFILE LOCATION '${root}/h' TBLPROPERTIES ('skip.header.line.count' = '1');
                SELECT * FROM h
                """))
        .isEqualTo("[[\"q\", null], [, null], [a, 1], [null, null]]");
  }

  /** The large file has several blocks, and its footer is in the last. */
  @ParameterizedTest
  @CsvSource({"1, f.csv", "900000, f.csv", "3, f.csv.gz"})
  void excludesTheLinesThatTheOptionsName(int rowCount, String fileName) throws IOException {
    String text =
        "\uFEFF\"Charges\r\n\r\n"
            + "a,1,-\r\n".repeat(rowCount)
            + "Total Charges,9,-\r\n\r\nPeriod,\"May 2024\r\n,,\r\n";
    try (OutputStream file = Files.newOutputStream(root.resolve(fileName));
        OutputStream output = fileName.endsWith(".gz") ? new GZIPOutputStream(file) : file) {
      output.write(text.getBytes(UTF_8));
    }
    String query =
        "SELECT count(*), sum(%s) FROM read_csv('${root}/"
            + fileName
            + "', skip_rows => 2, footer_rows => 2, %s)";

    assertThat(runPlainQuery(query.formatted("column1", "header => false")))
        .isEqualTo("[[%1$d, %1$d]]".formatted(rowCount));
    assertThat(runPlainQuery(query.formatted("n", "header = false, columns = ['k', 'n', 'm']")))
        .isEqualTo("[[%1$d, %1$d]]".formatted(rowCount));
    assertThat(
            runPlainQuery(
                query.formatted(
                    "n", "header => true, columns => 'k TEXT, n DECIMAL(9, 1), m TEXT'")))
        .isEqualTo(rowCount == 1 ? "[[0, null]]" : "[[%1$d, %1$d.0]]".formatted(rowCount - 1));
  }

  @Test
  void overridesTheChecksOfASourceTable() throws IOException {
    Files.writeString(
        clusterDirectory.resolve("data/years.csv"), "region,2023,null\nnorth,1,2\nTotal,1,2\n");

    assertThatThrownBy(() -> runPlainQuery("FROM main.years")).hasMessageContaining("read_csv");
    assertThat(
            runPlainQuery("SELECT region FROM read_csv('years', header => true, footer_rows => 0)"))
        .isEqualTo("[[Total], [north]]");
    assertThatThrownBy(() -> runPlainQuery("FROM read_csv('years.csv', columns => 'a, b, c')"))
        .hasMessageContaining("requires header");
    assertThatThrownBy(() ->
            runPlainQuery(
                "FROM read_csv('years.csv', skip_rows => 1, header => false, columns => 'a, b')"))
        .hasMessageContainingAll("line 2 of", "the option columns has no name");
  }

  private String runPlainQuery(String sql) {
    return readRows(executeRun("", Map.of("sql.dialect", "default"), sql));
  }
}
