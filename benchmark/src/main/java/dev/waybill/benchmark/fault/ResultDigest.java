package dev.waybill.benchmark.fault;

import dev.waybill.benchmark.reference.DuckDb;
import java.nio.file.Path;
import java.util.List;

/**
 * A summary of a result file, computed by DuckDB. Rows are hashed as text, which distinguishes all
 * finite floating-point values.
 *
 * @param multisetHash independent of row order
 * @param sequenceHash dependent on row order
 */
record ResultDigest(long rowCount, String multisetHash, String sequenceHash) {
  static ResultDigest compute(DuckDb database, Path file) {
    String sql =
        """
        SELECT count(*), sum(row_hash), sum(hash(xor(row_hash, hash(row_index))))
        FROM (SELECT hash(t::VARCHAR) AS row_hash, row_number() OVER () AS row_index
              FROM read_parquet(%s, hive_partitioning = false) t)
        """
            .formatted(DuckDb.quoteLiteral(file));
    List<String> values = database.queryRows(sql).getFirst().stream().map(String::valueOf).toList();
    return new ResultDigest(Long.parseLong(values.get(0)), values.get(1), values.get(2));
  }

  boolean hasSameRows(ResultDigest other, boolean comparesOrder) {
    return comparesOrder
        ? equals(other)
        : rowCount == other.rowCount && multisetHash.equals(other.multisetHash);
  }
}
