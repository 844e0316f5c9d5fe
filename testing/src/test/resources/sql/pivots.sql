CREATE TABLE cities AS FROM (VALUES ('a', 2000, 1, 'x'), ('a', 2010, 2, 'y'), ('b', NULL, 3, 'x')) t(n, y, p, k);

SELECT n, k, "2000", z, "NULL" FROM cities PIVOT (sum(p) FOR y IN (2000, 2010 AS z, NULL)) ORDER BY ALL;
-- expected: a | x | 1 | NULL | NULL
-- expected: a | y | NULL | 2 | NULL
-- expected: b | x | NULL | NULL | 3

SELECT n, "2000_x_s", "2010_y_count_star()" FROM cities PIVOT (sum(p) AS s, count(*) FOR y IN (2000, 2010) k IN ('x', y) GROUP BY n) ORDER BY ALL;
-- expected: a | 1 | 1
-- expected: b | NULL | 0

PIVOT cities ON k IN ('x', 'y') USING sum(p) + 1, max(y) GROUP BY n ORDER BY n;
-- expected: a | 2 | 2000 | 3 | 2010
-- expected: b | 4 | NULL | NULL | NULL

PIVOT (SELECT n, k FROM cities) ON k IN ('x', 'z') ORDER BY n;
-- expected: a | 1 | 0
-- expected: b | 1 | 0

FROM cities UNPIVOT (v FOR m IN (y, p AS population)) ORDER BY ALL;
-- expected: a | x | population | 1
-- expected: a | x | y | 2000
-- expected: a | y | population | 2
-- expected: a | y | y | 2010
-- expected: b | x | population | 3

SELECT m, count(*), sum(v) FROM cities UNPIVOT INCLUDE NULLS (v FOR m IN (y, p)) GROUP BY m ORDER BY m;
-- expected: p | 3 | 6
-- expected: y | 3 | 4010

FROM cities UNPIVOT ((v, w) FOR m IN ((n, y), (k, p))) ORDER BY ALL;
-- expected: k_p | x | 1
-- expected: k_p | x | 3
-- expected: k_p | y | 2
-- expected: n_y | a | 2000
-- expected: n_y | a | 2010

UNPIVOT cities ON COLUMNS(* EXCLUDE (y, p)) INTO NAME attribute VALUE content ORDER BY ALL;
-- expected: 2000 | 1 | k | x
-- expected: 2000 | 1 | n | a
-- expected: 2010 | 2 | k | y
-- expected: 2010 | 2 | n | a
-- expected: NULL | 3 | k | x
-- expected: NULL | 3 | n | b

PIVOT cities ON k USING sum(p);
-- error: UNSUPPORTED_FEATURE PIVOT without a list of values

UNPIVOT cities ON y, k;
-- error: INVALID_QUERY Cannot combine

FROM (SELECT 1 g, 'a' k, NULL q, NULL r) PIVOT (count(q) FOR k IN ('a', 'b'));
-- expected: 1 | NULL | 0 | 0

FROM (SELECT 1 g, NULL k, 2 q) PIVOT (count(q) FOR k IN ('a'));
-- expected: 1 | 0

FROM (VALUES (1, 'a', 'x'), (1, 'a', 'y')) t(g, k, q) PIVOT (count(typeof(q)) FOR k IN ('a'));
-- expected: 1 | 2

FROM (FROM (VALUES (1, 'a', 5), (2, 'a', 6)) t(g, k, q) ORDER BY g) PIVOT (first(q) FOR k IN ('a')) ORDER BY g;
-- expected: 1 | 5
-- expected: 2 | 6

FROM (FROM (VALUES (1, 'a', 5), (2, 'a', 6)) t(g, k, q) ORDER BY g) PIVOT (first(q ORDER BY g DESC) FOR k IN ('a'));
-- expected: 6
