package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;

import com.google.common.collect.Streams;
import dev.waybill.common.type.Type;
import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentContext;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentsContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnDefinitionContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateFunctionContext;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionParameterContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.StatementParser;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.TableReferences;
import dev.waybill.sql.frontend.parser.ViewDefinition;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * A function of {@code CREATE FUNCTION ... RETURN}. The catalog stores its statement like the query
 * of a view, and each call inlines it.
 */
record StoredFunction(String name, ViewDefinition definition, CreateFunctionContext syntax) {
  static Optional<StoredFunction> findFunction(BindingState state, String name) {
    if (InlinedCalls.isBuiltIn(state, name)) {
      return Optional.empty();
    }
    return Optional.ofNullable(
            state.findViewText(state.resolveName(name + TableReferences.FUNCTION_SUFFIX)))
        .map(ViewDefinition::decodeText)
        .flatMap(view ->
            StatementParser.parseStatement(view.queryText(), view.dialect())
                    instanceof CreateFunctionContext syntax
                ? Optional.of(
                    new StoredFunction(
                        state.resolveName(name + TableReferences.FUNCTION_SUFFIX), view, syntax))
                : Optional.empty());
  }

  /** Throws unless the body is valid for arguments of the declared types. */
  void checkDefinition(QueryBinder queries) {
    BindingState state = queries.getState();
    if (InlinedCalls.isBuiltIn(
        state, Syntax.foldCase(Syntax.getNameParts(syntax.name()).getLast()))) {
      throw createInvalid(
          syntax.name(), "A built-in function has the name " + Syntax.getObjectName(syntax.name()));
    }
    List<Column> columns =
        Lists.map(
            syntax.functionParameter(),
            parameter ->
                state.getColumnFactory().createColumn(resolveType(state, parameter.dataType())));
    var scope =
        new Scope(null, new Relation(new ConstantRows(List.of(), columns), List.of(), List.of()));
    var binder = new ExpressionBinder(queries, scope);
    Set<String> names = new HashSet<>();
    for (FunctionParameterContext parameter : syntax.functionParameter()) {
      if (!names.add(Syntax.getLowerCaseIdentifier(parameter.identifier()))) {
        throw createInvalid(
            parameter, "The function already has a parameter " + parameter.identifier().getText());
      } else if (parameter.expression() != null) {
        var _ =
            convertValue(
                state, binder.bindExpression(parameter.expression()), parameter.dataType());
      }
    }
    if (syntax.TABLE() != null) {
      var _ = bindTableBody(binder, List.copyOf(columns));
    } else {
      // This refuses an aggregate or a window, which would apply to the rows of the caller.
      var _ =
          new PlanBuilder(state, scope)
              .resolveExpression(bindScalarBody(binder, List.copyOf(columns)));
    }
  }

  Expression bindScalarCall(ExpressionBinder binder, FunctionCallContext call) {
    if (syntax.TABLE() != null) {
      throw createInvalid(
          call, "The function %s returns a table; call it in FROM".formatted(getDisplayName()));
    }
    List<Expression> arguments = bindArguments(binder, call.arguments(), call);
    return locateErrors(call, () -> bindScalarBody(binder, arguments));
  }

  Relation bindTableCall(ExpressionBinder binder, FunctionTableContext call) {
    if (syntax.TABLE() == null) {
      throw createInvalid(
          call, "The function %s returns a value, not a table".formatted(getDisplayName()));
    }
    List<Expression> arguments = bindArguments(binder, call.arguments(), call);
    return locateErrors(call, () -> bindTableBody(binder, arguments));
  }

  private List<Expression> bindArguments(
      ExpressionBinder binder, @Nullable ArgumentsContext list, ParserRuleContext call) {
    List<String> names =
        Lists.map(
            syntax.functionParameter(),
            parameter -> Syntax.getLowerCaseIdentifier(parameter.identifier()));
    Map<Integer, Expression> values = new HashMap<>();
    for (ArgumentContext argument : Syntax.getArguments(list)) {
      int index =
          argument.label() == null
              ? values.size()
              : names.indexOf(Syntax.getLowerCaseIdentifier(argument.label()));
      ExpressionContext value =
          argument.label() == null ? Syntax.getPositionalArgument(argument) : argument.expression();
      if (index < 0
          || index >= names.size()
          || values.put(index, binder.bindExpression(value)) != null) {
        throw createInvalid(
            argument,
            "The function %s takes the arguments %s, each once".formatted(getDisplayName(), names));
      }
    }
    List<Expression> arguments = new ArrayList<>();
    for (FunctionParameterContext parameter : syntax.functionParameter()) {
      Expression value = values.get(arguments.size());
      if (value == null && parameter.expression() == null) {
        throw createInvalid(
            call,
            "The function %s requires the argument %s"
                .formatted(getDisplayName(), names.get(arguments.size())));
      } else if (value != null
          && !Syntax.findNodes(syntax, QueryContext.class).isEmpty()
          && Expressions.findColumns(value).stream()
              .anyMatch(column -> binder.getScope().getDeferredValue(column) != null)) {
        throw SqlException.createUnsupported(
            call,
            "An aggregate, subquery or random value as the argument of a function with a query");
      }
      arguments.add(
          binder
              .getState()
              .bindInView(
                  definition,
                  () ->
                      convertValue(
                          binder.getState(),
                          value != null
                              ? value
                              : binder
                                  .withScope(binder.getScope().enterFunction(List.of()))
                                  .bindExpression(parameter.expression()),
                          parameter.dataType())));
    }
    return arguments;
  }

