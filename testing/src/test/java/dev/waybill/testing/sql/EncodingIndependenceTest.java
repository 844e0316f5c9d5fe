package dev.waybill.testing.sql;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The functions of the default dialect. */
class EncodingIndependenceTest extends EncodingIndependenceFixture {
  private static final List<String> EXPRESSIONS =
      List.of(
          "payload->>'late'",
          "payload->'stops'->>1",
          "json_keys(payload)",
          "json_type(payload, '$.late')",
          "json_array_length(payload, '$.stops')",
          "json_valid(payload || s)",
          "json_extract(s, '$')",
          "from_json(payload, '{\"late\": \"BOOLEAN\", \"stops\": [\"INT\"]}')",
          "upper(s) || lpad(part, 3, 'x')",
          "strpos(s, part) + levenshtein(s, part)",
          "regexp_replace(s, part, '<\\0>')",
          "s LIKE part || '%'",
          "md5(s) || hex(encode(part))",
          "date_part('doy', day::DATE + number::INT)",
          "strftime(strptime(day, '%Y-%m-%d'), '%j')",
          "date_trunc('month', day::TIMESTAMP)",
          "round(number::DECIMAL(9, 2) * 3, 1)",
          "ln(number::DOUBLE)",
          "s::INT",
          "greatest(coalesce(nullif(s, ''), part), number)",
          "list_sort(string_split(s, part))",
          "list_aggregate([s, part], 'max')",
          "map([part], [{'text': s}])['a']");
  private static final List<String> CONTEXTS =
      List.of(
          "SELECT DISTINCT id, ($VALUE)::VARCHAR FROM $TABLE",
          "SELECT DISTINCT id, TRY(($VALUE)::VARCHAR || id) FROM $TABLE",
          "SELECT DISTINCT id, list_transform(weights, w -> ($VALUE)::VARCHAR || w)::VARCHAR FROM $TABLE",
          "SELECT DISTINCT id, ($VALUE)::VARCHAR FROM $TABLE WHERE (payload->>'late') = 'true'",
          "SELECT DISTINCT id FROM $TABLE WHERE md5(($VALUE)::VARCHAR) > '8'");

  @Test
  void evaluatesDefaultFunctionsEqually() {
    assertEqualOutcomes("default", "default", createStatements(EXPRESSIONS, CONTEXTS));
  }
}
