package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.function.spark.library.HigherOrderCall;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.nullability.NullabilityTracker;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.FieldAccessContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.StringLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.SubscriptContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Translates one function call of the Spark dialect. */
record SparkCallBinder(ExpressionBinder binder, FunctionCallContext call) {
  /**
   * The functions whose first of three arguments is a unit without quotes, with their canonical
   * names.
   */
  static final Map<String, String> UNIT_FUNCTIONS =
      Map.of(
          "timestampadd",
          "timestampadd",
          "dateadd",
          "timestampadd",
          "date_add",
          "timestampadd",
          "timestampdiff",
          "timestampdiff",
          "datediff",
          "timestampdiff",
          "date_diff",
          "timestampdiff",
          "timediff",
          "timestampdiff");

  static final Set<String> SESSION_FUNCTIONS =
      Set.of("current_catalog", "current_database", "current_schema");

  Expression bindCall() {
    BindingState state = binder.getState();
    String name = Syntax.getLowerCaseIdentifier(call.functionName());
    return state
        .getQueryRules()
        .bindAggregate(binder, call)
        .or(() ->
            state
                .getExpressionRules()
                .findCurrentTime(name, state.getSubmissionTime())
                .filter(_ -> call.arguments() == null))
        .orElseGet(() -> bindScalarCall(name));
  }

  /** A field has the name of its column, or {@code colN}. */
  static Expression bindStruct(ExpressionBinder binder, List<ExpressionContext> values) {
    List<NamedColumn> fields = new ArrayList<>();
    for (ExpressionContext value : values) {
      String name = getFieldName(value, "col" + (fields.size() + 1));
      fields.add(NamedColumn.of(name, binder.bindExpression(value)));
    }
    return NestedValueBinder.createStruct(fields);
  }

  static String getFieldName(ExpressionContext value, String defaultName) {
    return switch (Syntax.unwrapExpression(value)) {
      case ColumnReferenceContext reference -> Syntax.getNameParts(reference.name()).getLast();
      case FieldAccessContext access -> Syntax.getIdentifier(access.label());
      case SubscriptContext subscript
          when subscript.first != null
              && Syntax.unwrapExpression(subscript.first) instanceof StringLiteralContext key ->
          Syntax.getStringValue(key.string());
      default -> defaultName;
    };
  }

  /** A field has the name of its column, or its index. */
  private Expression bindZip(List<ExpressionContext> arrays) {
    var zip =
        (Call)
            binder
                .getState()
                .getDialect()
                .resolveCall("arrays_zip", Lists.map(arrays, binder::bindExpression));
    List<Field> fields = new ArrayList<>();
    for (Field field : ((StructType) ListType.getElementType(zip.type())).fields()) {
      fields.add(new Field(getFieldName(arrays.get(fields.size()), field.name()), field.type()));
    }
    return new Call(
        zip.function(), zip.arguments(), new ListType(TypeNames.createStructType(fields)));
  }

  /** The call becomes a CASE, whose conditions compare the first of {@code values}. */
  private Expression bindSearchedDecode(List<Expression> values) {
    Expression choice = binder.getState().getDialect().resolveCall("decode", values);
    CharColumns charColumns = binder.getState().getCharColumns();
    return charColumns.isCharColumn(values.getFirst())
        ? Expressions.mapArguments(choice, charColumns::padComparison)
        : choice;
  }

  private Type parseSchema(Expression schema) {
    if (schema.type().equals(Type.VARCHAR)
        && ConstantFolder.foldConstants(schema) instanceof Literal text
        && !text.isNull()) {
      boolean isType = text.text().matches("(?is)\\s*(array|map|struct)\\s*<.*");
      return TypeNames.parseDataType(
          isType ? text.text() : "STRUCT<" + text.text() + " >", binder.getState());
    }
    throw SqlException.createInvalid(call, "The schema of from_json must be a constant string");
  }

  private Expression bindHigherOrderCall(String name) {
    FunctionBinder.rejectAggregateClauses(call);
    List<Expression> values = new ArrayList<>();
    List<HigherOrderCall.Lambda> lambdas = new ArrayList<>();
    for (var argument : Syntax.getArguments(call.arguments())) {
      if (argument.lambdaParameters() != null) {
        var names = argument.lambdaParameters().identifier();
        lambdas.add(
            new HigherOrderCall.Lambda(
                names.size(),
                parameters -> {
                  binder.getState().getNullability().recordParameters(call, parameters);
                  return new LambdaBinder(binder)
                      .bindBody(names, parameters, argument.expression());
                }));
      } else if (lambdas.isEmpty()) {
        values.add(binder.bindExpression(Syntax.getPositionalArgument(argument)));
      } else {
        throw SqlException.createInvalid(
            argument, "This argument of " + name + " must be a lambda");
      }
    }
    BindingState state = binder.getState();
    return new HigherOrderCall(
            state.getDialect(), name, values, lambdas, state.getColumnFactory()::createColumn)
        .bindCall();
  }

