CREATE TABLE documents AS FROM (VALUES (1, '{"a": {"b": [1, 2.50, "x"]}, "s": "\u00e9\/\"", "n": null, "a.b": true}'), (2, ' [ {"a": 1}, {"a": 2}, ] '), (3, NULL), (4, '"text"')) t(id, j);

SELECT
  (j->'a')::VARCHAR,
  (j->'a'->'b'->>2)::VARCHAR,
  (j->'s')::VARCHAR,
  (j->>'s')::VARCHAR,
  (j->'n')::VARCHAR,
  (j->>'n')::VARCHAR,
  (j->>'a.b')::VARCHAR,
  (j->(id - 1))::VARCHAR,
  (json(j))::VARCHAR
FROM documents ORDER BY id;
-- expected: {"b":[1,2.5,"x"]} | x | "é/\"" | é/" | null | NULL | true | NULL | {"a":{"b":[1,2.5,"x"]},"s":"é/\"","n":null,"a.b":true}
-- expected: NULL | NULL | NULL | NULL | NULL | NULL | NULL | {"a":2} | [{"a":1},{"a":2}]
-- expected: NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL
-- expected: NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | "text"

SELECT
  (j->'$.a.b[1]')::VARCHAR,
  (j->>'$.a.b[#-1]')::VARCHAR,
  (j->'/a/b/0')::VARCHAR,
  (j->'$."a.b"')::VARCHAR,
  (j->'$[*].a')::VARCHAR,
  (j->>'$.*')::VARCHAR,
  (j->'$..a')::VARCHAR,
  (j->>['s', '$[0].a'])::VARCHAR
FROM documents ORDER BY id;
-- expected: 2.5 | x | 1 | true | [] | ['{"b":[1,2.5,"x"]}', 'é/"', NULL, true] | [{"b":[1,2.5,"x"]}] | ['é/"', NULL]
-- expected: NULL | NULL | NULL | NULL | [1, 2] | [] | [1, 2] | [NULL, 1]
-- expected: NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL
-- expected: NULL | NULL | NULL | NULL | [] | [] | [] | [NULL, NULL]

SELECT
  (json_type(j))::VARCHAR,
  (json_type(j, '$.a.b[*]'))::VARCHAR,
  (json_keys(j))::VARCHAR,
  (json_array_length(j))::VARCHAR,
  (json_array_length(j, '$.a.b'))::VARCHAR,
  (json_exists(j, 'n'))::VARCHAR,
  (json_exists(j->'z', 'n'))::VARCHAR,
  (json_value(j, 's'))::VARCHAR
FROM documents ORDER BY id;
-- expected: OBJECT | [UBIGINT, DOUBLE, VARCHAR] | [a, s, n, a.b] | 0 | 3 | true | NULL | "é/\""
-- expected: ARRAY | [] | [] | 2 | NULL | false | NULL | NULL
-- expected: NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL
-- expected: VARCHAR | [] | [] | 0 | NULL | false | NULL | NULL

SELECT
  (json('[-0.0, 1.0, 1.50, 1e21, 1e20, 1.5e-7, 0.000001, 0.0000001, 123456789012345678901234567890, 0.1e1, 1.234567890123456789012, 1E400, NaN, -Infinity]'))::VARCHAR;
-- expected: [-0.0,1.0,1.5,1e21,100000000000000000000.0,1.5e-7,0.000001,1e-7,123456789012345678901234567890,1.0,1.2345678901234567,1E400,NaN,-Infinity]

SELECT
  (json_valid(''))::VARCHAR,
  (json_valid('01'))::VARCHAR,
  (json_valid('1 2'))::VARCHAR,
  (json_valid('"\ud800"'))::VARCHAR,
  (json_valid('[,]'))::VARCHAR,
  (json_valid('{"a":1,}'))::VARCHAR,
  (json_valid('"\ud83d\ude00"'))::VARCHAR,
  ('{"a":1,"a":2}'->'a')::VARCHAR,
  ('{"\u0061":1}'->'a')::VARCHAR;
-- expected: false | false | false | false | false | true | true | 1 | 1

SELECT
  ('"12"'::JSON::INT)::VARCHAR,
  ('2.5'::JSON::INT)::VARCHAR,
  ('true'::JSON::INT)::VARCHAR,
  ('2'::JSON::BOOLEAN)::VARCHAR,
  ('null'::JSON::INT)::VARCHAR,
  ('"2020-01-01"'::JSON::DATE)::VARCHAR,
  (TRY_CAST('[1]'::JSON AS INT))::VARCHAR,
  (TRY_CAST('x' AS JSON))::VARCHAR,
  ('"1"'::JSON = 1)::VARCHAR;
