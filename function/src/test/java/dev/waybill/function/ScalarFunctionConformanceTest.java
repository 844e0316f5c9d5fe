package dev.waybill.function;

import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.DATE;
import static dev.waybill.common.type.Type.DOUBLE;
import static dev.waybill.common.type.Type.INTEGER;
import static dev.waybill.common.type.Type.INTERVAL;
import static dev.waybill.common.type.Type.TIME;
import static dev.waybill.common.type.Type.TIMESTAMP;
import static dev.waybill.common.type.Type.TIMESTAMPTZ;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.SampleValues.listValues;
import static dev.waybill.function.SampleValues.parseValues;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.function.cast.Casts;
import dev.waybill.function.scalar.FunctionCatalog;
import dev.waybill.function.time.DateField;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the result types, values and errors of functions and casts with DuckDB's. */
class ScalarFunctionConformanceTest {
  /** Functions that have their own test, here or in {@link ScalarFunctionTest}. */
  private static final Set<String> SEPARATELY_TESTED =
      Set.of(
          "hash",
          "typeof",
          "pi",
          "require_single_row",
          "iceberg_bucket",
          "iceberg_truncate",
          "error",
          "clamp_timestamp_ns",
          "comparable_number",
          "initcap",
          "overlay",
          "width_bucket",
          "to_char",
          "to_date",
          "regexp_substr",
          "regexp_count",
          "~*",
          "!~*",
          "repeat",
          "lpad",
          "rpad",
          "substring",
          "left",
          "right",
          "printf",
          "format",
          "strftime",
          "strptime",
          "try_strptime",
          "timezone",
          "make_timestamptz",
          "make_timestamp",
          "make_time",
          "date_part",
          "date_trunc",
          "date_diff",
          "date_sub",
          "regexp_matches",
          "regexp_full_match",
          "regexp_replace",
          "regexp_extract",
          "regexp_extract_all",
          "regexp_split_to_array",
          "like",
          "ilike",
          "round",
          "round_even",
          "trunc");

  private static final Map<String, String> SYNTAX =
      Map.ofEntries(
          Map.entry("between", "c0 BETWEEN c1 AND c2"),
          Map.entry("negate", "-c0"),
          Map.entry("similar_to", "c0 SIMILAR TO c1"),
          Map.entry("is_distinct_from", "c0 IS DISTINCT FROM c1"),
          Map.entry("is_not_distinct_from", "c0 IS NOT DISTINCT FROM c1"));

  private static final Pattern KNOWN_DIFFERENCES =
      Pattern.compile(
          String.join(
              "|",
              // DuckDB raises an error although the result is well defined.
              "c0 % c1 .*, -1]: expected null, actual 0",
              "c0 < c1 .TIMESTAMP_NS, .*[0-9], 9999-12-31.*: expected null, actual true",
              "c0 [-+] c1 .*DATE.*: expected null, actual 58",
              "c0 \\* c1 .*INTERVAL.*: expected null, actual 00:00:00",
              "(from_base64|timezone_|make_timestamp_ns.*92233720).*: expected null",
              "CAST.*' 2020-01-02 ']: expected null",
              // Either of two equal intervals is the extremum.
              "(greatest|least).*: expected (1 day|24:00:00), actual (1 day|24:00:00)$",
              "(greatest|least).*: expected (1 month|30 days), actual (1 month|30 days)$",
              // DuckDB ignores an invalid time after a date.
              "CAST\\(c0 AS DATE.*'2020-01-02 (03|25:00:00)'",
              // DuckDB loses the sign of a REAL zero, and of atanh(-1).
              "(greatest|least).*REAL.*: expected 0.0, actual -0.0",
              "atanh.*: expected inf, actual -inf",
              // At the end of a month, DuckDB counts differently for TIMESTAMPTZ than TIMESTAMP.
              "date_sub.*TIMESTAMPTZ.*-(29|31)T"));

