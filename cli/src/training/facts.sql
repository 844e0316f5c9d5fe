-- The launcher runs this directory once, to record the classes and profiles of the JVM's AOT caches.
CREATE TABLE facts AS
WITH digits(d) AS (VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)),
thousand AS (SELECT a.d * 100 + b.d * 10 + c.d AS n FROM digits a, digits b, digits c),
numbers AS (SELECT (a.n * 1000 + b.n)::BIGINT AS n FROM thousand a, thousand b)
SELECT n AS id, nullif(n * 7919 % 200003, 5) * 4099 AS parent_id, (n % 997)::INTEGER AS small_key,
       'kind ' || n % 7 AS kind, 'label ' || n * 31 % 100003 AS label,
       (n % 50000 * 0.01)::DECIMAL(12, 2) AS amount, n / 3 AS measure,
       DATE '2020-01-01' + (n % 900)::INTEGER AS created_on
FROM numbers