-- expected: 12 | 2 | 1 | true | NULL | 2020-01-01 | NULL | NULL | true

SELECT
  ('["a", 1, {"b": 1}, null]'::JSON::VARCHAR[])::VARCHAR,
  ('["a", null]'::JSON::JSON[])::VARCHAR,
  ('{"a": [1]}'::JSON::MAP(VARCHAR, INT[]))::VARCHAR,
  ('{"a": 1}'::JSON::STRUCT(a INT))::VARCHAR,
  (('{"a": {"b": [4]}}'::JSON).a.b[0])::VARCHAR;
-- expected: [a, 1, '{"b":1}', NULL] | ["a", NULL] | {a=[1]} | {'a': 1} | 4

SELECT
  (from_json(j, '{"a": {"b": ["DOUBLE"]}, "s": "VARCHAR", "z": "DATE"}'))::VARCHAR,
  (from_json(j, '[{"a": "JSON"}]'))::VARCHAR
FROM documents ORDER BY id;
-- expected: {'a': {'b': [1.0, 2.5, NULL]}, 's': 'é/"', 'z': NULL} | NULL
-- expected: {'a': NULL, 's': NULL, 'z': NULL} | [{'a': 1}, {'a': 2}]
-- expected: NULL | NULL
-- expected: {'a': NULL, 's': NULL, 'z': NULL} | NULL

SELECT
  (to_json('a"b'))::VARCHAR,
  (to_json({'a': 1.50, 'b': [1e20, NULL], 'c': DATE '2020-01-01', 'm': MAP {1: 2}, 'j': '[1, 2]'::JSON}))::VARCHAR,
  (json_object('a', 1, 'b', NULL))::VARCHAR,
  (json_array(1, 'a', NULL))::VARCHAR,
  ([1]::JSON)::VARCHAR;
-- expected: "a\"b" | {"a":1.5,"b":[100000000000000000000.0,null],"c":"2020-01-01","m":{"1":2},"j":[1,2]} | {"a":1,"b":null} | [1,"a",null] | [1]

SELECT id, e->>'a' FROM documents, unnest(j->'$[*]') u(e) ORDER BY ALL;
-- expected: 2 | 1
-- expected: 2 | 2

SELECT id FROM documents WHERE id = 1 AND j->>'a.b' = 'true';
-- expected: 1
-- DuckDB: its ->> has a lower precedence than AND

SELECT TRY(j->'a'), CASE WHEN json_valid(j) THEN j->>'a' END, TRY(ln(x)), TRY(x * 2000000000), TRY(j::INT + 1) FROM (VALUES ('{"a": 1}', 1), ('{"a', 0), ('7', -2)) t(j, x) ORDER BY x;
-- expected: NULL | NULL | NULL | NULL | 8
-- expected: NULL | NULL | NULL | 0 | NULL
-- expected: 1 | 1 | 0.0 | 2000000000 | NULL

SELECT '{"a": 1, x'->>'a';
-- error: INVALID_ARGUMENT Malformed JSON '{"a": 1, x' at byte 9

SELECT ''::JSON;
-- error: INVALID_ARGUMENT contains no value

SELECT '{}'->'$a';
-- error: INVALID_ARGUMENT Invalid JSON path

SELECT json(repeat('[', 1001) || repeat(']', 1001));
-- error: LIMIT_EXCEEDED limit of 1000

SELECT '{"a": 1, "b": 2}'::JSON::STRUCT(a INT);
-- error: INVALID_CAST additional key

SELECT from_json_strict('{}', '{"a": "INT"}');
-- error: INVALID_CAST is missing

SELECT from_json('{}', '{"a": "NUMBR"}');
-- error: INVALID_QUERY type 'NUMBR'

SELECT d.id, e.key, e.value, e.type FROM (FROM documents WHERE id < 4) d, json_each(j) e ORDER BY ALL;
-- expected: 1 | a | {"b":[1,2.5,"x"]} | OBJECT
-- expected: 1 | a.b | true | BOOLEAN
-- expected: 1 | n | null | NULL
-- expected: 1 | s | "é/\"" | VARCHAR
-- expected: 2 | 0 | {"a":1} | OBJECT
-- expected: 2 | 1 | {"a":2} | OBJECT

SELECT json_group_array(id) FROM documents;
-- expected: [1,2,3,4]

SELECT '{"a": -0}' ->> 'a', '[0.000001, 1e22, 12]'::JSON::VARCHAR[]::VARCHAR;
-- expected: 0 | [1e-06, 1e+22, 12]

SELECT count(DISTINCT json_index('{"dock": ' || i % 2 * 10 || '}')) FROM range(6000) t(i);
-- expected: 2
-- DuckDB: lacks the function
