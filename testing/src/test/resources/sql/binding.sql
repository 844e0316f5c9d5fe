CREATE TABLE timed_scans AS FROM (VALUES (1, TIME '00:10'), (2, TIME '00:40'), (10, TIME '23:30')) v(id, scanned_at);

CREATE TABLE priorities AS FROM (VALUES (1, 7), (2, NULL)) v(id, priority);

SELECT id, count(*) OVER (ORDER BY scanned_at RANGE BETWEEN INTERVAL 1 HOUR PRECEDING AND INTERVAL 1 HOUR FOLLOWING)
FROM timed_scans ORDER BY id;
-- expected: 1 | 2
-- expected: 2 | 2
-- expected: 10 | 1

SELECT id FROM priorities ORDER BY (priority, id) DESC;
-- expected: 2
-- expected: 1

SELECT id FROM priorities ORDER BY (priority, id) NULLS FIRST;
-- expected: 1
-- expected: 2

SELECT DISTINCT string_agg(DISTINCT id, ',' ORDER BY id DESC) OVER (),
  string_agg(DISTINCT id ORDER BY id) FILTER (WHERE id < 0) OVER () FROM timed_scans;
-- expected: 10,2,1 | NULL

SELECT (SELECT max(id) FROM timed_scans), count(*) FROM priorities WHERE id < 0 GROUP BY ALL;
-- expected: 10 | 0

SELECT (SELECT max(s.id) FROM timed_scans s WHERE s.id = p.id), count(*) FROM priorities p GROUP BY ALL ORDER BY 1;
-- expected: 1 | 1
-- expected: 2 | 1

SELECT id, id / 2 FROM priorities GROUP BY GROUPING SETS (id, id::DOUBLE) ORDER BY ALL;
-- expected: 1 | 0.5
-- expected: 2 | 1.0
-- expected: NULL | NULL
-- expected: NULL | NULL

SELECT priority, priority IS NULL AS is_missing, priority IS NOT NULL FROM priorities WHERE id = 1
GROUP BY GROUPING SETS (priority, is_missing) ORDER BY 1;
-- expected: 7 | NULL | true
-- expected: NULL | false | false

SELECT grouping(a, b) FROM (SELECT NULL AS a, NULL AS b FROM priorities) GROUP BY ROLLUP (a, b) ORDER BY 1;
-- expected: 0
-- expected: 1
-- expected: 3

SELECT 'a' AS label, count(*) FROM priorities GROUP BY ROLLUP (label) HAVING label IS NULL;
-- expected: NULL | 2

SELECT s.id, p.id FROM timed_scans s
LEFT JOIN priorities p ON s.id = CASE WHEN p.id > 0 THEN p.id ELSE (SELECT id FROM timed_scans) END ORDER BY 1;
-- expected: 1 | 1
-- expected: 2 | 2
-- expected: 10 | NULL
-- DuckDB: evaluates the branch that is not selected

SELECT s.id, p.id FROM timed_scans s
FULL JOIN priorities p ON s.id = coalesce(p.id, (SELECT id FROM timed_scans)) ORDER BY 1;
-- expected: 1 | 1
-- expected: 2 | 2
-- expected: 10 | NULL
-- DuckDB: evaluates the branch that is not selected

SELECT s.id, p.id FROM timed_scans s
LEFT JOIN priorities p ON 4 = coalesce(p.id + s.id, (SELECT id FROM timed_scans)) ORDER BY 1;
-- expected: 1 | NULL
-- expected: 2 | 2
-- expected: 10 | NULL
-- DuckDB: evaluates the branch that is not selected

SELECT coalesce(len(list_concat(NULL, NULL)), 0), map_concat(NULL, NULL) IS NULL, list_intersect(NULL, NULL) IS NULL;
-- expected: 0 | true | true

SELECT unnest('[{"sku":"a"}, "b", [''c''], ("d")]'::VARCHAR[]);
-- expected: {"sku":"a"}
-- expected: b
-- expected: ['c']
-- expected: ("d")

SELECT ('{"customer": {"name":"x"}}'::STRUCT(customer VARCHAR)).customer, ('{a=["x"]}'::MAP(VARCHAR, VARCHAR))['a'];
-- expected: {"name":"x"} | ["x"]

SELECT array_to_string('{"sizes":[7,{"a":8}],"b":9}' ->> '$..*', ' ');
-- expected: [7,{"a":8}] 9 7 {"a":8} 8

SELECT list_select([10, 20, 30], [-1, 1])::VARCHAR;
-- expected: [NULL, 10]

SELECT count(*) OVER (ORDER BY id RANGE priority PRECEDING) FROM priorities;
-- error: USER_ERROR neither negative nor NULL

SELECT count(*) OVER (ORDER BY id RANGE -id PRECEDING) FROM priorities;
-- error: USER_ERROR neither negative nor NULL

SELECT ('[1, 2]'::JSON)['1']::INTEGER;
-- expected: 2
