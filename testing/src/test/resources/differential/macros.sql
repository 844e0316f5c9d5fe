-- Definitions, in DuckDB's SQL, of the registered functions that DuckDB lacks.
CREATE MACRO "~*"(text, pattern) AS regexp_full_match(text, pattern, 'i');
CREATE MACRO "!~*"(text, pattern) AS NOT regexp_full_match(text, pattern, 'i');
CREATE MACRO regexp_substr(text, pattern) AS regexp_extract_all(text, pattern)[1];
CREATE MACRO regexp_count(text, pattern) AS len(regexp_extract_all(text, pattern));
CREATE MACRO require_single_row(row_count) AS row_count <= 1;
CREATE MACRO initcap(text) AS CASE WHEN text = '' THEN '' ELSE array_to_string(
  [upper(word[1]) || lower(word[2:]) FOR word IN regexp_extract_all(text, '[\pL\pN]+|.')], '') END;
CREATE MACRO "overlay"
  (text, part, first) AS text[:first - 1] || part || text[first + length(part):],
  (text, part, first, count) AS text[:first - 1] || part || text[first + count:];
CREATE MACRO width_bucket(x, low, high, count) AS
  CASE WHEN x < low THEN 0 * count WHEN x >= high THEN count + 1 ELSE floor((x - low) * count / (high - low))::INTEGER + 1 END;
CREATE MACRO clamp_timestamp_ns(moment) AS moment::TIMESTAMP_NS;
CREATE MACRO comparable_number(digits, example) AS digits;
CREATE MACRO to_char(moment, template) AS
  CASE template WHEN 'YYYY-MM-DD' THEN strftime(moment, '%Y-%m-%d') WHEN 'DD HH24:MI' THEN strftime(moment, '%d %H:%M') END;
CREATE MACRO to_date(text, template) AS CASE template WHEN 'YYYY-MM-DD' THEN strptime(text, '%Y-%m-%d')::DATE END;
CREATE MACRO iceberg_truncate(width, text) AS left(text, width);
CREATE MACRO multiply_words(word, factor) AS word::HUGEINT * factor & 4294967295;
CREATE MACRO rotate_word(word, distance) AS (word * 4294967297 >> (32 - distance)) & 4294967295;
CREATE MACRO fold_word(word, distance) AS list_transform([word], lambda bits: xor(bits, bits >> distance))[1];
CREATE MACRO mix_murmur3(state, word) AS (rotate_word(xor(state::HUGEINT, multiply_words(rotate_word(multiply_words(word & 4294967295, 3432918353), 15), 461845907)), 13) * 5 + 3864292196) & 4294967295;
CREATE MACRO iceberg_bucket(bucket_count, number) AS ((fold_word(multiply_words(fold_word(multiply_words(fold_word(xor(mix_murmur3(mix_murmur3(0, number::BIGINT), number::BIGINT >> 32), 8), 16), 2246822507), 13), 3266489909), 16) & 2147483647) % bucket_count)::INTEGER;
