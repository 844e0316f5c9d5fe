package dev.waybill.plan.expression;

/**
 * The scalar functions, other than comparisons, that the optimizer or an operator recognizes or
 * generates.
 */
public enum CoreFunction implements FunctionHandle {
  NOT("not", /* canFail= */ false),
  IS_NULL("is_null", /* canFail= */ false),
  IS_NOT_DISTINCT_FROM("is_not_distinct_from", /* canFail= */ false),
  GREATEST("greatest", /* canFail= */ false),
  LEAST("least", /* canFail= */ false),
  HASH("hash", /* canFail= */ false),
  ADD("+", /* canFail= */ true),
  SUBTRACT("-", /* canFail= */ true),
  MULTIPLY("*", /* canFail= */ true),
  DIVIDE("/", /* canFail= */ true),
  INTEGER_DIVIDE("//", /* canFail= */ true),
  REMAINDER("%", /* canFail= */ false),
  CONCATENATE("||", /* canFail= */ false),
  LEFT("left", /* canFail= */ false),
  RIGHT("right", /* canFail= */ false),
  SUBSTRING("substring", /* canFail= */ false),
  DATE_PART("date_part", /* canFail= */ true),
  DATE_TRUNC("date_trunc", /* canFail= */ true),
  DATE_DIFF("date_diff", /* canFail= */ true),
  ABS("abs", /* canFail= */ true),
  CLAMP_TIMESTAMP_NS("clamp_timestamp_ns", /* canFail= */ false),
  /** The second argument is a literal of the DECIMAL type to which the result is cast. */
  COMPARABLE_NUMBER("comparable_number", /* canFail= */ false),
  STRFTIME("strftime", /* canFail= */ true),
  TO_CHAR("to_char", /* canFail= */ true),
  /** The second argument is an INTEGER literal: the 0-based index of the field. */
  STRUCT_FIELD("struct_field", /* canFail= */ false),
  ZIP_FIELDS("zip_fields", /* canFail= */ false),
  NORMALIZE_KEY("normalize_key", /* canFail= */ false),
  ROW("row", /* canFail= */ false),
  LIST_VALUE("list_value", /* canFail= */ false),
  LIST_ELEMENT("list_extract", /* canFail= */ false),
  LIST_SLICE("list_slice", /* canFail= */ true),
  LIST_LENGTH("array_length", /* canFail= */ false),
  MAP("map", /* canFail= */ true),
  MAP_VALUE("map_extract_value", /* canFail= */ false),
  JSON_EXTRACT("json_extract", /* canFail= */ true),
  JSON_INDEX("json_index", /* canFail= */ false),
  REQUIRE_SINGLE_ROW("require_single_row", /* canFail= */ true),
  ERROR("error", /* canFail= */ true),
  /** The DATE of a TIMESTAMPTZ in the time zone that the second argument, a literal, names. */
  LOCAL_DATE("local_date", /* canFail= */ false),
  /** Distinguishes and orders the encodings of equal floating-point values or intervals. */
  ENCODING_KEY("encoding_key", /* canFail= */ false),
  /** From a group key and its {@link #ENCODING_KEY}, the original value. */
  RESTORE_ENCODING("restore_encoding", /* canFail= */ false),
  /** From (integer or time, offset, width), {@code floor((value + offset) / width)}, saturating. */
  BAND_BIN("band_bin", /* canFail= */ false),
  /** Fails with {@code DEPENDENCY_VIOLATED} if any row reaches it. */
  REPORT_VIOLATION("report_violation", /* canFail= */ true),
  /** From (count, fraction, isContinuous, isEnd), the index of a value that a quantile reads. */
  QUANTILE_INDEX("quantile_index", /* canFail= */ false),
  /** From (count, fraction, start value, end value), the continuous quantile. */
  INTERPOLATE_QUANTILE("interpolate_quantile", /* canFail= */ false);

  private final String displayName;
  private final boolean canFail;

  CoreFunction(String displayName, boolean canFail) {
    this.displayName = displayName;
    this.canFail = canFail;
  }

  @Override
  public FunctionId id() {
    return switch (this) {
      case LOCAL_DATE -> new FunctionId(FunctionId.SPARK_LIBRARY, name());
      case ENCODING_KEY,
          RESTORE_ENCODING,
          BAND_BIN,
          REPORT_VIOLATION,
          QUANTILE_INDEX,
          INTERPOLATE_QUANTILE ->
          new FunctionId(FunctionId.PLANNER_LIBRARY, name());
      default -> FunctionId.ofBuiltin(name());
    };
  }

  @Override
  public String displayName() {
    return displayName;
  }

  @Override
  public boolean propagatesNull() {
    return switch (this) {
      case IS_NULL, IS_NOT_DISTINCT_FROM, GREATEST, LEAST, HASH, ROW, LIST_VALUE -> false;
      case NOT,
          ADD,
          SUBTRACT,
          MULTIPLY,
          DIVIDE,
          INTEGER_DIVIDE,
          REMAINDER,
          CONCATENATE,
          LEFT,
          RIGHT,
          SUBSTRING,
          DATE_PART,
          DATE_TRUNC,
          DATE_DIFF,
          ABS,
          LIST_SLICE,
          CLAMP_TIMESTAMP_NS,
          COMPARABLE_NUMBER,
          STRFTIME,
          TO_CHAR,
          STRUCT_FIELD,
          ZIP_FIELDS,
          NORMALIZE_KEY,
          LIST_ELEMENT,
          LIST_LENGTH,
          MAP,
          MAP_VALUE,
          JSON_INDEX,
          JSON_EXTRACT,
          REQUIRE_SINGLE_ROW,
          LOCAL_DATE,
          ENCODING_KEY,
          RESTORE_ENCODING,
          BAND_BIN,
          REPORT_VIOLATION,
          QUANTILE_INDEX,
          INTERPOLATE_QUANTILE,
          ERROR ->
          true;
    };
  }

  @Override
  public boolean canFail() {
    return canFail;
  }
}
