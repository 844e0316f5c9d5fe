CREATE TABLE text_prices AS FROM (VALUES (1, '10.40'), (2, '9.6'), (3, '10'), (4, '1e-50'), (5, '-1e50'),
  (6, '10.000000000000000000000000000000000000000001'), (7, NULL)) v(id, price);

SELECT id FROM text_prices WHERE price > 10 ORDER BY id;
-- expected: 1
-- expected: 6
-- DuckDB: refuses an ordering of text and a number

SELECT id FROM text_prices WHERE price = 10;
-- expected: 3
-- DuckDB: rounds the text

SELECT id FROM text_prices WHERE price <= 0;
-- expected: 5
-- DuckDB: refuses an ordering of text and a number

SELECT id FROM text_prices WHERE price IN (0, 10::BIGINT, 10.4) ORDER BY id;
-- expected: 1
-- expected: 3
-- DuckDB: rounds the text

SELECT id FROM text_prices WHERE price BETWEEN 10 AND '10.3' ORDER BY id;
-- expected: 3
-- expected: 6
-- DuckDB: refuses an ordering of text and a number

SELECT id FROM text_prices WHERE price > (SELECT sum(i) FROM range(5) t(i)) ORDER BY id;
-- expected: 1
-- expected: 6
-- DuckDB: refuses an ordering of text and a number

SELECT id FROM text_prices JOIN range(20) t(i) ON price = i;
-- expected: 3
-- DuckDB: rounds the text

SELECT a.id, b.id FROM text_prices a, text_prices b WHERE a.id < 4 AND b.id = 2 AND a.price BETWEEN 1 AND b.price;
-- expected: 2 | 2
-- DuckDB: refuses an ordering of text and a number

SELECT id FROM text_prices WHERE list_contains([0, 10], price) OR list_contains([price], 10) OR price = ANY (range(11));
-- expected: 3
-- DuckDB: rounds the text

SELECT p ->> 'a' <= 0, (p -> 'a') > 0, (p -> 'b') = 0, (p -> 'c') = 0 FROM (SELECT '{"a": 0.30, "b": "0.3", "c": null}'::JSON AS p);
-- expected: false | true | false | NULL
-- DuckDB: rounds the text

SELECT i FROM (VALUES (20), (950)) v(i) WHERE i > ALL (FROM (VALUES ('9'), ('10'), ('100')));
-- expected: 950
-- DuckDB: refuses an ordering of text and a number

SELECT i, i = '2.6', i > '2.6', i IN ('2', '3.4') FROM range(2, 4) t(i);
-- expected: 2 | false | false | true
-- expected: 3 | false | true | false
-- DuckDB: rounds the text

SELECT code = 1 FROM (VALUES ('one'), ('1')) v(code);
-- error: INVALID_CAST one

SELECT x, x = 'a' FROM (VALUES ('a'), ('A')) v(x) UNION SELECT 'b', false ORDER BY x = 'A' DESC LIMIT 1;
-- expected: A | false
-- DuckDB: refuses a sort key that is no select item

SELECT t < d, t <= d, t = d, t >= d, t > d, t BETWEEN d AND d, d BETWEEN t AND t, t > ANY (SELECT d), [t] > [d], (t, 1) > (d, 1)
FROM (VALUES ('2024-01-01 23:00:00'), ('2024-01-02'), ('2024-01-02 08:00:00'), ('2024-01-03')) v(t), (VALUES (DATE '2024-01-02')) w(d)
ORDER BY t;
-- expected: true | true | false | false | false | false | false | false | false | false
-- expected: false | true | true | true | false | true | true | false | false | false
-- expected: false | false | false | true | true | false | false | true | true | true
-- expected: false | false | false | true | true | false | false | true | true | true
-- DuckDB: refuses an ordering of text and a date

SELECT t = d, t <> d, t IN (d, d + 2), t IS DISTINCT FROM d
FROM (VALUES ('2024-01-02 08:00:00', DATE '2024-01-02')) v(t, d);
-- expected: false | true | false | true
-- DuckDB: drops the time of day

SELECT '2024-01-01 10:00:00' > DATE '2024-01-01', d < '2024-01-01 10:00:00', d = '2024-01-01 00:00:00',
  d IN ('2024-01-01 10:00:00', '2024-01-02'), d BETWEEN '2024-01-01 10:00:00' AND '2024-01-02'
FROM (VALUES (DATE '2024-01-01')) v(d);
-- expected: true | true | true | false | false
-- DuckDB: drops the time of day

SELECT id, {'a': price} = {'a': 10}, [price] > [10], MAP {'a': price} = MAP {'a': 0.0}, [{'a': price}] < [{'a': 0}],
  list_contains([[price]], [10]), MAP {price: id}[10], [price] = ANY ([[10]]), [10] >= ALL (SELECT [price]), list_has_any([price], [10])
FROM text_prices WHERE id < 7 ORDER BY id;
-- expected: 1 | false | true | false | false | false | NULL | false | false | false
-- expected: 2 | false | false | false | false | false | NULL | false | true | false
-- expected: 3 | true | false | false | false | true | 3 | true | true | true
-- expected: 4 | false | false | false | false | false | NULL | false | true | false
-- expected: 5 | false | false | false | true | false | NULL | false | true | false
-- expected: 6 | false | true | false | false | false | NULL | false | false | false
-- DuckDB: rounds the text

SELECT a.id, a.price IN (0, b.price), a.price BETWEEN 0 AND b.price, a.price IN (true, 7, b.price)
FROM text_prices a, text_prices b WHERE a.id > 2 AND b.id = 3 ORDER BY 1;
-- expected: 3 | true | true | true
-- expected: 4 | false | true | false
-- expected: 5 | false | false | false
-- expected: 6 | false | false | false
-- expected: 7 | NULL | NULL | NULL
-- DuckDB: rounds the text

SELECT string_agg(a, ' ' ORDER BY smaller) FROM (SELECT a, count_if([a, 0::VARCHAR] > [b::DECIMAL(6, 3), 0]) AS smaller
  FROM unnest(['1.21', '-1.2', '0.00', '-12', '1.2', '-1.21', '12', '0.012', '-0.012']) t(a),
    unnest(['1.21', '-1.2', '0.00', '-12', '1.2', '-1.21', '12', '0.012', '-0.012']) u(b) GROUP BY a);
-- expected: -12 -1.21 -1.2 -0.012 0.00 0.012 1.2 1.21 12
-- DuckDB: rounds the text

SELECT t = [1], t::JSON = [1], [t::JSON -> 0] = [1], t::JSON > [1] FROM (VALUES ('[1.0]'), ('[1.4]')) v(t) ORDER BY t;
-- expected: true | true | true | false
-- expected: false | false | false | true
-- DuckDB: rounds the text

SELECT [code] = [1] FROM (VALUES ('one'), ('1')) v(code);
-- error: INVALID_CAST one

SELECT text FROM (VALUES ('x')) t(text) WHERE text = [1];
-- error: INVALID_CAST Cannot cast VARCHAR 'x' to NUMBER[]
