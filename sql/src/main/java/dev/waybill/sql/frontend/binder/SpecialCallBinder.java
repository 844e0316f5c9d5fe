package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;

import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.function.Closures;
import dev.waybill.function.json.JsonStructures;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Translates the calls whose arguments are not just values: lambdas, names, types, UNNEST and TRY.
 */
final class SpecialCallBinder {
  private final ExpressionBinder binder;
  private final FunctionCallContext call;
  private final String name;

  SpecialCallBinder(ExpressionBinder binder, FunctionCallContext call) {
    this.binder = binder;
    this.call = call;
    this.name = Syntax.getLowerCaseIdentifier(call.functionName());
  }

  /** Returns null for a call of any other function. */
  @Nullable Expression bindCall() {
    Expression result =
        switch (name) {
          case "unnest" -> new UnnestBinder(binder).bindValue(call);
          case "generate_subscripts" ->
              new UnnestBinder(binder)
                  .deferElement(
                      resolveCall(
                          "generate_series",
                          Literal.of(Type.BIGINT, 1L),
                          resolveCall(CoreFunction.LIST_LENGTH, bindArguments(2))),
                      call);
          case "try" -> Closures.createTry(bindArguments(1).getFirst());
          case "struct_pack" -> NestedValueBinder.createStruct(bindFields(0));
          case "struct_insert", "struct_update" -> bindStructChange();
          case "from_json", "json_transform", "from_json_strict", "json_transform_strict" -> {
            List<Expression> arguments = bindArguments(2);
            Literal structure =
                Constants.evaluateConstant(
                    binder.getState().getDialect(),
                    arguments.getLast(),
                    Type.VARCHAR,
                    "The structure of " + name);
            yield resolveCall(
                name,
                arguments.getFirst(),
                Literal.of(
                    JsonStructures.parseType(
                        structure.text(), text -> TypeNames.parseDataType(text, binder.getState())),
                    null));
          }
          default ->
              Syntax.isHigherOrderFunction(name)
                  ? new LambdaBinder(binder).bindCall(name, call)
                  : null;
        };
    if (result != null) {
      FunctionBinder.rejectAggregateClauses(call);
    }
    return result;
  }

  private List<Expression> bindArguments(int expectedCount) {
    List<ExpressionContext> arguments = Syntax.getPositionalArguments(call.arguments());
    if (arguments.size() != expectedCount) {
      throw createInvalid(
          call,
          "%s has %d arguments; expected %d".formatted(name, arguments.size(), expectedCount));
    }
    return Lists.map(arguments, binder::bindExpression);
  }

  private Expression bindStructChange() {
    Expression struct =
        call.arguments() == null
            ? null
            : binder.bindExpression(Syntax.getPositionalArgument(call.arguments().argument(0)));
    if (struct == null || !(struct.type() instanceof StructType type)) {
      throw createInvalid(call, "The first argument of %s must be a STRUCT".formatted(name));
    }
    List<NamedColumn> fields = new ArrayList<>(NestedValueBinder.listFields(struct));
    for (NamedColumn field : bindFields(1)) {
      int index = name.equals("struct_update") ? type.findField(field.name()) : -1;
      if (index < 0) {
        fields.add(field);
      } else {
        fields.set(index, field);
      }
    }
    return NestedValueBinder.createStruct(fields);
  }

  private List<NamedColumn> bindFields(int skippedCount) {
    return Syntax.getArguments(call.arguments()).stream()
        .skip(skippedCount)
        .map(argument ->
            NamedColumn.of(getFieldName(argument), binder.bindExpression(argument.expression())))
        .toList();
  }

  private String getFieldName(ArgumentContext argument) {
    if (argument.label() != null) {
      return Syntax.getIdentifier(argument.label());
    } else if (Syntax.unwrapExpression(Syntax.getPositionalArgument(argument))
        instanceof ColumnReferenceContext reference) {
      return Syntax.getNameParts(reference.name()).getLast();
    }
    throw createInvalid(argument, "A field of %s requires a name: name := value".formatted(name));
  }
}
