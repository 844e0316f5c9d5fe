package dev.waybill.storage;

/** Deterministic DuckDB queries that generate test data. */
public final class SampleQueries {
  private SampleQueries() {}

  /** Returns a query with every type, with few and many distinct values and NULLs. */
  public static String selectAllTypes(int rowCount) {
    return """
    SELECT i AS id, h,
      CASE WHEN h % 7 > 0 THEN h % 2 = 0 END AS flag,
      (h % 128)::TINYINT AS int8, (h % 30000)::SMALLINT AS int16,
      CASE WHEN h % 100 <> 0 THEN (h % 2000000000)::INTEGER END AS int32,
      CASE WHEN i // 3000 % 2 = 0 THEN i // 700 END AS runs,
      (u % 256)::UTINYINT AS uint8, (u % 65536)::USMALLINT AS uint16,
      (u % 4294967296)::UINTEGER AS uint32, u AS uint64,
      (h / 1e9)::REAL AS float32, CASE WHEN h % 3 = 0 THEN h / 7 END AS float64,
      ['NaN', 'Infinity', '1.5'][1 + i % 3]::DOUBLE AS special,
      (h % 1000)::DECIMAL(4,0) * 0.01 AS decimal32,
      ((h % 1000000000000)::DECIMAL(14,0) * 0.001)::DECIMAL(18,3) AS decimal64,
      CASE WHEN h % 5 <> 0 THEN h::DECIMAL(19,0) * 1234567.891 END AS decimal128,
      (h % 9)::DECIMAL(30,2) AS small_decimal128,
      DATE '1970-01-01' + (h % 40000)::INTEGER AS day,
      TIME '00:00' + to_microseconds((u % 86400000000)::BIGINT) AS time_of_day,
      make_timestamp(h % 4000000000000000) AS micros,
      make_timestamp(h % 4000000000000 * 1000)::TIMESTAMP_MS AS millis,
      make_timestamp_ns(h) AS nanos, to_timestamp(h % 100000) AS instant,
      to_months((u % 30)::INTEGER) + to_days((u % 9)::INTEGER) + to_milliseconds(u % 90000000) AS duration,
      CASE WHEN h % 4 <> 0 THEN 'größe-' || h % 10 END AS category,
      CASE WHEN h % 50 <> 0 THEN repeat(h::VARCHAR, abs(h % 4)) END AS text,
      CASE WHEN h % 300 = 0 THEN 'note ' || i END AS sparse_text,
      NULL::VARCHAR AS null_text, unhex(md5(i::VARCHAR)) AS bytes, md5(i::VARCHAR)::UUID AS uuid
    FROM (SELECT i, hash(i) AS u, (hash(i)::HUGEINT - 9223372036854775808)::BIGINT // 2 AS h
          FROM range(ROW_COUNT) t(i))
    """
        .replace("ROW_COUNT", Integer.toString(rowCount));
  }
}
