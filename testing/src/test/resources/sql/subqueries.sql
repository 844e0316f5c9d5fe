CREATE OR REPLACE TABLE codes AS FROM (VALUES (1, '2'), (2, 'none')) t(id, code);

-- A subquery in a branch that no row selects may have several rows.
SELECT CASE WHEN id > 5 THEN (SELECT id FROM codes) WHEN id > 0 THEN 0 ELSE (SELECT d.id FROM codes d WHERE d.id >= c.id) END,
  coalesce(id, (SELECT id FROM codes)), if(id = 2, (SELECT d.id FROM codes d WHERE d.id >= c.id), -1)
FROM codes c ORDER BY id;
-- expected: 0 | 1 | -1
-- expected: 0 | 2 | 2
-- DuckDB: evaluates every subquery

SELECT CASE WHEN id > 1 THEN (SELECT id FROM codes) END FROM codes;
-- error: CARDINALITY_VIOLATION row

SELECT CASE WHEN id > 5 THEN (SELECT id FROM codes) END, (SELECT id FROM codes) FROM codes;
-- error: CARDINALITY_VIOLATION row

-- The condition guards a cast of an outer column.
SELECT CASE WHEN code <> 'none' THEN (SELECT max(d.code) FROM codes d WHERE d.id = c.code::INTEGER) END,
  CASE WHEN code = 'none' THEN NULL ELSE EXISTS (FROM codes d WHERE d.id > c.code::INTEGER) END,
  CASE WHEN code <> 'none' THEN code::INTEGER IN (SELECT id FROM codes) END
FROM codes c ORDER BY id;
-- expected: none | false | true
-- expected: NULL | NULL | NULL
-- DuckDB: evaluates every subquery

-- A nested-loop join would compare 10^10 pairs.
SELECT count((n, 1) IN (SELECT nullif(m, 5), 1 FROM range(99000) r(m))) FROM range(99000) l(n);
-- expected: 98999
-- DuckDB: is not compared, to save time

CREATE OR REPLACE TABLE probes AS
SELECT i AS id, nullif(i % 4, 3) AS a, nullif(i // 4 % 4, 3)::VARCHAR AS b, nullif(i // 16 % 4, 3)::DOUBLE AS c,
  nullif(i // 64 % 3, 2) AS d, nullif(i // 192, 2) AS e
FROM range(576) r(i);

CREATE OR REPLACE TABLE candidates AS FROM probes WHERE id % 97 = 6;

-- A row IN equals its definition, for every pattern of NULL fields.
SELECT DISTINCT (a, b, c) IN (SELECT a, b, c FROM candidates),
  (SELECT max(CASE p.a = q.a AND p.b = q.b AND p.c = q.c WHEN TRUE THEN 2 WHEN FALSE THEN 0 ELSE 1 END) FROM candidates q)
FROM probes p ORDER BY 2;
-- expected: false | 0
-- expected: NULL | 1
-- expected: true | 2
-- DuckDB: does not compare field by field

SELECT DISTINCT (a, b, c, d, e, 0) NOT IN (SELECT a, b, c, d, e, id % 2 FROM candidates),
  (SELECT max(CASE p.a = q.a AND p.b = q.b AND p.c = q.c AND p.d = q.d AND p.e = q.e AND q.id % 2 = 0
    WHEN TRUE THEN 2 WHEN FALSE THEN 0 ELSE 1 END) FROM candidates q)
FROM probes p ORDER BY 2;
-- expected: true | 0
-- expected: NULL | 1
-- expected: false | 2
-- DuckDB: does not compare field by field

-- The condition of a branch reads the other input of the join, or an outer query.
SELECT c.id, d.id FROM codes c
LEFT JOIN codes d ON CASE WHEN c.id = 1 THEN (SELECT e.id FROM codes e WHERE e.id = d.id + 1) END = 2 ORDER BY 1;
-- expected: 1 | 1
-- expected: 2 | NULL
-- DuckDB: rejects a subquery in an outer join

SELECT (SELECT max(CASE WHEN c.id = 1 THEN (SELECT e.id FROM codes e WHERE e.id = d.id + 1) END) FROM codes d)
FROM codes c ORDER BY id;
-- expected: 2
-- expected: NULL

SELECT id, (SELECT max(atan2(z, -i)) > 0 FROM range(1, 3) b(i)), (SELECT min(z::VARCHAR || i) FROM range(2) b(i) WHERE i >= z),
  (SELECT min([z]::VARCHAR || i) FROM range(2) b(i) WHERE i = z)
FROM (VALUES (1, 0.0::DOUBLE), (2, '-0.0'::DOUBLE)) a(id, z) ORDER BY id;
-- expected: 1 | true | 0.00 | [0.0]0
-- expected: 2 | false | -0.00 | [-0.0]0
-- DuckDB: evaluates the subquery once for both zeros

SELECT id, (SELECT max(atan2(z, -i)) > 0 FROM range(1, 3) b(i)), (SELECT max(atan2(l[1], -i)) > 0 FROM range(1, 3) b(i))
FROM (VALUES (1, '-0.0'::REAL, ['-0.0'::DOUBLE]), (2, 0, [0])) a(id, z, l) ORDER BY id;
-- expected: 1 | false | false
-- expected: 2 | true | true
-- DuckDB: evaluates the subquery once for both zeros

SELECT id, (SELECT max(concat(z::VARCHAR, i)) FROM range(2) b(i) WHERE i < id)
FROM (VALUES (1, {a: '-0.0'::DOUBLE, b: {c: 0::REAL}}), (2, {a: 0, b: {c: '-0.0'::REAL}})) a(id, z) ORDER BY id;
-- expected: 1 | {'a': -0.0, 'b': {'c': 0.0}}0
-- expected: 2 | {'a': 0.0, 'b': {'c': -0.0}}1

SELECT id, (SELECT max(atan2(z.a, -i)) > 0 FROM range(1, 3) b(i))
FROM (VALUES (1, {a: '-0.0'::DOUBLE}), (2, {a: 0})) a(id, z) ORDER BY id;
-- expected: 1 | false
-- expected: 2 | true
-- DuckDB: evaluates the subquery once for both zeros
