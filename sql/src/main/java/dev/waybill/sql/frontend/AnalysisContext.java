package dev.waybill.sql.frontend;

import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.ParameterValue;
import dev.waybill.storage.table.TableCatalog;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;

/**
 * Everything besides the text that the meaning of a statement depends on.
 *
 * @param views the query text of each view, by lower-case name
 * @param parameters the value of each {@code :name}; positional parameters are named 1, 2 and so on
 * @param submissionTime the value of {@code now()}
 */
public record AnalysisContext(
    TableCatalog tables,
    Map<String, String> views,
    Map<String, ParameterValue> parameters,
    InstantSource submissionTime,
    DialectOptions dialect) {
  public AnalysisContext(
      TableCatalog tables,
      Map<String, String> views,
      Map<String, ParameterValue> parameters,
      Instant submissionTime,
      DialectOptions dialect) {
    this(tables, views, parameters, InstantSource.fixed(submissionTime), dialect);
  }

  /** Creates a context for the default dialect. */
  public AnalysisContext(
      TableCatalog tables,
      Map<String, String> views,
      Map<String, ParameterValue> parameters,
      Instant submissionTime) {
    this(tables, views, parameters, submissionTime, DialectOptions.DEFAULT);
  }

  /** Returns a context without views or parameters. */
  public static AnalysisContext of(TableCatalog tables, Instant submissionTime) {
    return new AnalysisContext(tables, Map.of(), Map.of(), submissionTime);
  }
}