  private static final List<Literal> STRINGS = listValues(VARCHAR);
  private static final List<Literal> COUNTS = parseValues(INTEGER, "0|1|2|3|5|20|-1|-2|-3");

  private static DuckDbOracle oracle;
  private final List<String> mismatches = new ArrayList<>();

  @BeforeAll
  static void openOracle() throws SQLException {
    oracle = new DuckDbOracle();
  }

  @AfterAll
  static void closeOracle() throws SQLException {
    oracle.close();
  }

  @AfterEach
  void assertNoMismatch() {
    mismatches.removeIf(mismatch -> KNOWN_DIFFERENCES.matcher(mismatch).lookingAt());
    assertThat(mismatches).withFailMessage(() -> String.join("\n", mismatches)).isEmpty();
  }

  @ParameterizedTest
  // The SQL test files and the differential generator compare the functions of nested values.
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"LIST", "STRUCT_AND_MAP", "JSON"})
  void matchesEveryOverload(FunctionCatalog category) {
    for (ScalarFunction function : category.listFunctions()) {
      String name = function.getNames().getFirst();
      if (SEPARATELY_TESTED.contains(name)) {
        continue;
      }
      List<List<String>> results =
          function.listSignatures().stream()
              .filter(signature -> signature.types().stream().noneMatch(Type::isNested))
              .flatMap(signature -> listArgumentTypes(name, signature).stream())
              .flatMap(types ->
                  oracle
                      .findMismatches(
                          formatCall(name, types.size()),
                          arguments -> FunctionRegistry.resolveCall(name, arguments),
                          types.stream().map(SampleValues::listValues).toList())
                      .stream())
              .toList();
      assertThat(results).as("overloads of %s that DuckDB has", name).isNotEmpty();
      results.forEach(mismatches::addAll);
    }
  }

  @Test
  void matchesEveryCast() {
    for (Type source : SampleValues.ALL_TYPES) {
      for (Type target : SampleValues.ALL_TYPES) {
        // DuckDB lacks the cast of TIMESTAMPTZ to TIME, which PostgreSQL has.
        if (Casts.isSupported(source, target)
            && !(source.equals(TIMESTAMPTZ) && target.equals(TIME))) {
          compareCast(listValues(source), target);
        }
      }
    }
  }

  @Test
  void parsesText() {
    List<Literal> numbers =
        parseValues(
            VARCHAR,
            "1| 12 |+3|-4|2.5|-2.5|.5|5.|1e2|1.5E-1|1_000|0x1F|0b11|127|128|-128|9223372036854775807|9223372036854775808|1e40|0.0005|abc||-|1 2|1e|1,5|NaN|-Infinity|1f|1d|١٢|true|F|yes|no|0");
    SampleValues.ALL_TYPES.stream()
        .filter(type -> type.isNumeric() || type.equals(Type.BOOLEAN))
        .forEach(type -> compareCast(numbers, type));
    List<Literal> dates =
        parseValues(
            VARCHAR,
            "2020-01-02|2020/1/2| 2020-01-02 |20200102|2020-02-30|2020-13-01|0044-03-15 (BC)|-0001-01-01|12345-01-01|2020-01-02T03:04|2020-01-02 03|2020-01-02 03:04:05.1234567|2020-01-02T03:04:05Z|2020-01-02 03:04:05+02|2020-01-02 03:04:05-0530|2020-01-02 03:04:05+05:30|2020-01-02 03:04:05 UTC|2020-01-02 24:00:00|2020-01-02 25:00:00|epoch|x|");
    List.of(DATE, TIMESTAMP, TIMESTAMPTZ).forEach(type -> compareCast(dates, type));
    compareCast(
        parseValues(VARCHAR, "2020-07-02 03:04:05 Europe/Berlin|2020-07-02 03:04:05 Nowhere"),
        TIMESTAMPTZ);
    compareCast(
        parseValues(
            VARCHAR, "03:04|3:04:05|03:04:05.25|24:00:00|24:00:01|03:60|2020-01-02 03:04:05|x"),
        TIME);
    compareCast(
        parseValues(
            VARCHAR,
            "1 day|2 Weeks|1.5 months|1.5 years|1.3 days|1.5 weeks|-1.5 hours|1 day ago|@ 3 mins|1y 2mons|100:02|1 day -01:02:03.5|90 second|2 quarters|1 decade|3 ms|1 fortnight|x||3000000000 days"),
        INTERVAL);
  }

  @Test
  void matchesMixedTypeCoercion() {
    List<Type> numericTypes = SampleValues.ALL_TYPES.stream().filter(Type::isNumeric).toList();
    for (String name : List.of("+", "*", "%", "<", "coalesce")) {
      for (Type left :
          List.of(Type.TINYINT, BIGINT, Type.ofDecimal(12, 2), Type.ofDecimal(30, 10))) {
        numericTypes.forEach(right -> compareCall(name, listValues(left), listValues(right)));
      }
    }
    for (Type type : List.of(DATE, TIMESTAMP)) {
      List.of("-", "<")
          .forEach(name -> compareCall(name, listValues(Type.TIMESTAMP_NS), listValues(type)));
      // DuckDB's TRY(coalesce(...)) returns arbitrary values after a row fails, so none may.
      compareCall(
          "coalesce",
          listValues(Type.TIMESTAMP_NS),
          parseValues(type, "1969-12-31 23:59:58.5|2024-02-29"));
    }
    List.of("+", "-").forEach(name -> compareCall(name, listValues(DATE), listValues(INTERVAL)));
    List.of("-", "<", "coalesce")
        .forEach(name -> compareCall(name, listValues(DATE), listValues(TIMESTAMPTZ)));
  }

  @Test
  void matchesRounding() {
    for (String name : List.of("round", "trunc")) {
      for (Type type : SampleValues.ALL_TYPES.stream().filter(Type::isNumeric).toList()) {
        compareCall(name, listValues(type));
        List.of(0, 1, 5).forEach(digits -> compareCall(name, listValues(type), digits));
      }
      for (Type type : List.of(INTEGER, DOUBLE, Type.ofDecimal(12, 2))) {
        List.of(-1, -2)
            .forEach(digits -> compareCall(name, parseValues(type, "0|4|15|-25|49|-150"), digits));
      }
    }
  }

  @Test
  void matchesFunctionsOfPositions() {
    List.of("substring", "left", "right", "repeat")
        .forEach(name -> compareCall(name, STRINGS, COUNTS));
    compareCall("substring", STRINGS, COUNTS, COUNTS);
    List.of("lpad", "rpad").forEach(name -> compareCall(name, STRINGS, COUNTS, STRINGS));
  }

  @Test
  void matchesLike() {
    for (String pattern :
        List.of(
            "", "%", "%%", "abc", "a%", "%c", "%b%", "a%c", "%a%a%", "a%b%c", "ab%bc", "_", "___",
            "x_y", "%_é", "_%_", "%本%", "A%", "!%b!_", "a!%")) {
      compareCall("like_escape", STRINGS, pattern, "!");
      compareCall("ilike_escape", STRINGS, pattern, "!");
      List.of("contains", "starts_with", "ends_with")
          .forEach(name -> compareCall(name, STRINGS, pattern));
    }
    compareCall("like_escape", STRINGS, STRINGS, "");
  }

  @Test
  void matchesRegularExpressions() {
    for (String pattern :
        List.of("(b)", "^(a.)", "([a-c]+)$", "(x*)", "(\\w)(\\W)?", "(.)", "(\\pL+)")) {
      for (String name : List.of("regexp_matches", "regexp_full_match")) {
        compareCall(name, STRINGS, pattern);
        compareCall(name, STRINGS, pattern, "i");
      }
      compareCall("regexp_replace", STRINGS, pattern, "<\\1\\\\>");
      compareCall("regexp_replace", STRINGS, pattern, "$\\0", "gi");
      compareCall("regexp_extract", STRINGS, pattern);
      compareCall("regexp_extract", STRINGS, pattern, 1);
      compareCall("regexp_extract_all", STRINGS, pattern, 1);
      compareCall("regexp_split_to_array", STRINGS, pattern);
    }
    compareCall("regexp_matches", STRINGS, STRINGS);
  }

  @Test
  void matchesEveryDateField() {
    for (DateField field : DateField.values()) {
      List.of(TIMESTAMP, TIMESTAMPTZ)
          .forEach(type -> compareCall("date_part", field.name(), listValues(type)));
      if (field == DateField.ERA || field.name().startsWith("TIMEZONE")) {
        continue;
      }
      for (Type type :
          field.isIntervalUnit() ? List.of(DATE, TIMESTAMP, TIMESTAMPTZ) : List.of(TIMESTAMP)) {
        compareCall("date_trunc", field.name(), listValues(type));
        List.of("date_diff", "date_sub")
            .forEach(name -> compareCall(name, field.name(), listValues(type), listValues(type)));
      }
      if (field.isIntervalUnit()) {
        compareCall("date_trunc", field.name(), listValues(INTERVAL));
      }
    }
    List.of("date_part", "date_trunc")
        .forEach(name ->
            compareCall(name, parseValues(VARCHAR, "years|Mon|h|unknown"), listValues(TIMESTAMP)));
  }

  @Test
  void matchesTimeZonesAndConstructors() {
    List<Literal> zones =
        parseValues(VARCHAR, "UTC|Europe/Berlin|america/new_york|Asia/Tokyo|EST|Nowhere");
    List.of(TIMESTAMP, TIMESTAMPTZ)
        .forEach(type -> compareCall("timezone", zones, listValues(type)));
    List<Literal> fields = parseValues(BIGINT, "1|2|3|4|5|6|7|8|10|11|12|30");
    List<Literal> seconds = parseValues(DOUBLE, "0|1.5|59.999999|61|-1");
    List<Literal> years = parseValues(BIGINT, "1999|2024|2025");
    compareCall("make_time", fields, fields, seconds);
    compareCall("make_timestamp", years, fields, fields, fields, fields, seconds);
    compareCall("make_timestamptz", years, 7, 1, 2, 3, 4, "Europe/Berlin");
  }

  @Test
  void matchesDateFormatting() {
    compareCall(
        "strftime",
        listValues(TIMESTAMP),
        "%a %A %w %u %d %-d %b %B %m %-m %y %Y %G %V %U %W %j %-j %H %-H %I %-I %p %M %S %g %f %c %x %X %z %%");
    compareCall("strftime", "%Y%m%d", listValues(TIMESTAMPTZ));
    List<Literal> texts =
        parseValues(
            VARCHAR,
            "2024-02-29|2023-02-29|20240229|2024-2-9|1/2/99|01/02/68|5 Mar 2021 1:02 pm|5 MAR 2021 12:02 AM|2024-02-29 13:14:15.25|2024-060|13:14 +0200|13:14 -05:30| 2024-02-29 |x");
    for (String format :
        List.of(
            "%Y-%m-%d",
            "%Y%m%d",
            "%d/%m/%y",
            "%-d %b %Y %I:%M %p",
            "%Y-%m-%d %H:%M:%S.%f",
            "%Y-%j",
            "%H:%M %z")) {
      List.of("strptime", "try_strptime").forEach(name -> compareCall(name, texts, format));
    }
  }

  @Test
  void matchesTextFormatting() {
    List<Literal> doubles = parseValues(DOUBLE, "0|1|-1.26|0.07|1234567.891|1e-7|1e20");
    List.of("%d%%", "%5d", "%-5d.", "%05d", "%+d", "%,d")
        .forEach(format -> compareCall("printf", format, listValues(BIGINT)));
    List.of("%f", "%.2f", "%10.1f", "%e", "%.3E", "%g")
        .forEach(format -> compareCall("printf", format, doubles));
    List.of("%s", "%5s", "%-5s.", "%1$s%1$s")
        .forEach(format -> compareCall("printf", format, STRINGS));
    List.of("{}", "{{{0}}}", "{:5}", "{:<5}.", "{:05d}", "{:,}", "{:x}", "{:b}")
        .forEach(format -> compareCall("format", format, listValues(BIGINT)));
    List.of("{}", "{:.2f}", "{:+.1e}", "{:,.2f}")
        .forEach(format -> compareCall("format", format, doubles));
    List.of("{:5}.", "{:*^7}", "{:>5}").forEach(format -> compareCall("format", format, STRINGS));
    List.of(Type.BOOLEAN, DATE, INTERVAL)
        .forEach(type -> compareCall("format", "{}", listValues(type)));
  }

  private void compareCast(List<Literal> values, Type target) {
    mismatches.addAll(
        oracle
            .findMismatches(
                "CAST(c0 AS " + target + ")",
                arguments -> SpecialForms.createCast(arguments.getFirst(), target),
                List.of(values))
            .orElseThrow());
  }

  /**
   * Each of {@code arguments} is a String or Integer constant, or the list of a column's values.
   */
  private void compareCall(String name, Object... arguments) {
    List<List<Literal>> domains = new ArrayList<>();
    List<Expression> expressions = new ArrayList<>();
    for (Object argument : arguments) {
      if (argument instanceof List<?> values) {
        domains.add(values.stream().map(Literal.class::cast).toList());
        expressions.add(new Column(domains.size() - 1, domains.getLast().getFirst().type()));
      } else {
        expressions.add(Literal.of(argument instanceof String ? VARCHAR : INTEGER, argument));
      }
    }
    String sql =
        formatCall(
            name,
            expressions.stream()
                .map(expression ->
                    expression instanceof Column column ? "c" + column.id() : expression.toString())
                .toList());
    mismatches.addAll(
        oracle
            .findMismatches(sql, _ -> FunctionRegistry.resolveCall(name, expressions), domains)
            .orElse(List.of("DuckDB cannot bind " + sql)));
  }

  private static String formatCall(String name, int argumentCount) {
    return formatCall(
        name, IntStream.range(0, argumentCount).mapToObj(index -> "c" + index).toList());
  }

  private static String formatCall(String name, List<String> arguments) {
    if (SYNTAX.containsKey(name) || name.startsWith("is_")) {
      return SYNTAX.getOrDefault(name, "c0 " + name.replace('_', ' '));
    }
    return arguments.size() == 2 && !Character.isLetter(name.charAt(0))
        ? String.join(" " + name + " ", arguments)
        : name + "(" + String.join(", ", arguments) + ")";
  }

  private static List<List<Type>> listArgumentTypes(String name, Signature signature) {
    List<List<Type>> typeLists = new ArrayList<>();
    for (Type variable :
        signature.maximumUntyped() > 0 ? SampleValues.ALL_TYPES : SampleValues.DECIMAL_TYPES) {
      List<Type> types = new ArrayList<>(signature.types());
      types.replaceAll(type -> type.isDecimal() ? variable : type);
      types.addAll(
          Collections.nCopies(
              Math.clamp(2, signature.minimumUntyped(), signature.maximumUntyped()), variable));
      if (!typeLists.contains(types)
          && (signature.maximumUntyped() == 0 || isResolvable(name, types))) {
        typeLists.add(types);
      }
    }
    return typeLists;
  }

  private static boolean isResolvable(String name, List<Type> types) {
    try {
      FunctionRegistry.resolveCall(
          name, types.stream().<Expression>map(type -> new Column(0, type)).toList());
      return true;
    } catch (WaybillException _) {
      return false;
    }
  }
}
