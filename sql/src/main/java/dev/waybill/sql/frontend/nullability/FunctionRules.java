package dev.waybill.sql.frontend.nullability;

import static dev.waybill.sql.frontend.nullability.Nullability.NULLABLE;
import static dev.waybill.sql.frontend.nullability.Nullability.REQUIRED;
import static dev.waybill.sql.frontend.nullability.Operand.mergeOperands;

import dev.waybill.common.type.ListType;
import dev.waybill.common.type.Type;
import dev.waybill.sql.frontend.parser.SqlParser.BooleanLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.StringLiteralContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The nullability that Spark declares for each function and operator. Any other is nullable. */
final class FunctionRules {
  /** The letters of a signature. "x" accepts any type without adding NULLs. */
  private static final Map<Character, Type> PARAMETER_TYPES =
      Map.of(
          'x', Type.VARCHAR,
          'i', Type.BIGINT,
          'n', Type.DOUBLE,
          'd', Type.DATE,
          't', Type.TIMESTAMPTZ);

  private static final Map<String, Function<Call, Nullability>> RULES = new HashMap<>();

  /** A lambda's operand is its body. */
  record Call(String name, List<Operand> operands, Type type, boolean isAnsi) {
    Operand getOperand(int index) {
      return index >= 0 && index < operands.size()
          ? operands.get(index)
          : new Operand(Type.VOID, NULLABLE, null);
    }

    Nullability getNullability(int index) {
      return getOperand(index).nullability();
    }

    Nullability getLast() {
      return getNullability(operands.size() - 1);
    }

    boolean hasNullable() {
      return hasOperand(Operand::isNullable);
    }

    boolean hasOperand(Predicate<Operand> predicate) {
      return operands.stream().anyMatch(predicate);
    }

    boolean hasType(Predicate<Type> predicate) {
      return hasOperand(operand -> predicate.test(operand.type()));
    }

    Type getPartType(int index) {
      return new Operand(type, NULLABLE, null).getPart(index).type();
    }

    /** Returns every second operand from {@code startIndex} on. */
    List<Operand> selectAlternate(int startIndex) {
      return IntStream.iterate(startIndex, index -> index < operands.size(), index -> index + 2)
          .mapToObj(operands::get)
          .toList();
    }

    /** The last letter of {@code signature} repeats. */
    boolean hasNullable(String signature) {
      return IntStream.range(0, operands.size())
          .anyMatch(index -> {
            char letter = signature.charAt(Math.min(index, signature.length() - 1));
            Type parameter = PARAMETER_TYPES.getOrDefault(letter, Type.VARCHAR);
            return operands.get(index).convertTo(parameter).isNullable();
          });
    }
  }

  static {
    defineScalars();
    defineConditionals();
    defineCollections();
  }

  private FunctionRules() {}

  static Nullability deriveResult(Call call) {
    return RULES.getOrDefault(call.name(), _ -> NULLABLE).apply(call);
  }

  /** Returns the parameters of a lambda, given the operands that precede it. */
  static List<Nullability> deriveParameters(Call call) {
    Nullability first = call.getNullability(0);
    Nullability second = call.getNullability(1);
    return switch (call.name()) {
      case "transform", "filter", "exists", "forall" -> List.of(first.getPart(0), REQUIRED);
      case "transform_keys", "transform_values", "map_filter" -> first.parts();
      case "zip_with" ->
          List.of(first.getPart(0).withNullable(true), second.getPart(0).withNullable(true));
      case "map_zip_with" ->
          List.of(
              first.getPart(0).merge(second.getPart(0)),
              first.getPart(1).withNullable(true),
              second.getPart(1).withNullable(true));
      case "aggregate", "reduce" -> List.of(NULLABLE, first.getPart(0));
      default -> List.of();
    };
  }

  /** Returns the first columns of a generator. The others are nullable. */
  static List<Nullability> deriveGeneratedColumns(
      String name, List<Operand> operands, int columnCount) {
    Nullability collection = operands.getFirst().nullability();
    if (name.startsWith("inline")) {
      Nullability row = collection.getPart(0);
      return row.parts().stream().map(field -> field.addNulls(row.isNullable())).toList();
    } else if (name.equals("stack")) {
      return IntStream.range(0, columnCount)
          .mapToObj(column ->
              IntStream.iterate(
                      column + 1, index -> index < operands.size(), index -> index + columnCount)
                  .mapToObj(index -> operands.get(index).nullability().withNullable(true))
                  .reduce(Nullability::merge)
                  .orElse(NULLABLE))
          .toList();
    }
    return Stream.concat(
            Stream.of(REQUIRED).filter(_ -> name.startsWith("pos")), collection.parts().stream())
        .toList();
  }

