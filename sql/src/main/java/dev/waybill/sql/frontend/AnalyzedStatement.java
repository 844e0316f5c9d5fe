package dev.waybill.sql.frontend;

import dev.waybill.common.type.Field;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.stage.TableChange;
import dev.waybill.plan.stage.TableRows;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement whose names and types are resolved. Table and view names are in lower case. */
public sealed interface AnalyzedStatement {
  /**
   * A query.
   *
   * @param root a logical plan without correlation, whose outputs correspond to {@code fields}
   * @param fields the result columns, whose names are unique without regard to letter case
   * @param tables the snapshot of each scanned table, by {@code Scan.tableName()}
   * @param writtenNames the names of {@code fields} without the suffixes that make them unique
   */
  record Query(
      PlanNode root,
      List<Field> fields,
      Map<String, TableSnapshot> tables,
      List<String> writtenNames)
      implements AnalyzedStatement {
    public Query(PlanNode root, List<Field> fields, Map<String, TableSnapshot> tables) {
      this(root, fields, tables, fields.stream().map(Field::name).toList());
    }
  }

  /** {@code EXPLAIN [ANALYZE] query}. */
  record Explain(Query query, boolean isAnalyze) implements AnalyzedStatement {}

  /**
   * The effect of a statement on a table.
   *
   * @param input null if the statement writes no file
   */
  record Write(String name, TableChange change, @Nullable Input input)
      implements AnalyzedStatement {
    /** The query that feeds the table writer, and the layout of its rows. */
    public record Input(Query query, TableRows rows) {}
  }

  /** {@code EXPLAIN} of a modification. */
  record ExplainWrite(Write write) implements AnalyzedStatement {}

  /** {@code CREATE TABLE}. */
  record CreateTable(String name, CreateMode mode, Write write) implements AnalyzedStatement {}

  /** {@code CREATE VIEW}. {@code queryText} is the value for {@link AnalysisContext#views()}. */
  record CreateView(String name, CreateMode mode, String queryText, List<Field> fields)
      implements AnalyzedStatement {}

  /** {@code DROP TABLE} or {@code DROP VIEW}. The caller checks that the object exists. */
  record Drop(String name, boolean isView, boolean ignoresMissing) implements AnalyzedStatement {}

  /** {@code CREATE SCHEMA} or {@code DROP SCHEMA}. {@code name} has the form {@code SCHEMA.*}. */
  record ChangeSchema(String name, boolean isDrop, boolean isConditional, boolean cascades)
      implements AnalyzedStatement {}

  /** {@code ALTER TABLE} or {@code ALTER VIEW} with {@code RENAME TO}. */
  record Rename(String sourceName, String targetName, boolean isView)
      implements AnalyzedStatement {}

  /** A {@code SHOW} of the tables or schemas, as a constant query. */
  record ShowTables(Query query) implements AnalyzedStatement {}

  /** A {@code DESCRIBE}, or a {@code SHOW} of one table, as a query. */
  record Describe(Query query) implements AnalyzedStatement {}

  /** What the caller does if the name of a CREATE statement exists. */
  enum CreateMode {
    FAIL_IF_EXISTS,
    REPLACE,
    SKIP_IF_EXISTS
  }
}
