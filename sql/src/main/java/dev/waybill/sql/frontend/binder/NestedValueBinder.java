package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.FieldAccessContext;
import dev.waybill.sql.frontend.parser.SqlParser.ListContext;
import dev.waybill.sql.frontend.parser.SqlParser.ListLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.MapLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.ParenthesizedContext;
import dev.waybill.sql.frontend.parser.SqlParser.PostfixCastContext;
import dev.waybill.sql.frontend.parser.SqlParser.StructLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.SubscriptContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Translates the literals, field accesses, subscripts and slices of nested values. */
final class NestedValueBinder {
  private final ExpressionBinder binder;

  NestedValueBinder(ExpressionBinder binder) {
    this.binder = binder;
  }

  /** Binds {@code value.name} for a struct, a map or JSON. */
  static Expression selectField(Expression value, String name) {
    Type type = value.type();
    if (type instanceof StructType struct && struct.findField(name) < 0) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          Suggestions.describeUnknownName(
              "Field", name, struct.fields().stream().map(Field::name)));
    } else if (!(type instanceof StructType || type instanceof MapType || type.equals(Type.JSON))) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "Cannot read the field \"%s\" of a %s value; expected STRUCT, MAP or JSON"
              .formatted(name, type));
    }
    return applySubscript(value, Literal.of(Type.VARCHAR, name));
  }

  /** Returns the fields of a STRUCT {@code value}. */
  static List<NamedColumn> listFields(Expression value) {
    var type = (StructType) value.type();
    return IntStream.range(0, type.fields().size())
        .mapToObj(index ->
            NamedColumn.of(
                type.isUnnamed() ? "element" + (index + 1) : type.fields().get(index).name(),
                resolveCall(CoreFunction.STRUCT_FIELD, value, createInteger(index))))
        .toList();
  }

  static Expression createStruct(List<NamedColumn> fields) {
    return new Call(
        CoreFunction.ROW,
        Lists.map(fields, NamedColumn::getValue),
        TypeNames.createStructType(
            Lists.map(
                fields,
                field -> new Field(AddedColumns.getDeclaredName(field), field.getValue().type()))));
  }

  Expression bindValue(ParserRuleContext node) {
    return switch (node) {
      case ListLiteralContext literal -> bindList(literal.list());
      case ParenthesizedContext row ->
          resolveCall(CoreFunction.ROW, binder.bindExpressions(row.expressions()));
      case StructLiteralContext struct ->
          createStruct(
              Lists.map(
                  struct.structEntry(),
                  entry ->
                      NamedColumn.of(
                          Syntax.getIdentifier(entry.label()),
                          binder.bindExpression(entry.expression()))));
      case MapLiteralContext map ->
          resolveCall(CoreFunction.MAP, bindEntryParts(map, 0), bindEntryParts(map, 1));
      case FieldAccessContext access ->
          selectField(binder.bindExpression(access.value()), Syntax.getIdentifier(access.label()));
      case SubscriptContext subscript ->
          subscript.COLON().isEmpty() ? bindSubscript(subscript) : bindSlice(subscript);
      default -> throw new IllegalArgumentException("Unexpected expression: " + node.getClass());
    };
  }

  Expression bindList(ListContext list) {
    return list.comprehension() == null
        ? resolveCall(CoreFunction.LIST_VALUE, binder.bindExpressions(list.expressions()))
        : new LambdaBinder(binder).bindComprehension(list);
  }

  private Expression bindEntryParts(MapLiteralContext map, int partIndex) {
    return resolveCall(
        CoreFunction.LIST_VALUE,
        Lists.map(map.mapEntry(), entry -> binder.bindExpression(entry.expression(partIndex))));
  }

  private Expression bindSubscript(SubscriptContext syntax) {
    if (syntax.first == null) {
      throw createInvalid(syntax, "A subscript requires an index or a key");
    }
    if (syntax.value() instanceof PostfixCastContext) {
      // In x::VARCHAR[2], the brackets belong to the type.
      throw createUnsupported(syntax, "An array type of a fixed size");
    }
    Expression value = binder.bindExpression(syntax.value());
    boolean isIndex = value.type() instanceof ListType || value.type().equals(Type.VARCHAR);
    return applySubscript(
        value, isIndex ? bindIndex(syntax.first) : binder.bindExpression(syntax.first));
  }

  private static Expression applySubscript(Expression value, Expression subscript) {
    Type type = value.type();
    if (type instanceof StructType) {
      return resolveCall("struct_extract", value, subscript);
    } else if (type instanceof MapType) {
      return resolveCall(CoreFunction.MAP_VALUE, value, subscript);
    }
    if (type.equals(Type.JSON)
        && subscript instanceof Literal key
        && key.type().equals(Type.VARCHAR)
        && key.text().matches("\\d+")) {
      // A JSON Pointer selects an element of an array, or a member of an object.
      return resolveCall(
          CoreFunction.JSON_EXTRACT, value, Literal.of(Type.VARCHAR, "/" + key.text()));
    }
    return resolveCall(
        type.equals(Type.JSON) ? CoreFunction.JSON_EXTRACT : CoreFunction.LIST_ELEMENT,
        value,
        subscript);
  }

  private Expression bindSlice(SubscriptContext syntax) {
    Expression step = syntax.step == null ? null : bindIndex(syntax.step);
    List<Expression> arguments =
        List.of(
            binder.bindExpression(syntax.value()),
            bindBound(syntax.first, 1, step),
            bindBound(syntax.last, -1, step));
    return resolveCall(
        "list_slice", step == null ? arguments : concatenate(arguments, List.of(step)));
  }

  /** A negative {@code step} swaps the default bounds. */
  private Expression bindBound(
      @Nullable ExpressionContext syntax, int defaultBound, @Nullable Expression step) {
    if (syntax != null) {
      return bindIndex(syntax);
    }
    return step == null
        ? createInteger(defaultBound)
        : resolveCall(
            "if",
            resolveCall("<", step, createInteger(0)),
            createInteger(-defaultBound),
            createInteger(defaultBound));
  }

  private Expression bindIndex(ExpressionContext syntax) {
    binder.getState().getParameters().implyType(syntax, Type.BIGINT);
    return binder.bindNumericOperand(syntax);
  }

  private static Literal createInteger(long value) {
    return Literal.of(Type.INTEGER, value);
  }
}