  private Expression bindScalarBody(ExpressionBinder binder, List<Expression> arguments) {
    return bindBody(
        binder,
        arguments,
        bodyBinder -> {
          Expression value =
              syntax.expression() != null
                  ? bodyBinder.bindExpression(syntax.expression())
                  : bodyBinder.bindExpression(parseSubquery());
          return syntax.dataType() == null
              ? value
              : convertValue(binder.getState(), value, syntax.dataType());
        });
  }

  private ExpressionContext parseSubquery() {
    String text = "SELECT (" + Syntax.getSourceText(syntax.query()) + ")";
    return Syntax.findNodes(
            StatementParser.parseStatement(text, definition.dialect()), ExpressionContext.class)
        .getFirst();
  }

  private Relation bindTableBody(ExpressionBinder binder, List<Expression> arguments) {
    if (syntax.query() == null) {
      throw createInvalid(syntax, "A function that returns a table requires a query");
    }
    return bindBody(
        binder,
        arguments,
        bodyBinder -> {
          Relation rows = binder.getQueries().bindQuery(syntax.query(), bodyBinder.getScope());
          if (syntax.columnDefinitions() == null) {
            return rows;
          }
          List<ColumnDefinitionContext> declared = syntax.columnDefinitions().columnDefinition();
          if (declared.size() != rows.columns().size()) {
            throw createInvalid(
                syntax.query(),
                "The query has %d columns instead of %d"
                    .formatted(rows.columns().size(), declared.size()));
          }
          List<NamedColumn> columns =
              Streams.zip(
                      declared.stream(),
                      rows.getValues().stream(),
                      (column, value) ->
                          NamedColumn.of(
                              Syntax.getIdentifier(column.identifier()),
                              convertValue(binder.getState(), value, column.dataType())))
                  .toList();
          return new Relation(rows.plan(), columns, rows.ordering());
        });
  }

  private <T> T bindBody(
      ExpressionBinder binder,
      List<Expression> arguments,
      Function<ExpressionBinder, T> bodyBinder) {
    BindingState state = binder.getState();
    String qualifier = Syntax.foldCase(Syntax.getNameParts(syntax.name()).getLast());
    List<NamedColumn> parameters =
        Streams.zip(
                syntax.functionParameter().stream()
                    .map(parameter -> Syntax.getIdentifier(parameter.identifier())),
                arguments.stream(),
                (parameterName, value) ->
                    NamedColumn.of(parameterName, value).withName(qualifier, parameterName))
            .toList();
    if (!state.getActiveFunctions().add(name)) {
      throw createInvalid(
          syntax.name(), "The function %s calls itself".formatted(getDisplayName()));
    }
    try {
      return state.bindInView(
          definition,
          () ->
              bodyBinder.apply(
                  binder
                      .withUngroupedInput()
                      .withScope(binder.getScope().enterFunction(parameters))));
    } finally {
      state.getActiveFunctions().remove(name);
    }
  }

  /** The cast also keeps a literal from being untyped. */
  private static Expression convertValue(
      BindingState state, Expression value, DataTypeContext syntax) {
    Type type = resolveType(state, syntax);
    return SpecialForms.createCast(state.getDialect().coerce(value, type), type);
  }

  private static Type resolveType(BindingState state, DataTypeContext syntax) {
    return SqlException.attachPosition(
        syntax, () -> state.getExpressionRules().resolveDataType(syntax));
  }

  private <T> T locateErrors(ParserRuleContext call, Supplier<T> binder) {
    try {
      return binder.get();
    } catch (SqlException e) {
      throw new SqlException(
          e.getCode(),
          call.getStart(),
          "In function %s, %s".formatted(getDisplayName(), e.getMessage()));
    }
  }

  private String getDisplayName() {
    return Syntax.getObjectName(syntax.name());
  }
}
