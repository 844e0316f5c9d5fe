CREATE TABLE attributes AS FROM (VALUES (1, 'size', '5'), (2, 'color', 'red'), (3, 'size', '9')) v(id, kind, payload);

CREATE TABLE numeric_kinds AS SELECT 'size' AS kind;

CREATE TABLE boxes AS FROM range(20) r(size);

SELECT id, (SELECT count(*) FROM boxes WHERE size < payload::INTEGER) FROM attributes WHERE kind IN (FROM numeric_kinds) ORDER BY id;
-- expected: 1 | 5
-- expected: 3 | 9

SELECT id, (SELECT count(*) FROM boxes WHERE size < id) FROM attributes WHERE kind IN (FROM numeric_kinds) AND payload::INTEGER > 6;
-- expected: 3 | 3
-- DuckDB: the order of the conjuncts depends on its plan

SELECT id FROM attributes WHERE kind IN (FROM numeric_kinds) AND payload::INTEGER = id + 6;
-- expected: 3
-- DuckDB: the order of the conjuncts depends on its plan

SELECT id FROM attributes WHERE payload::INTEGER > 6 AND kind IN (FROM numeric_kinds);
-- expected: 3
-- DuckDB: the order of the conjuncts depends on its plan

SELECT id FROM attributes WHERE payload::INTEGER IN (SELECT size + 9 FROM boxes) AND kind IN (FROM numeric_kinds);
-- expected: 3
-- DuckDB: the order of the conjuncts depends on its plan

SELECT kind, (SELECT count(*) FROM attributes a WHERE a.kind = k.kind AND payload::INTEGER > 6) FROM numeric_kinds k
WHERE EXISTS (FROM attributes a WHERE a.kind = k.kind AND payload::INTEGER > 6);
-- expected: size | 1
-- DuckDB: the order of the conjuncts depends on its plan

SELECT (SELECT count(*) FROM unnest(l) u(x) WHERE x::INTEGER > 6 AND x <> 'red') FROM (SELECT list(payload) AS l FROM attributes);
-- expected: 1
-- DuckDB: the order of the conjuncts depends on its plan

SELECT id, CASE WHEN kind = 'size' THEN (SELECT count(*) FROM boxes WHERE size < concat(payload, '')::INTEGER) END
FROM attributes ORDER BY id;
-- expected: 1 | 5
-- expected: 2 | NULL
-- expected: 3 | 9
-- DuckDB: evaluates the branch that is not selected

CREATE TABLE quantity_events AS FROM (VALUES (1, '{"quantity": 4}'), (2, '{"quantity": "many"}')) v(size, payload);

SELECT size FROM quantity_events JOIN boxes USING (size) WHERE (payload::JSON::STRUCT(quantity INTEGER)).quantity > 0;
-- error: INVALID_CAST many

SELECT TRY(payload::INTEGER IN (SELECT size + 9 FROM boxes)), TRY(coalesce(payload::INTEGER IN (FROM boxes), true))
FROM attributes ORDER BY id;
-- expected: false | true
-- expected: NULL | NULL
-- expected: true | true
-- DuckDB: refuses a subquery in TRY

SELECT i, j FROM range(3) a(i) FULL JOIN range(1, 4) b(j)
  ON i = j AND CASE WHEN i + j > 9 THEN (SELECT k FROM range(2) c(k)) = 1 ELSE i + j < 4 END ORDER BY i, j;
-- expected: 0 | NULL
-- expected: 1 | 1
-- expected: 2 | NULL
-- expected: NULL | 2
-- expected: NULL | 3
-- DuckDB: evaluates the subquery of every branch

SELECT i, j FROM range(3) a(i) FULL JOIN range(1, 4) b(j)
  ON i = j AND CASE WHEN i + j > 3 THEN (SELECT k FROM range(2) c(k)) = 1 ELSE true END;
-- error: CARDINALITY_VIOLATION more than one row

SELECT n, (SELECT count(*) FROM range(3) a(i) FULL JOIN range(1, 4) b(j)
  ON i = j AND coalesce(i + j < n, (SELECT k FROM range(2) c(k)) = 1)) FROM range(1, 6, 2) t(n) ORDER BY n;
-- expected: 1 | 6
-- expected: 3 | 5
-- expected: 5 | 4
-- DuckDB: evaluates the subquery of every branch
