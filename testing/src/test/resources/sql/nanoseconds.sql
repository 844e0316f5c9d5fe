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
