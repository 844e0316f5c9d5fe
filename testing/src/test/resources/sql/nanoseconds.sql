SELECT strftime(moment, '%n %f %g') FROM (VALUES (TIMESTAMP_NS '2025-06-01 00:00:00.987654321')) t(moment);
-- expected: 987654321 987654 987
-- DuckDB: drops the nanoseconds of this format

SELECT strptime(text, '%Y-%m-%d %S.%n')::VARCHAR, epoch_ns(try_strptime(text, '%Y-%m-%d %S.%n'))
FROM (VALUES ('1970-01-01 01.987654321')) t(text);
-- expected: 1970-01-01 00:00:01.987654321 | 1987654321

SELECT median(moment)::VARCHAR
FROM (VALUES (TIMESTAMP_NS '2025-06-01 00:00:00.000000001'), (TIMESTAMP_NS '2025-06-01 00:00:00.000000005')) t(moment);
-- expected: 2025-06-01 00:00:00.000000003
-- DuckDB: interpolates in floating point, and returns a value below both

-- DuckDB: fails to convert the constant
-- expected: 2026 | 2026 | true | false
-- expected: 9999 | 9999 | true | true
SELECT year(coalesce(t, DATE '9999-12-31')), year(if(t IS NULL, '9999-12-31', t)), coalesce(t, DATE '9999-12-31') > DATE '2026-01-01', coalesce(t::TIMESTAMP, DATE '9999-12-31') > DATE '2026-01-01' FROM (VALUES (TIMESTAMP_NS '2026-01-01 00:00:00.000000001'), (NULL)) v(t) ORDER BY t;

SELECT year(c), c = TIMESTAMP '2026-01-01', c > TIMESTAMP '2026-01-01' FROM (FROM (SELECT coalesce(t, DATE '9999-12-31') AS c
  FROM (VALUES (TIMESTAMP_NS '2026-01-01 00:00:00.000000007'), (NULL)) v(t))) ORDER BY 1;
-- expected: 2026 | false | true
-- expected: 9999 | false | true
-- DuckDB: fails to convert the constant

CREATE TABLE periods AS FROM (VALUES (1, TIMESTAMP_NS '2026-01-01 00:00:00.000000002'), (2, TIMESTAMP_NS '2026-01-01 00:00:00.000000001'),
  (3, TIMESTAMP_NS '2026-01-01 00:00:00.000000002'), (4, NULL)) v(id, ended);

CREATE VIEW period_ends AS SELECT id, coalesce(ended, DATE '9999-12-31') AS ends FROM periods;

SELECT ends::VARCHAR FROM (SELECT DISTINCT ends FROM period_ends) ORDER BY ends;
-- expected: 2026-01-01 00:00:00.000000001
-- expected: 2026-01-01 00:00:00.000000002
-- expected: 9999-12-31 00:00:00
-- DuckDB: fails to convert the constant

SELECT count(*) FROM periods GROUP BY coalesce(ended, DATE '9999-12-31')
HAVING coalesce(ended, DATE '9999-12-31') > '2026-01-01 00:00:00.000000001' ORDER BY coalesce(ended, DATE '9999-12-31');
-- expected: 2
-- expected: 1
-- DuckDB: fails to convert the constant

SELECT ends::VARCHAR, grouping(ends), count(*) FROM period_ends GROUP BY ROLLUP (ends) ORDER BY ends;
-- expected: 2026-01-01 00:00:00.000000001 | 0 | 1
-- expected: 2026-01-01 00:00:00.000000002 | 0 | 2
-- expected: 9999-12-31 00:00:00 | 0 | 1
-- expected: NULL | 1 | 4
-- DuckDB: fails to convert the constant

SELECT min(ends)::VARCHAR, max(ends)::VARCHAR, mode(ends)::VARCHAR, count(DISTINCT ends), arg_min(id, ends),
  string_agg(id, '' ORDER BY ends, id), len(list(DISTINCT ends ORDER BY ends)) FROM period_ends;
-- expected: 2026-01-01 00:00:00.000000001 | 9999-12-31 00:00:00 | 2026-01-01 00:00:00.000000002 | 3 | 2 | 2134 | 2
-- DuckDB: fails to convert the constant

SELECT rank() OVER (ORDER BY ends), count(*) OVER (PARTITION BY ends), lag(ends, 1, DATE '9999-12-31') OVER (ORDER BY id) < ends,
  count(*) OVER (ORDER BY ends RANGE INTERVAL 1 DAY PRECEDING) FROM period_ends ORDER BY id;