  /** Binds a call by which Spark Connect states the nullability of a value. */
  private Expression bindDeclaration(String name) {
    FunctionBinder.rejectAggregateClauses(call);
    List<Expression> values =
        Lists.map(Syntax.getPositionalArguments(call.arguments()), binder::bindExpression);
    if (values.size() != 2) {
      throw SqlException.createInvalid(call, name + " requires 2 arguments");
    }
    Dialect dialect = binder.getState().getDialect();
    return name.equals(NullabilityTracker.DECLARATION_NAME)
        ? values.getFirst()
        : dialect.resolveCall(
            "if",
            dialect.resolveCall("isnull", values.getFirst()),
            TypeCoercion.VOID_NULL,
            values.getLast());
  }

  private Expression bindScalarCall(String name) {
    Dialect dialect = binder.getState().getDialect();
    if (HigherOrderCall.NAMES.contains(name) && Syntax.getArguments(call.arguments()).size() > 1) {
      return bindHigherOrderCall(name);
    } else if (name.equals(PythonCallBinder.ROW_WISE_NAME)
        || name.equals(PythonCallBinder.STREAM_NAME)) {
      return PythonCallBinder.bindCall(binder, call, name);
    } else if (name.equals(NullabilityTracker.DECLARATION_NAME)
        || name.equals(NullabilityTracker.UNLESS_NULL_NAME)) {
      return bindDeclaration(name);
    } else if (SESSION_FUNCTIONS.contains(name) && call.arguments() == null) {
      return Literal.of(
          Type.VARCHAR,
          ShowBinder.splitCurrentSchema(binder.getState())
              .get(name.equals("current_catalog") ? 0 : 1));
    }
    if (!name.equals("struct") && !UNIT_FUNCTIONS.containsKey(name) && !dialect.isFunction(name)) {
      throw SqlException.createUnsupported(call, "The function " + name);
    }
    FunctionBinder.rejectAggregateClauses(call);
    if (name.equals("struct")) {
      return NestedValueBinder.createStruct(SparkArguments.bindFields(binder, call.arguments()));
    } else if (Syntax.getArguments(call.arguments()).stream()
        .anyMatch(argument -> argument.ARGUMENT_STAR() != null)) {
      return dialect.resolveCall(name, SparkArguments.bindValues(binder, call.arguments()));
    }
    List<ExpressionContext> arguments = Syntax.getPositionalArguments(call.arguments());
    if (name.equals("from_json") && arguments.size() > 1) {
      List<Expression> values = new ArrayList<>(Lists.map(arguments, binder::bindExpression));
      values.set(1, Literal.of(parseSchema(values.get(1)), null));
      return dialect.resolveCall(name, values);
    } else if (name.equals("equal_null")) {
      return dialect.resolveCall(
          name,
          binder
              .getState()
              .getCharColumns()
              .padOperands(new SparkPredicateBinder(binder, dialect).bindOperands(arguments)));
    } else if (name.equals("nullif")) {
      return dialect.resolveCall(
          name, new SparkPredicateBinder(binder, dialect).bindOperands(arguments));
    } else if (name.equals("decode") && arguments.size() > 2) {
      return bindSearchedDecode(Lists.map(arguments, binder::bindExpression));
    } else if (name.equals("arrays_zip")) {
      return bindZip(arguments);
    } else if (name.equals("unix_timestamp") && arguments.isEmpty()) {
      return dialect.resolveCall(
          name, Literal.of(Type.TIMESTAMPTZ, binder.getState().getSubmissionTime().instant()));
    }
    String unitFunction = UNIT_FUNCTIONS.get(name);
    return unitFunction != null && arguments.size() == 3
        ? dialect.resolveCall(
            unitFunction,
            Literal.of(Type.VARCHAR, arguments.getFirst().getText()),
            binder.bindExpression(arguments.get(1)),
            binder.bindExpression(arguments.get(2)))
        : dialect.resolveCall(name, Lists.map(arguments, binder::bindExpression));
  }
}
