package dev.waybill.testing.sql;

import dev.waybill.common.error.WaybillException;
import dev.waybill.testing.EmbeddedCluster;
import java.util.Map;

final class QueryOutcomes {
  private QueryOutcomes() {}

  /** Returns the text of the rows of {@code sql}, or its error code. */
  static String computeOutcome(EmbeddedCluster cluster, String sql, Map<String, String> settings) {
    try {
      return cluster.queryRows(sql, settings).toString();
    } catch (WaybillException e) {
      return e.getCode().name();
    }
  }
}
