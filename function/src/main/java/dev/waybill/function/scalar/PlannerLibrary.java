package dev.waybill.function.scalar;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.function.FunctionLibrary;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.ScalarFunction;
import dev.waybill.function.Signature;
import dev.waybill.function.aggregate.Quantile;
import dev.waybill.function.kernel.Row;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.FunctionId;
import java.util.List;

/** The scalar functions with which a plan selects a quantile from the counts of its values. */
public final class PlannerLibrary implements FunctionLibrary {
  private static final long NEGATIVE_ZERO_BITS = Long.MIN_VALUE;

  private final List<FunctionSet> categories =
      List.of(new FunctionSet(FunctionId.PLANNER_LIBRARY, PlannerLibrary::defineFunctions));

  @Override
  public String getName() {
    return FunctionId.PLANNER_LIBRARY;
  }

  @Override
  public List<FunctionSet> listCategories() {
    return categories;
  }

  private static void defineFunctions(FunctionSet functions) {
    ScalarFunction encodingKey = functions.define(CoreFunction.ENCODING_KEY, "encoding_key", "");
    for (Type type : Signature.FLOATING_POINT_TYPES) {
      encodingKey.addWords(
          Signature.of(type), Type.BIGINT, (bits, _) -> bits == NEGATIVE_ZERO_BITS ? -1 : 0);
    }
    encodingKey.addRows(
        Signature.of(Type.INTERVAL),
        Type.BIGINT,
        row -> row.setLong(((Int128Vector) row.getVector(0)).getHigh(row.getRowIndex())));
    functions
        .define(CoreFunction.QUANTILE_INDEX, "quantile_index", "")
        .addRows(
            Signature.of(Type.BIGINT, Type.DOUBLE, Type.BOOLEAN, Type.BOOLEAN),
            Type.BIGINT,
            PlannerLibrary::computeIndex);
    ScalarFunction interpolate =
        functions.define(CoreFunction.INTERPOLATE_QUANTILE, "interpolate_quantile", "");
    interpolate.addRows(
        new Signature(List.of(Type.BIGINT, Type.DOUBLE), 2, 2),
        arguments ->
            interpolate.createCall(
                arguments,
                new Quantile(arguments.getLast().type(), /* isContinuous= */ true, 0)
                    .getResultType()),
        PlannerLibrary::interpolateValues);
  }

  private static void computeIndex(Row row) {
    var quantile = new Quantile(Type.DOUBLE, row.getLong(2) != 0, row.getDouble(1));
    long count = Math.max(1, row.getLong(0));
    row.setLong(row.getLong(3) != 0 ? quantile.getEndIndex(count) : quantile.getStartIndex(count));
  }

  private static void interpolateValues(Row row) {
    VectorBuilder bounds = VectorBuilder.create(row.getType(2));
    bounds.appendRange(row.getVector(2), row.getRowIndex(), 1);
    bounds.appendRange(row.getVector(3), row.getRowIndex(), 1);
    VectorBuilder result = VectorBuilder.create(row.getResultType());
    new Quantile(row.getType(2), /* isContinuous= */ true, row.getDouble(1))
        .appendResult(row.getLong(0), bounds.build(), 0, 1, result);
    row.setValue(Values.getValue(row.getResultType(), result.build(), 0));
  }
}