  private static void defineScalars() {
    define(
        """
        <=> equal_null isnull isnotnull isnan hash xxhash64 typeof e pi rand random randn uuid
        monotonically_increasing_id input_file_name now current_timestamp localtimestamp current_date curdate
        current_timezone current_catalog current_database current_schema current_user schema_of_json
        count count_if approx_count_distinct regr_count hll_sketch_agg hll_union_agg grouping grouping_id
        row_number rank dense_rank percent_rank cume_dist ntile
        """,
        _ -> REQUIRED);
    defineStrict(
        "x",
        """
        and or not like ilike rlike regexp regexp_like length len char_length character_length octet_length
        bit_length ascii lower lcase upper ucase initcap trim ltrim rtrim btrim soundex replace translate instr
        find_in_set regexp_count md5 sha sha1 crc32 base64 unbase64 array_position hll_sketch_estimate hll_union
        to_number convert_timezone
        """);
    defineStrict("xi", "substring substr left repeat");
    defineStrict("xix", "lpad rpad");
    defineStrict(
        "xxi",
        "overlay locate position levenshtein substring_index regexp_extract regexp_instr regexp_extract_all");
    defineStrict("xxxi", "regexp_replace");
    defineStrict(
        "i",
        """
        chr char space bin bit_count bit_get getbit ~ & | ^ << >> >>> shiftleft shiftright shiftrightunsigned
        date_from_unix_date timestamp_millis timestamp_micros make_ym_interval
        """);
    defineStrict("n", "abs negative positive atan2 hypot pow power nanvl make_dt_interval");
    defineStrict(
        "d",
        "year quarter month weekofyear day dayofmonth dayofyear dayofweek weekday dayname monthname last_day unix_date");
    defineStrict("di", "add_months");
    defineStrict(
        "t", "hour minute second unix_seconds unix_millis unix_micros months_between window_time");
    defineStrict("tx", "date_format from_utc_timestamp to_utc_timestamp");
    define(
        "date_add dateadd date_sub timestampadd",
        call ->
            propagate(
                call,
                call.operands().size() == 3
                    ? "xit"
                    : call.isAnsi()
                            || !(call.getOperand(1).syntax() instanceof StringLiteralContext)
                        ? "di"
                        : "dx"));
    define(
        "datediff date_diff timestampdiff timediff",
        call -> propagate(call, call.operands().size() == 3 ? "xt" : "d"));
    define(
        "extract date_part datepart",
        call ->
            propagate(
                call,
                call.getOperand(1).type().equals(Type.TIMESTAMP) && !extractsTime(call)
                    ? "xd"
                    : "xt"));
    define("to_char to_varchar", call -> propagate(call, "tx"));
    define(
        "concat_ws format_string printf", call -> Nullability.of(call.getOperand(0).isNullable()));
    define(
        "contains startswith endswith",
        call -> propagate(call, "x").addNulls(call.hasType(Type.VARBINARY::equals)));
    define("hex", call -> propagate(call, call.hasType(Type::isNumeric) ? "i" : "x"));
    define(
        "timestamp_seconds",
        call -> propagate(call, "n").addNulls(call.hasType(Type::isFloatingPoint)));
    define(
        "unix_timestamp to_unix_timestamp", call -> propagate(call, "x").addNulls(!call.isAnsi()));
    define("make_date", call -> propagate(call, "i").addNulls(!call.isAnsi()));
    define(
        "make_timestamp make_timestamp_ltz make_timestamp_ntz make_interval",
        call ->
            call.getOperand(0).type().equals(Type.DATE)
                ? propagate(call, "x")
                : propagate(call, "nnnnnnx").addNulls(!call.isAnsi()));
    define(
        "to_date to_timestamp to_timestamp_ltz to_timestamp_ntz",
        call ->
            call.operands().size() == 1
                ? call.getOperand(0).convertTo(call.type())
                : propagate(call, "x").addNulls(!call.isAnsi()));
    define(
        "bigint binary boolean date decimal double float int smallint string timestamp tinyint",
        call -> call.getOperand(0).convertTo(call.type()));
    define(
        "+ - *",
        call ->
            propagate(call, "x")
                .addNulls(call.hasType(Type.VARCHAR::equals))
                .addNulls(
                    call.type().isDecimal()
                        && call.operands().size() == 2
                        && (!call.isAnsi() || narrowsLiteral(call))));
    define("/", call -> propagate(call, "n").addNulls(!call.type().isInterval()));
    define("= == <> !=", FunctionRules::deriveComparison);
    define(
        "< <= > >=",
        call ->
            call.hasType(Type::isInteger)
                    && call.hasOperand(side -> side.type().isDecimal() && side.isNumberLiteral())
                ? propagate(call, "x")
                : deriveComparison(call));
    define("between", FunctionRules::deriveComparison);
    define("in", call -> propagate(call, "x").addNulls(call.isAnsi() && mixesText(call)));
  }

