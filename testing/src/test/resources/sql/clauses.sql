-- These prefix operators have a lower precedence than addition.
SELECT @ 2 - 5, ~ 1 + 2, ~ 1 & 3, 1 + @ 2 * 3;
-- expected: 3 | -4 | 2 | 7

SELECT '2025-06-01 10:00:00+05'::TIMESTAMP WITH TIME ZONE(6);
-- error: INVALID_QUERY must precede

SELECT 1.234::FLOAT(10, 2);
-- error: INVALID_QUERY has no scale

SELECT 1.234::FLOAT PRECISION;
-- error: INVALID_QUERY Invalid type

SELECT SUBSTRING('abcdef' PLACING 2 FROM 3);
-- error: INVALID_QUERY PLACING

SELECT lag(n RESPECT NULLS) IGNORE NULLS OVER (ORDER BY n) FROM range(3) t(n);
-- error: INVALID_QUERY only one IGNORE NULLS

SELECT n, -n FROM range(3) t(n) ORDER BY 2.1;
-- error: INVALID_QUERY must be an integer

FROM generate_series(0, 3, 1.5);
-- error: UNSUPPORTED_FEATURE A fractional argument

-- expected: 419979
-- DuckDB: its plan for this join takes over a minute
SELECT count(*) FROM range(60000) a(position) CROSS JOIN range(7) s(step) JOIN range(60000) b(position) ON b.position = a.position + s.step;

-- A limit ends a series, however long it is.
SELECT * FROM range(10000000000000) LIMIT 2;
-- expected: 0
-- expected: 1

SELECT n * 2 FROM (FROM generate_series(5, -10000000000000, -3) t(n)) LIMIT 2 OFFSET 3000;
-- expected: -17990
-- expected: -17996

WITH numbers AS (FROM range(10000000000000)) SELECT count(*) FROM (FROM numbers LIMIT 5000);
-- expected: 5000

SELECT * FROM range(10000000000000) LIMIT 0;

-- Another order or a filter requires all of its rows.
SELECT n FROM range(5000) t(n) ORDER BY n DESC LIMIT 1;
-- expected: 4999

SELECT -n AS n FROM range(5000) t(n) ORDER BY n LIMIT 1;
-- expected: -4999

SELECT n FROM range(5000) t(n) WHERE n > 4000 LIMIT 1;
-- expected: 4001

SELECT n, count(*) OVER () FROM range(5000) t(n) ORDER BY n LIMIT 1;
-- expected: 0 | 5000

SELECT n FROM range(5000) t(n) OFFSET 4999;
-- expected: 4999

ALTER TABLE t CREATE BRANCH b;
-- error: UNSUPPORTED_FEATURE A branch

INSERT OR REPLACE INTO t VALUES (1);
-- error: UNSUPPORTED_FEATURE INSERT OR REPLACE

MERGE INTO t USING s USING (id) WHEN NOT MATCHED THEN INSERT BY NAME;
-- error: UNSUPPORTED_FEATURE INSERT BY NAME in MERGE

(SELECT -id AS id FROM range(5) a(id)) ORDER BY -id LIMIT 1;
-- expected: -4

((WITH a AS (FROM range(5) r(id)) SELECT -id AS id FROM a)) ORDER BY id + 1 LIMIT 1;
-- expected: 0

(SELECT id * 2 AS n FROM range(5) a(id)) ORDER BY a.id DESC LIMIT 1;
-- expected: 8

(SELECT * RENAME (v AS w) FROM range(3) a(v)) ORDER BY -w LIMIT 1;
-- expected: 2
