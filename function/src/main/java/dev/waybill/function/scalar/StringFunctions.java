package dev.waybill.function.scalar;

import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.BOOLEAN;
import static dev.waybill.common.type.Type.VARCHAR;

import dev.waybill.function.kernel.LikePattern;
import dev.waybill.function.kernel.LikePredicate;
import dev.waybill.function.kernel.SubstringKernel;
import dev.waybill.plan.expression.Literal;
import java.util.Locale;
import java.util.Objects;

/** Functions that measure, cut, join and search strings. Positions count code points from 1. */
final class StringFunctions {
  private StringFunctions() {}

  static void defineFunctions(FunctionSet functions) {
    functions
        .define("like", "")
        .markInfallible()
        .addKernel(
            Signature.of(VARCHAR, VARCHAR),
            BOOLEAN,
            call ->
                new LikePredicate(
                    Objects.requireNonNull(
                        LikePattern.parse(((Literal) call.arguments().get(1)).text(), ""))));
    functions
        .define("substring substr", "")
        .markInfallible()
        .addKernel(Signature.of(VARCHAR, BIGINT, BIGINT), VARCHAR, _ -> new SubstringKernel());
    functions
        .define("upper", "")
        .markInfallible()
        .addRows(
            Signature.of(VARCHAR),
            VARCHAR,
            row -> row.setString(row.getString(0).toUpperCase(Locale.ROOT)));
  }
}
