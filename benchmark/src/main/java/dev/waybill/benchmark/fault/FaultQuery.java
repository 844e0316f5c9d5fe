package dev.waybill.benchmark.fault;

import dev.waybill.benchmark.data.Workload;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A statement of the fault workload. Names that start with {@code t} or {@code w} have a meaning.
 */
record FaultQuery(String name, String sql) {
  private static final Pattern TOP_LEVEL_ORDER = Pattern.compile("ORDER BY[^)]*$");

  /** Returns the nightly batch, the wide query and the queries that are sensitive to retries. */
  static List<FaultQuery> loadQueries() {
    return Stream.of(Workload.NIGHTLY, Workload.WIDE, Workload.FAULT)
        .flatMap(workload -> workload.loadQueries().entrySet().stream())
        .map(query -> new FaultQuery(query.getKey(), query.getValue()))
        .toList();
  }

  /** Returns whether the statement replaces a table, whose files a later replacement deletes. */
  boolean isDefinition() {
    return sql.startsWith("CREATE");
  }

  boolean isOrdered() {
    return TOP_LEVEL_ORDER.matcher(sql).find();
  }

  /** Returns whether SQL permits several answers, so that only the serial run is a reference. */
  boolean hasTies() {
    return name.startsWith("t");
  }

  /** Returns whether the query runs with a forced partition count and without coalescing. */
  boolean isWide() {
    return name.startsWith("w");
  }
}
