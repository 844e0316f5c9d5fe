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
