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

CREATE TABLE nested_offers AS
SELECT id, price, CASE WHEN id <> 5 THEN {
  'stock': {'bin': {'size': id, 'is_open': id > 1}},
  'cost': CASE WHEN id <> 4 THEN {
    'label': 'n' || id, 'price': price, 'tax': {'rate': price::FLOAT}, 'history': [price], 'term': {'span': to_days(id)}} END} END AS offer
FROM (VALUES (1, '-0.0'::DOUBLE), (2, 20.5), (3, 30.5), (4, 40.5), (5, 50.5), (6, NULL)) t(id, price);

SELECT id, (SELECT count(*) FROM nested_offers b WHERE b.price < a.offer.cost.price)
FROM nested_offers a ORDER BY id;
-- expected: 1 | 0
-- expected: 2 | 1
-- expected: 3 | 2
-- expected: 4 | 0
-- expected: 5 | 0
-- expected: 6 | 0

SELECT id, (SELECT count(*) FROM nested_offers b WHERE b.price < a.offer.cost.tax.rate)
FROM nested_offers a ORDER BY id;
-- expected: 1 | 0
-- expected: 2 | 1
-- expected: 3 | 2
-- expected: 4 | 0
-- expected: 5 | 0
-- expected: 6 | 0

SELECT id, (SELECT max(a.offer.cost.price::VARCHAR || a.offer.cost.tax::VARCHAR || b.id) FROM nested_offers b WHERE b.id >= a.id)
FROM nested_offers a ORDER BY id;
-- expected: 1 | -0.0{'rate': -0.0}6
-- expected: 2 | 20.5{'rate': 20.5}6
-- expected: 3 | 30.5{'rate': 30.5}6
-- expected: 4 | NULL
-- expected: 5 | NULL
-- expected: 6 | NULL

SELECT id, (SELECT max(a.offer.cost::VARCHAR || b.id) FROM nested_offers b WHERE b.id >= a.id)
FROM nested_offers a ORDER BY id;
-- expected: 1 | {'label': n1, 'price': -0.0, 'tax': {'rate': -0.0}, 'history': [-0.0], 'term': {'span': 1 day}}6
-- expected: 2 | {'label': n2, 'price': 20.5, 'tax': {'rate': 20.5}, 'history': [20.5], 'term': {'span': 2 days}}6
-- expected: 3 | {'label': n3, 'price': 30.5, 'tax': {'rate': 30.5}, 'history': [30.5], 'term': {'span': 3 days}}6
-- expected: 4 | NULL
-- expected: 5 | NULL
-- expected: 6 | {'label': n6, 'price': NULL, 'tax': {'rate': NULL}, 'history': [NULL], 'term': {'span': 6 days}}6

SELECT id, (SELECT count(*) FROM nested_offers b WHERE b.id < a.id AND a.offer.cost.tax IS NULL)
FROM nested_offers a ORDER BY id;
-- expected: 1 | 0
-- expected: 2 | 0
-- expected: 3 | 0
-- expected: 4 | 3
-- expected: 5 | 4
-- expected: 6 | 0

SELECT id, (SELECT count(*) FROM nested_offers b WHERE b.id < a.offer.stock.bin.size AND a.offer.stock.bin.is_open)
FROM nested_offers a ORDER BY id;
-- expected: 1 | 0
-- expected: 2 | 1
-- expected: 3 | 2
-- expected: 4 | 3
-- expected: 5 | 0
-- expected: 6 | 5

SELECT id, (SELECT max(a.offer.cost.label || a.offer.cost.term.span::VARCHAR || b.id) FROM nested_offers b WHERE b.price > a.offer.cost.history[1])
FROM nested_offers a ORDER BY id;
-- expected: 1 | n11 day5
-- expected: 2 | n22 days5
-- expected: 3 | n33 days5
-- expected: 4 | NULL
-- expected: 5 | NULL
-- expected: 6 | NULL

SELECT id, (SELECT max(list_transform([b.id], lambda x: x * a.offer.cost.price)[1]::VARCHAR) FROM nested_offers b WHERE b.id >= a.id)
FROM nested_offers a ORDER BY id;
-- expected: 1 | -0.0
-- expected: 2 | 82.0
-- expected: 3 | 91.5
-- expected: 4 | NULL
-- expected: 5 | NULL
-- expected: 6 | NULL
-- DuckDB: cannot bind an outer column in a lambda; returns these rows for b.id * a.offer.cost.price

SELECT id, (SELECT max(list_transform([a.offer], lambda x: x.cost.tax.rate)[1]::VARCHAR || b.id) FROM nested_offers b WHERE b.id >= a.id)
FROM nested_offers a ORDER BY id;
-- expected: 1 | -0.06
-- expected: 2 | 20.56
-- expected: 3 | 30.56
-- expected: 4 | NULL
-- expected: 5 | NULL
-- expected: 6 | NULL

SELECT id, nearest FROM nested_offers a,
  LATERAL (SELECT b.id AS nearest FROM nested_offers b ORDER BY abs(b.price - a.offer.cost.price), b.id LIMIT 1)
ORDER BY id;
-- expected: 1 | 1
-- expected: 2 | 2
-- expected: 3 | 3
-- expected: 4 | 1
-- expected: 5 | 1
-- expected: 6 | 1