  private static void defineConditionals() {
    define(
        "coalesce nvl ifnull greatest least",
        call ->
            mergeOperands(call.operands(), call.type())
                .withNullable(
                    !call.hasOperand(operand -> !operand.convertTo(call.type()).isNullable())));
    define(
        NullabilityTracker.UNLESS_NULL_NAME, call -> call.getLast().addNulls(call.hasNullable()));
    define("zeroifnull", _ -> REQUIRED);
    define(
        "if nvl2",
        call -> mergeOperands(List.of(call.getOperand(1), call.getOperand(2)), call.type()));
    define("when", FunctionRules::deriveCase);
    define(
        "decode",
        call ->
            call.operands().size() < 3
                ? NULLABLE
                : mergeOperands(call.selectAlternate(2), call.type())
                    .merge(call.getOperand(call.operands().size() - 1).convertTo(call.type()))
                    .addNulls(call.operands().size() % 2 == 1));
    define(
        "lag lead",
        call -> mergeOperands(List.of(call.getOperand(0), call.getOperand(2)), call.type()));
    define(
        "nullif min max min_by max_by first first_value last last_value any_value nth_value mode",
        call -> call.getNullability(0).withNullable(true));
  }

  private static void defineCollections() {
    define(
        "array",
        call -> Nullability.of(false, mergeOperands(call.operands(), call.getPartType(0))));
    define(
        "map",
        call ->
            Nullability.of(
                false,
                mergeOperands(call.selectAlternate(0), call.getPartType(0)).withNullable(false),
                mergeOperands(call.selectAlternate(1), call.getPartType(1))));
    define("struct", call -> createStruct(call.operands()));
    define("named_struct", call -> createStruct(call.selectAlternate(1)));
    define(
        "concat reverse array_union map_concat",
        call -> mergeOperands(call.operands(), call.type()));
    define(
        "array_distinct array_sort sort_array filter map_filter", call -> call.getNullability(0));
    define(
        "slice array_remove array_except",
        call -> call.getOperand(0).convertTo(call.type()).withNullable(call.hasNullable()));
    define(
        "array_intersect",
        call ->
            Nullability.of(
                call.hasNullable(),
                mergeOperands(call.operands(), call.type())
                    .getPart(0)
                    .withNullable(!call.hasOperand(array -> !array.getPart(0).isNullable()))));
    define(
        "array_compact",
        call ->
            Nullability.of(
                call.hasNullable(), call.getNullability(0).getPart(0).withNullable(false)));
    define(
        "array_append array_prepend array_insert",
        call ->
            Nullability.of(
                call.operands().stream()
                    .limit(call.operands().size() - 1L)
                    .anyMatch(Operand::isNullable),
                mergeOperands(
                        List.of(call.getOperand(0).getPart(0), call.operands().getLast()),
                        call.getPartType(0))
                    .withNullable(true)));
    define(
        "array_repeat",
        call -> Nullability.of(call.getOperand(1).isNullable(), call.getNullability(0)));
    define("flatten", call -> call.getNullability(0).getPart(0).addNulls(call.hasNullable()));
    define(
        "arrays_zip",
        call ->
            Nullability.of(
                call.hasNullable(),
                new Nullability(
                    false,
                    call.operands().stream()
                        .map(array -> array.nullability().getPart(0).withNullable(true))
                        .toList())));
    define("split sequence", call -> Nullability.of(call.hasNullable(), REQUIRED));
    define("percentile percentile_approx approx_percentile", _ -> Nullability.of(true, REQUIRED));
    define(
        "collect_list collect_set array_agg",
        call -> Nullability.of(false, call.getNullability(0).withNullable(false)));
    define("size cardinality", call -> Nullability.of(call.isAnsi() && call.hasNullable()));
    defineStrict("x", "array_size array_join str_to_map");
    define(
        "array_contains arrays_overlap",
        call ->
            Nullability.of(
                call.hasNullable()
                    || call.getOperand(0).getPart(0).isNullable()
                    || (call.name().equals("arrays_overlap")
                        && call.getOperand(1).getPart(0).isNullable())));
    define(
        "get try_element_at array_min array_max",
        call -> getLastPart(call.getNullability(0)).withNullable(true));
    define("[] element_at", FunctionRules::deriveElement);
    define(
        "map_keys",
        call ->
            Nullability.of(
                call.hasNullable(), call.getNullability(0).getPart(0).withNullable(true)));
    define(
        "map_values",
        call ->
            Nullability.of(
                call.hasNullable(), call.getNullability(0).getPart(1).withNullable(true)));
    define(
        "map_entries",
        call -> Nullability.of(call.hasNullable(), call.getNullability(0).withNullable(false)));
    define(
        "map_from_arrays",
        call ->
            Nullability.of(
                call.hasNullable(),
                call.getNullability(0).getPart(0).withNullable(false),
                call.getNullability(1).getPart(0)));
    define(
        "map_from_entries",
        call -> {
          Nullability entry = call.getNullability(0).getPart(0);
          return Nullability.of(
              call.hasNullable() || entry.isNullable(),
              entry.getPart(0).withNullable(false),
              entry.getPart(1));
        });
    define("transform zip_with", call -> Nullability.of(hasNullableInput(call), call.getLast()));
    define("exists forall", call -> Nullability.of(call.hasNullable()));
    define(
        "transform_keys",
        call ->
            Nullability.of(
                hasNullableInput(call),
                call.getLast().withNullable(false),
                call.getNullability(0).getPart(1)));
    define(
        "transform_values map_zip_with",
        call ->
            Nullability.of(
                hasNullableInput(call), call.getNullability(0).getPart(0), call.getLast()));
    define(
        "aggregate reduce",
        call ->
            call.operands().size() < 4
                ? NULLABLE
                : call.getLast().addNulls(call.getOperand(0).isNullable()));
  }

