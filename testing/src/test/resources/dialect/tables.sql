-- DuckDB runs these statements, and each table is then written as Parquet.
CREATE TABLE t AS
SELECT i::INTEGER AS id,
       nullif(i * 7 % 6, 5)::INTEGER AS k,
       nullif(i * i % 11, 3)::BIGINT AS v,
       ['ant', 'Bee', NULL, 'çat', '', 'dog_1', 'a%b'][i % 7 + 1] AS s,
       DATE '2024-01-25' + nullif(i * 5 % 23, 4)::INTEGER AS d,
       (nullif(i % 9, 2) * 1.25)::DECIMAL(9, 2) AS amount,
       [true, false, NULL][i % 3 + 1] AS flag
FROM range(40) r(i);
CREATE TABLE u AS
SELECT i::INTEGER AS id, nullif(i % 7 + 1, 4)::INTEGER AS k, nullif(i * 3 % 8, 6)::INTEGER AS w
FROM range(17) r(i);
CREATE TABLE empty_table (k INTEGER, v INTEGER NOT NULL);
CREATE TABLE o AS FROM (VALUES (1, 7), (2, 7), (3, 7)) r(k, v);
CREATE TABLE i AS FROM (VALUES (1, NULL), (2, 8)) r(k, v);
CREATE TABLE keywords AS
SELECT 1 AS year, 2 AS value, 'x' AS name, 3 AS "Order Count", 4 AS "select", 5 AS date, 6 AS time,
       7 AS position, 8 AS first, 9 AS "größe", 10 AS rows, 11 AS "CamelCase";