-- expected: 2 | 2 | false | 3
-- expected: 1 | 1 | false | 1
-- expected: 2 | 2 | true | 3
-- expected: 4 | 1 | true | 1
-- DuckDB: fails to convert the constant

SELECT ends::VARCHAR FROM (SELECT ends FROM period_ends UNION SELECT ended FROM periods UNION SELECT NULL
  EXCEPT SELECT TIMESTAMP_NS '2026-01-01 00:00:00.000000002') ORDER BY ends;
-- expected: 2026-01-01 00:00:00.000000001
-- expected: 9999-12-31 00:00:00
-- expected: NULL
-- DuckDB: fails to convert the constant

SELECT id, ended = (SELECT ends FROM period_ends WHERE id = 2), ended IN (SELECT ends FROM period_ends WHERE id > 2),
  ended > ANY (SELECT ends FROM period_ends) FROM periods WHERE id < 3 ORDER BY id;
-- expected: 1 | false | true | true
-- expected: 2 | true | false | false
-- DuckDB: fails to convert the constant

SELECT epoch_ns(TRY_CAST(ends AS TIMESTAMP_NS)) % 10, coalesce(ended, ends)::VARCHAR FROM period_ends JOIN periods USING (id) WHERE id > 2 ORDER BY id;
-- expected: 2 | 2026-01-01 00:00:00.000000002
-- expected: NULL | 9999-12-31 00:00:00
-- DuckDB: fails to convert the constant

SELECT count(DISTINCT coalesce(ended::TIMESTAMP, DATE '9999-12-31')), count(DISTINCT ends::TIMESTAMP) FROM period_ends JOIN periods USING (id);
-- expected: 2 | 2
-- DuckDB: fails to convert the constant

/* No stored type holds both values. */ CREATE TABLE stored_ends AS FROM period_ends;
-- error: USER_ERROR Column ends has both nanoseconds

SELECT k, v::VARCHAR FROM (SELECT ends, ended FROM period_ends JOIN periods USING (id) WHERE id IN (1, 4))
  UNPIVOT (v FOR k IN (ends, ended)) ORDER BY v, k;
-- expected: ended | 2026-01-01 00:00:00.000000002
-- expected: ends | 2026-01-01 00:00:00.000000002
-- expected: ends | 9999-12-31 00:00:00
-- DuckDB: fails to convert the constant

WITH RECURSIVE r(c) AS (SELECT ends FROM period_ends UNION SELECT c FROM r) SELECT c::VARCHAR FROM r ORDER BY c;
-- expected: 2026-01-01 00:00:00.000000001
-- expected: 2026-01-01 00:00:00.000000002
-- expected: 9999-12-31 00:00:00
-- DuckDB: fails to convert the constant

SELECT count(*) OVER (ORDER BY moment RANGE BETWEEN INTERVAL 0 SECOND PRECEDING AND INTERVAL 0 SECOND FOLLOWING),
  count(*) OVER (ORDER BY moment RANGE BETWEEN CURRENT ROW AND INTERVAL 1 MONTH FOLLOWING),
  count(*) OVER (ORDER BY moment DESC RANGE BETWEEN CURRENT ROW AND INTERVAL 1 MONTH FOLLOWING)
FROM (VALUES (TIMESTAMP_NS '1969-01-01 00:00:00.000000002'), ('1969-02-01 00:00:00.000000002'), ('1969-02-01 00:00:00.000000003'),
  ('2262-04-01 00:00:00.000000001'), (NULL)) t(moment) ORDER BY moment;
-- expected: 1 | 2 | 1
-- expected: 1 | 2 | 2
-- expected: 1 | 1 | 2
-- expected: 1 | 1 | 1
-- expected: 1 | 1 | 1
-- DuckDB: drops the nanoseconds of a bound

SELECT count(*) OVER (ORDER BY ends RANGE INTERVAL 1 SECOND PRECEDING) FROM period_ends ORDER BY id;
-- expected: 3
-- expected: 1
-- expected: 3
-- expected: 1
-- DuckDB: fails to convert the constant

SELECT v::VARCHAR FROM (VALUES (TIMESTAMP_NS '2026-01-01 00:00:00.000000002'), (DATE '9999-12-31'), (NULL)) t(v) ORDER BY v;
-- expected: 2026-01-01 00:00:00.000000002
-- expected: 9999-12-31 00:00:00
-- expected: NULL
-- DuckDB: fails to convert the constant

SELECT epoch_ns(ends), strftime(ends, '%n') FROM period_ends WHERE id = 1;
-- expected: 1767225600000000002 | 000000002
-- DuckDB: drops the nanoseconds of this format
