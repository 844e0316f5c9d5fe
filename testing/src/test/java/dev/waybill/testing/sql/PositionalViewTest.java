package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.sql.frontend.AnalysisContext;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.sql.frontend.SqlFrontend;
import dev.waybill.storage.table.FileList;
import dev.waybill.storage.table.TableCatalog;
import dev.waybill.storage.table.TableSchema;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.testing.ExpectedFailure;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads the texts that releases before log format 4 store for views with a column list. Each table
 * has gained the column {@code note} since, and {@code b} named the column {@code day}.
 */
class PositionalViewTest {
  private static final String SPARK_HEADER = "#dialect/1 SPARK ansi=true zone=UTC loss=true\n";
  private static final Field ID = new Field("id", Type.BIGINT);
  private static final Field DAY = new Field("day", Type.DATE);
  private static final Field NOTE = new Field("note", Type.VARCHAR);
  private static final Field STRUCT = new Field("s", new StructType(List.of(ID, NOTE)));
  private static final Map<String, TableSchema> SCHEMAS =
      Map.of(
          "plain", TableSchema.of(List.of(ID, DAY, NOTE)),
          "nested", TableSchema.of(List.of(STRUCT, DAY)),
          "reordered", TableSchema.of(List.of(ID, NOTE, DAY)),
          "daily", new TableSchema(List.of(ID, NOTE, DAY), 1, Map.of(), Map.of()));
  private static final TableCatalog CATALOG =
      new TableCatalog() {
        @Override
        public List<String> listTableNames() {
          return List.of("daily", "nested", "plain", "reordered");
        }

        @Override
        public Optional<TableSnapshot> findTable(String name) {
          return Optional.ofNullable(SCHEMAS.get(name))
              .map(schema -> TableSnapshot.of(name, "/" + name, schema, FileList.of(List.of())));
        }
      };

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM (SELECT * FROM daily) AS v(a,b)",
        SPARK_HEADER + "SELECT * FROM (SELECT * FROM daily) AS v(a,b)",
        "SELECT * FROM (WITH w AS (SELECT DISTINCT * FROM daily) TABLE w) AS v(a,b)",
        "SELECT * FROM (SELECT *, day + 1 FROM plain) AS v(a,c,b)",
        "SELECT * FROM (FROM plain x JOIN plain y USING (id)) AS v(a,\"c d\",b)"
      })
  void refusesNamesThatCanHaveShifted(String storedText) {
    assertThatThrownBy(() -> resolveColumnType(storedText))
        .hasMessageContainingAll("stored_view", ".note was added", "create the view again");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM (SELECT * FROM plain) AS v(a,b)",
        SPARK_HEADER + "SELECT * FROM (SELECT * FROM plain) AS v(a,b)",
        "SELECT * FROM (SELECT plain.* FROM plain JOIN daily USING (id)) AS v(a,b)",
        "SELECT * FROM (SELECT * FROM daily) AS v(a,c,b)",
        "SELECT * FROM (SELECT note, day, id FROM daily) AS v(a,b)"
      })
  void readsNamesThatHaveNotShifted(String storedText) {
    assertThat(resolveColumnType(storedText)).isEqualTo(Type.DATE);
  }

  @Test
  void newViewMayHaveTheTextOfAStoredColumnList() {
    var view =
        (AnalyzedStatement.CreateView)
            analyzeStatement(
                "CREATE VIEW w AS SELECT * FROM (SELECT * FROM daily) AS v(a,b)", Map.of());
    assertThat(resolveColumnType(view.queryText())).isEqualTo(Type.VARCHAR);
  }

  @Test
  void followsAColumnOfAReorderedTable() {
    ExpectedFailure.verifyOutcome(
        resolveColumnType("SELECT * FROM (SELECT * FROM reordered) AS v(a,b)").toString(),
        "DATE",
        "VARCHAR");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT s.*, day FROM nested", "FROM (SELECT s.*, day FROM nested)"})
  void refusesAColumnAfterAStructThatCanHaveGainedAField(String query) {
    assertThatThrownBy(() -> resolveColumnType("SELECT * FROM (%s) AS v(a,b)".formatted(query)))
        .hasMessageContainingAll("the field note was added", "create the view again");
    assertThat(resolveColumnType("SELECT * FROM (%s) AS v(a,c,b)".formatted(query)))
        .isEqualTo(Type.DATE);
  }

  private static Type resolveColumnType(String storedText) {
    var query =
        (AnalyzedStatement.Query)
            analyzeStatement("SELECT b FROM stored_view", Map.of("stored_view", storedText));
    return query.fields().getFirst().type();
  }

  private static AnalyzedStatement analyzeStatement(String sql, Map<String, String> views) {
    return SqlFrontend.analyzeStatement(
        sql, new AnalysisContext(CATALOG, views, Map.of(), Instant.EPOCH));
  }
}
