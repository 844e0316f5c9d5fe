package dev.waybill.function.json;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.common.vector.StringVector;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.RowKernel;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm.Form;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Builds and merges the calls of JSON functions. Such a call receives {@code json_index(text)}
 * after its text, so calls on one text share its parse as a common subexpression.
 */
public final class JsonCalls {
  private JsonCalls() {}

  /** Returns the first two arguments of a call on {@code text}. */
  public static List<Expression> indexText(Expression text) {
    return List.of(text, new Call(CoreFunction.JSON_INDEX, List.of(text), Type.VARBINARY));
  }

  /**
   * Returns the index for a statement that calls {@code json_index} itself. The bytes of a shared
   * index also depend on the preceding rows.
   */
  public static Expression createStandaloneIndex(Expression text) {
    return new Call(CoreFunction.JSON_INDEX, List.of(text, Literal.TRUE), Type.VARBINARY);
  }

  public static Kernel createIndexKernel(Call call) {
    return isSharedIndex(call)
        ? new JsonIndexKernel()
        : new RowKernel(call, true, JsonCalls::writeStandaloneIndex);
  }

  /**
   * Rewrites {@code text::JSON -> 'a' ->> 'b'} to one call on {@code text}. Returns any other call
   * unchanged.
   */
  public static Call mergeCalls(Call call) {
    List<Expression> arguments = call.arguments();
    if (arguments.size() < 2 || !isSharedIndex(arguments.get(1))) {
      return call;
    }
    Expression text = arguments.getFirst();
    // A function that can fail validates its text as the cast to JSON would.
    if (Expressions.isForm(text, Form.CAST)
        && text.arguments().getFirst().type().kind() == TypeKind.VARCHAR
        && (call.function().canFail() || text.type().equals(Type.VARCHAR))) {
      return replaceText(call, arguments.subList(2, arguments.size()));
    }
    // json_exists distinguishes a missing intermediate value (NULL) from a missing last one
    // (FALSE).
    if (Expressions.isCall(text, CoreFunction.JSON_EXTRACT) && !call.type().equals(Type.BOOLEAN)) {
      return findConstantPath(text)
          .flatMap(prefix ->
              findConstantPath(call).flatMap(suffix -> JsonPath.concatenatePaths(prefix, suffix)))
          .map(path -> replaceText(call, List.of(Literal.of(Type.VARCHAR, path))))
          .orElse(call);
    }
    return call;
  }

  private static boolean isSharedIndex(Expression value) {
    return Expressions.isCall(value, CoreFunction.JSON_INDEX) && value.arguments().size() == 1;
  }

  /** The index of a malformed text is empty. */
  private static void writeStandaloneIndex(Row row) {
    var texts = (StringVector) row.getVector(0);
    var index = new ByteOutput();
    JsonIndexer.writeIndex(
        texts.data(), texts.getStart(row.getRowIndex()), texts.getEnd(row.getRowIndex()), index);
    row.setBytes(index);
  }

  /** Replaces the text of {@code call} with the first argument of that text. */
  private static Call replaceText(Call call, List<Expression> paths) {
    Expression text = call.arguments().getFirst().arguments().getFirst();
    return mergeCalls(
        new Call(
            call.function(),
            Stream.concat(indexText(text).stream(), paths.stream()).toList(),
            call.type()));
  }

  private static Optional<String> findConstantPath(Expression call) {
    return call.arguments().getLast() instanceof Literal path
            && path.getValue() instanceof String text
        ? Optional.of(text)
        : Optional.empty();
  }
}