  private static Nullability propagate(Call call, String signature) {
    return Nullability.of(call.hasNullable(signature));
  }

  private static boolean extractsTime(Call call) {
    var field = call.getOperand(0).syntax();
    return field != null
        && field.getText().matches("(?i)['\"]?(h|m|s|h(ou)?r.?|min.*|sec.*)['\"]?");
  }

  private static boolean mixesText(Call call) {
    return call.hasType(Type.VARCHAR::equals) && call.hasType(type -> !type.equals(Type.VARCHAR));
  }

  /** Beside a decimal, Spark casts an integer literal to a decimal with only its own digits. */
  private static boolean narrowsLiteral(Call call) {
    return call.hasType(Type::isDecimal)
        && call.hasOperand(operand -> operand.type().isInteger() && operand.isNumberLiteral());
  }

  private static Nullability deriveComparison(Call call) {
    return propagate(call, "x")
        .addNulls(
            mixesText(call)
                || narrowsLiteral(call)
                || (call.hasType(Type.DATE::equals) && call.hasType(Type.TIMESTAMP::equals)));
  }

  /** The operands are pairs of a condition and a value, and optionally the default. */
  private static Nullability deriveCase(Call call) {
    Operand otherwise =
        call.getOperand(call.operands().size() % 2 == 1 ? call.operands().size() - 1 : -1);
    Nullability result =
        mergeOperands(call.selectAlternate(1), call.type()).merge(otherwise.convertTo(call.type()));
    boolean isNullable = false;
    for (int index = 0; index + 1 < call.operands().size(); index += 2) {
      isNullable |= call.getOperand(index + 1).convertTo(call.type()).isNullable();
      if (call.getOperand(index).syntax() instanceof BooleanLiteralContext condition
          && condition.TRUE() != null) {
        return result.withNullable(isNullable);
      }
    }
    return result;
  }

  private static Nullability deriveElement(Call call) {
    Operand container = call.getOperand(0);
    Nullability element = getLastPart(container.nullability());
    if (!(container.type() instanceof ListType)) {
      return element.withNullable(true);
    } else if (!call.getOperand(1).isNumberLiteral()) {
      return element.addNulls(!call.isAnsi() || call.hasNullable());
    }
    return element.withNullable(true);
  }

  private static Nullability getLastPart(Nullability container) {
    return container.getPart(container.parts().size() - 1);
  }

  /** Tests the operands before the lambda. */
  private static boolean hasNullableInput(Call call) {
    return call.operands().stream()
        .limit(call.operands().size() - 1L)
        .anyMatch(Operand::isNullable);
  }

  private static Nullability createStruct(List<Operand> fields) {
    return new Nullability(false, fields.stream().map(Operand::nullability).toList());
  }

  /** The result is NULL only if an operand is, after the implicit casts of {@code signature}. */
  private static void defineStrict(String signature, String names) {
    define(names, call -> propagate(call, signature));
  }

  private static void define(String names, Function<Call, Nullability> rule) {
    names
        .lines()
        .flatMap(line -> List.of(line.split(" ")).stream())
        .forEach(name -> RULES.put(name, rule));
  }
}
