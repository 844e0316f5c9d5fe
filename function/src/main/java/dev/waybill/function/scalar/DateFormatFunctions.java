package dev.waybill.function.scalar;

import static dev.waybill.common.type.Type.DATE;
import static dev.waybill.common.type.Type.DOUBLE;
import static dev.waybill.common.type.Type.TIME;
import static dev.waybill.common.type.Type.TIMESTAMP;
import static dev.waybill.common.type.Type.TIMESTAMPTZ;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.scalar.StringFunctions.TWO_STRINGS;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.ScalarFunction;
import dev.waybill.function.Signature;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.format.DateTimeTemplate;
import dev.waybill.function.format.NumberTemplate;
import dev.waybill.function.format.PostgresDateTemplate;
import dev.waybill.function.time.Intervals;
import dev.waybill.function.time.Timestamps;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Literal;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;

/** Functions that format and parse dates with a template. */
final class DateFormatFunctions {
  private DateFormatFunctions() {}

  static void defineFunctions(FunctionSet functions) {
    defineStrftime(functions);
    defineToChar(functions);
    defineStrptime(
        functions.define(
            "strptime",
            "`strptime(text, format)` parses a timestamp. It has a time zone if the format has `%z` or `%Z`, and otherwise nanoseconds if it has `%n`."),
        false);
    defineStrptime(
        functions
            .define("try_strptime", "Like `strptime`, but NULL for text that does not match.")
            .validateOnlyArguments(1),
        true);
    ScalarFunction toTimestamp =
        functions
            .define(
                "to_timestamp",
                "The instant at a number of seconds since the epoch, or of text in a `to_char` template.")
            .addRows(
                Signature.of(DOUBLE),
                TIMESTAMPTZ,
                row ->
                    row.setLong(
                        Intervals.truncateExact(
                            Math.rint(row.getDouble(0) * Timestamps.MICROS_PER_SECOND))))
            .addKernel(
                TWO_STRINGS,
                TIMESTAMPTZ,
                createParserFactory(PostgresDateTemplate::createParser, false));
    functions
        .define("to_date", "The date of text in a `to_char` template.")
        .addMacro(
            TWO_STRINGS,
            arguments -> SpecialForms.createCast(toTimestamp.resolveCall(arguments), DATE));
  }

  private static void defineStrftime(FunctionSet functions) {
    ScalarFunction strftime =
        functions
            .define(
                CoreFunction.STRFTIME,
                "strftime",
                "`strftime(x, format)` formats with specifiers such as `%Y-%m-%d %H:%M:%S`.")
            .acceptNanoseconds()
            .validateOnlyArguments(1);
    ScalarFunction dayName =
        functions.define("dayname", "The English name of the day of the week.");
    ScalarFunction monthName = functions.define("monthname", "The English name of the month.");
    for (Type type : List.of(TIMESTAMP, TIMESTAMPTZ, Type.TIMESTAMP_NS)) {
      Type localType = type.equals(TIMESTAMPTZ) ? TIMESTAMP : type;
      strftime
          .addKernel(
              Signature.of(type, VARCHAR),
              VARCHAR,
              ArgumentCache.createFactory(
                  row ->
                      DateTimeTemplate.createFormatter(row.getString(1), type.equals(TIMESTAMPTZ)),
                  (row, template) ->
                      row.setString(
                          template.formatDateTime(
                              (LocalDateTime) Values.decodeLong(localType, row.getLong(0)))),
                  1))
          .addMacro(
              Signature.of(VARCHAR, type), arguments -> strftime.resolveCall(arguments.reversed()));
      dayName.addMacro(
          Signature.of(type),
          arguments ->
              strftime.resolveCall(List.of(arguments.getFirst(), Literal.of(VARCHAR, "%A"))));
      monthName.addMacro(
          Signature.of(type),
          arguments ->
              strftime.resolveCall(List.of(arguments.getFirst(), Literal.of(VARCHAR, "%B"))));
    }
  }

  private static void defineToChar(FunctionSet functions) {
    ScalarFunction toChar =
        functions
            .define(
                CoreFunction.TO_CHAR,
                "to_char",
                "Formats with a PostgreSQL template such as `YYYY-MM-DD HH24:MI` or `FM999,990.00`.")
            .validateOnlyArguments(1);
    for (Type type : List.of(TIMESTAMP, TIMESTAMPTZ, TIME)) {
      toChar.addKernel(
          Signature.of(type, VARCHAR),
          VARCHAR,
          ArgumentCache.createFactory(
              row -> new PostgresDateTemplate(row.getString(1)),
              (row, template) -> row.setString(template.formatTimestamp(row.getLong(0))),
              1));
    }
    for (Type type : List.of(Type.BIGINT, Signature.DECIMAL, DOUBLE)) {
      toChar.addKernel(
          Signature.of(type, VARCHAR),
          VARCHAR,
          ArgumentCache.createFactory(
              row -> new NumberTemplate(row.getString(1)),
              (row, template) ->
                  row.setString(
                      template.formatNumber(
                          type.isFloatingPoint()
                              ? BigDecimal.valueOf(row.getDouble(0))
                              : row.getDecimal(0))),
              1));
    }
  }

  private static void defineStrptime(ScalarFunction function, boolean isTry) {
    function.addKernel(
        TWO_STRINGS,
        arguments -> {
          String format =
              ConstantFolder.foldConstants(arguments.get(1)) instanceof Literal literal
                  ? literal.text().replace("%%", "")
                  : "";
          Type localType = format.contains("%n") ? Type.TIMESTAMP_NS : TIMESTAMP;
          return function.createCall(
              arguments, format.contains("%z") || format.contains("%Z") ? TIMESTAMPTZ : localType);
        },
        createParserFactory(DateTimeTemplate::createParser, isTry));
  }

  private static ScalarFunction.KernelFactory createParserFactory(
      Function<String, DateTimeTemplate> parser, boolean isTry) {
    return ArgumentCache.createFactory(
        row -> parser.apply(row.getString(1)),
        (row, template) -> {
          OptionalLong timestamp =
              template.parseTimestamp(
                  row.getString(0), row.getResultType().equals(Type.TIMESTAMP_NS));
          if (timestamp.isEmpty() && !isTry) {
            throw new IllegalArgumentException("the text does not match the format");
          }
          timestamp.ifPresentOrElse(row::setLong, row::setNull);
        },
        1);
  }
}
