CREATE TABLE billing_plans AS FROM (VALUES (1, INTERVAL '1 month'), (2, INTERVAL '30 days'), (3, NULL)) v(id, period);

WITH RECURSIVE invoices(due_at, period) AS (
  SELECT TIMESTAMP '2026-01-01', period FROM billing_plans WHERE id = 1
  UNION SELECT due_at + period, period FROM invoices WHERE due_at < '2026-02-15')
SELECT max(due_at)::DATE::VARCHAR FROM invoices;
-- expected: 2026-03-01

WITH RECURSIVE invoices(due_at, periods) AS (
  SELECT TIMESTAMP '2026-01-01', [period] FROM billing_plans WHERE id = 2
  UNION SELECT due_at + periods[1], periods FROM invoices, range(2) WHERE due_at < '2026-02-15')
SELECT max(due_at)::DATE::VARCHAR, count(*) FROM invoices;
-- expected: 2026-03-02 | 3

SELECT id, (SELECT count(*) FROM range(40) r(i) WHERE DATE '2026-02-01' + i::INT < DATE '2026-02-01' + period)
FROM billing_plans ORDER BY id;
-- expected: 1 | 28
-- expected: 2 | 30
-- expected: 3 | 0
-- DuckDB: evaluates the subquery once for both intervals

SELECT id, day FROM (SELECT id, {'length': period} AS term FROM billing_plans WHERE id < 3),
  LATERAL (SELECT max(dayofmonth(DATE '2026-02-01' + term.length + i * INTERVAL 1 DAY)) AS day FROM range(2) r(i)) ORDER BY id;
-- expected: 1 | 2
-- expected: 2 | 4
-- DuckDB: evaluates the subquery once for both intervals

SELECT sum(DISTINCT period) FROM billing_plans;
-- error: UNSUPPORTED_FEATURE DISTINCT INTERVAL

SELECT mode([period]) FROM billing_plans;
-- error: UNSUPPORTED_FEATURE contains an INTERVAL

SELECT list(DISTINCT i ORDER BY i DESC)::VARCHAR, len(list(DISTINCT [i])), list(DISTINCT i) FILTER (i IS NULL AND false)
FROM (VALUES (INTERVAL '40 days'), (INTERVAL '40 days'), (INTERVAL '25 hours'), (NULL), (NULL)) v(i);
-- expected: [40 days, '25:00:00', NULL] | 3 | NULL

SELECT len(list(DISTINCT i) OVER (ORDER BY id)), (list(DISTINCT i) OVER (ORDER BY id))[1]::VARCHAR
FROM (VALUES (1, INTERVAL '30 days'), (2, INTERVAL '1 month')) v(id, i) ORDER BY id;
-- expected: 1 | 30 days
-- expected: 1 | 30 days
-- DuckDB: returns any of the equal intervals
