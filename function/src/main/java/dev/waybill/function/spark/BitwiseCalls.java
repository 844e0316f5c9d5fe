package dev.waybill.function.spark;

import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.BOOLEAN;
import static dev.waybill.common.type.Type.INTEGER;
import static dev.waybill.common.type.Type.TINYINT;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.spark.SparkKernels.callKernel;
import static dev.waybill.function.spark.SparkKernels.defineRows;

import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.Words;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import java.util.function.LongBinaryOperator;

/** Bitwise operators, and the conversions between number bases. */
final class BitwiseCalls {
  private BitwiseCalls() {}

  static void defineCalls(CallTable table) {
    table.define(
        "& | ^",
        2,
        2,
        call -> {
          List<Expression> operands = call.coerceToCommonType();
          call.checkArguments(operands.getFirst().type().isInteger());
          Type type =
              operands.getFirst().type().equals(Type.VOID) ? INTEGER : operands.getFirst().type();
          return FunctionRegistry.resolveCall(
              call.name().replace("^", "xor"),
              operands.stream().map(operand -> call.dialect().createCast(operand, type)).toList());
        });
    table.define(
        "~",
        1,
        1,
        call ->
            call.dialect()
                .resolveCall(
                    "^",
                    getInteger(call),
                    Literal.of(
                        call.getType(0).equals(Type.VOID) ? INTEGER : call.getType(0), -1L)));
    Map.of("shiftleft", "<<", "shiftright", ">>", "shiftrightunsigned", ">>>")
        .forEach((name, operator) ->
            table.define(
                name + " " + operator,
                2,
                2,
                call -> {
                  Type type = call.getType(0).equals(BIGINT) ? BIGINT : INTEGER;
                  return callKernel(
                      name,
                      ErrorMode.TRY,
                      type,
                      List.of(call.getNumber(0, type), call.getNumber(1, INTEGER)));
                }));
    table.define(
        "bit_count",
        1,
        1,
        call ->
            TypeCoercion.coerce(
                FunctionRegistry.resolveCall(
                    "bit_count",
                    SpecialForms.createCast(
                        call.getType(0).equals(BOOLEAN) ? call.get(0) : getInteger(call), BIGINT)),
                INTEGER));
    table.define(
        "getbit bit_get",
        2,
        2,
        call -> callKernel("getbit", TINYINT, getInteger(call), call.getNumber(1, INTEGER)));
    table.define(
        "bin",
        1,
        1,
        call -> callKernel("bin", ErrorMode.TRY, VARCHAR, List.of(call.getNumber(0, BIGINT))));
    table.define(
        "conv",
        3,
        3,
        call ->
            callKernel(
                "conv",
                VARCHAR,
                call.dialect().coerce(call.get(0), VARCHAR),
                call.getNumber(1, INTEGER),
                call.getNumber(2, INTEGER),
                Literal.of(BOOLEAN, call.dialect().isAnsi())));
  }

  static void defineKernels(FunctionSet kernels) {
    defineShift(
        kernels,
        "shiftleft",
        (value, distance) -> value << distance,
        (value, distance) -> value << distance);
    defineShift(
        kernels,
        "shiftright",
        (value, distance) -> value >> distance,
        (value, distance) -> value >> distance);
    defineShift(
        kernels,
        "shiftrightunsigned",
        (value, distance) -> value >>> distance,
        (value, distance) -> value >>> distance);
    defineRows(
        kernels,
        "getbit",
        row -> {
          int lastIndex = Long.bitCount(Words.getMaximum(row.getType(0)));
          if (row.getLong(1) < 0 || row.getLong(1) > lastIndex) {
            throw new IllegalArgumentException("the bit index must be between 0 and " + lastIndex);
          }
          row.setLong((row.getLong(0) >> row.getLong(1)) & 1);
        });
    defineRows(kernels, "bin", row -> row.setString(Long.toBinaryString(row.getLong(0))));
    defineRows(kernels, "conv", BitwiseCalls::convertBase);
  }

  private static Expression getInteger(SparkCall call) {
    call.checkArguments(call.getType(0).isInteger());
    return call.get(0);
  }

  private static void defineShift(
      FunctionSet kernels,
      String name,
      IntBinaryOperator narrowShift,
      LongBinaryOperator wideShift) {
    defineRows(
        kernels,
        name,
        row ->
            row.setLong(
                row.getResultType().equals(BIGINT)
                    ? wideShift.applyAsLong(row.getLong(0), row.getLong(1))
                    : narrowShift.applyAsInt((int) row.getLong(0), (int) row.getLong(1))));
  }

  /**
   * Reads an unsigned 64-bit number up to its first invalid digit. A negative target base makes the
   * result signed.
   */
  private static void convertBase(Row row) {
    String text = row.getString(0).replaceAll("^ +| +$", "");
    int sourceBase = (int) row.getLong(1);
    int targetBase = Math.abs((int) row.getLong(2));
    if (text.isEmpty()
        || Math.min(sourceBase, targetBase) < Character.MIN_RADIX
        || Math.max(sourceBase, targetBase) > Character.MAX_RADIX) {
      row.setNull();
      return;
    }
    boolean isNegative = text.startsWith("-");
    int start = isNegative ? 1 : 0;
    int end =
        start
            + (int)
                text.chars()
                    .skip(start)
                    .takeWhile(digit -> digit <= 'z' && Character.digit(digit, sourceBase) >= 0)
                    .count();
    long value;
    try {
      value = start == end ? 0 : Long.parseUnsignedLong(text, start, end, sourceBase);
    } catch (NumberFormatException overflow) {
      if (row.getLong(3) != 0) {
        throw overflow;
      }
      value = -1;
    }
    String digits =
        row.getLong(2) > 0
            ? Long.toUnsignedString(!isNegative ? value : value < 0 ? -1 : -value, targetBase)
            : (isNegative || value < 0 ? "-" : "")
                + Long.toUnsignedString(Math.abs(value), targetBase);
    row.setString(digits.toUpperCase(Locale.ROOT));
  }
}
