package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.sql.frontend.parser.SqlException.attachPosition;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;

import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Type;
import dev.waybill.function.NumericParameters;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.TypeCoercion;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.frontend.parser.SqlParser.AtTimeZoneContext;
import dev.waybill.sql.frontend.parser.SqlParser.BinaryContext;
import dev.waybill.sql.frontend.parser.SqlParser.BooleanLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.CaseContext;
import dev.waybill.sql.frontend.parser.SqlParser.CastContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.ConjunctionContext;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExistsContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionsContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExtractContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.IntervalLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.ListSubqueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.NullLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.NumberLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.ParameterContext;
import dev.waybill.sql.frontend.parser.SqlParser.PositionContext;
import dev.waybill.sql.frontend.parser.SqlParser.PostfixCastContext;
import dev.waybill.sql.frontend.parser.SqlParser.PredicateContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.ScalarSubqueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.StringLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.SubstringContext;
import dev.waybill.sql.frontend.parser.SqlParser.TrimContext;
import dev.waybill.sql.frontend.parser.SqlParser.TypedLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.UnaryContext;
import dev.waybill.sql.frontend.parser.SqlParser.ValueContext;
import dev.waybill.sql.frontend.parser.SqlParser.WhenClauseContext;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Translates the expressions of one query block. All types come from the function registry. */
final class ExpressionBinder {
  private static final Set<String> ARITHMETIC_OPERATORS =
      Set.of("+", "-", "*", "/", "//", "%", "^", "**");
  private static final Map<String, String> OPERATOR_FUNCTIONS =
      Map.of("**", "^", "^@", "starts_with", "~~", "like", "~~*", "ilike", "@", "abs");
  private static final Pattern UNITLESS_INTERVAL = Pattern.compile("(?<![\\d.:])[\\d.]++$");

  private final QueryBinder queries;
  private final Scope scope;
  private final Predicate<Expression> isShadowed;
  private final @Nullable Predicate<Expression> isGrouped;
  private final boolean recordsReferences;

  ExpressionBinder(QueryBinder queries, Scope scope) {
    this(queries, scope, _ -> false, null, true);
  }

  private ExpressionBinder(
      QueryBinder queries,
      Scope scope,
      Predicate<Expression> isShadowed,
      @Nullable Predicate<Expression> isGrouped,
      boolean recordsReferences) {
    this.queries = queries;
    this.scope = scope;
    this.isShadowed = isShadowed;
    this.isGrouped = isGrouped;
    this.recordsReferences = recordsReferences;
  }

  /** Returns a binder that prefers an alias to the input columns that match {@code predicate}. */
  ExpressionBinder withShadowedColumns(Predicate<Expression> predicate) {
    return new ExpressionBinder(queries, scope, predicate, null, true);
  }

  /**
   * Returns a binder that prefers the input columns within each subexpression that then matches
   * {@code predicate}.
   */
  ExpressionBinder withGroupedExpressions(Predicate<Expression> predicate) {
    return new ExpressionBinder(queries, scope, isShadowed, predicate, true);
  }

  /** Returns a binder for the expressions that are evaluated before aggregation. */
  ExpressionBinder withUngroupedInput() {
    return new ExpressionBinder(queries, scope, _ -> false, null, false);
  }

  QueryBinder getQueries() {
    return queries;
  }

  ExpressionBinder withScope(Scope innerScope) {
    return new ExpressionBinder(queries, innerScope, isShadowed, isGrouped, recordsReferences);
  }

  Scope getScope() {
    return scope;
  }

  BindingState getState() {
    return queries.getState();
  }

  SubqueryBinder createSubqueryBinder() {
    return new SubqueryBinder(queries, scope);
  }

  Expression bindExpression(ParserRuleContext syntax) {
    ParserRuleContext node = Syntax.unwrapExpression(syntax);
    return attachPosition(
        node,
        () -> {
          Optional<Expression> grouped = findGroupedExpression(node);
          Expression expression =
              grouped.isPresent()
                  ? grouped.get()
                  : getState()
                      .getExpansionLimiter()
                      .addNode(
                          node,
                          InlinedCalls.bindCall(this, node)
                              .orElseGet(
                                  () -> getState().getExpressionRules().bindNode(this, node)));
          SqlLimits.checkExpression(expression);
          TypeNames.checkDepth(expression.type());
          if (getState().getOptions().language() == DialectOptions.Language.SPARK) {
            getState()
                .getNullability()
                .recordExpression(node, expression, getState().getOptions().isAnsi());
          }
          // A cast to the same type, which the optimizer removes, marks a key that the statement
          // spells out, and makes a plain string of a CHAR column.
          return !(node instanceof ColumnReferenceContext)
                  && (scope.isDerivedGroupKey(expression)
                      || getState().getCharColumns().isCharColumn(expression))
              ? SpecialForms.createCast(expression, expression.type())
              : expression;
        });
  }

  private Optional<Expression> findGroupedExpression(ParserRuleContext node) {
    if (isGrouped == null
        || !scope.containsAliasedColumn(node)
        || !Syntax.findNodes(node, QueryContext.class).isEmpty()) {
      return Optional.empty();
    }
    try {
      return Optional.of(withUngroupedInput().bindExpression(node)).filter(isGrouped);
    } catch (SqlException _) {
      // The node is invalid for the types of the input columns, but may be valid for those of the
      // aliases.
      return Optional.empty();
    }
  }

  List<Expression> bindExpressions(@Nullable ExpressionsContext list) {
    return list == null ? List.of() : list.expression().stream().map(this::bindExpression).toList();
  }

  /** Returns TRUE for an absent clause. */
  Expression bindCondition(@Nullable ParserRuleContext syntax) {
    if (syntax == null) {
      return Literal.TRUE;
    }
    getState().getParameters().implyType(syntax, Type.BOOLEAN);
    return attachPosition(
        syntax, () -> getState().getDialect().coerce(bindExpression(syntax), Type.BOOLEAN));
  }

  /** Binds an expression in a position where a parameter is preferably a number. */
  Expression bindNumericOperand(ParserRuleContext syntax) {
    return Syntax.unwrapExpression(syntax) instanceof ParameterContext parameter
        ? getState().getParameters().bindNumber(parameter)
        : NumericParameters.convertToNumber(bindExpression(syntax));
  }

  /** Translates {@code node} as the default dialect does. */
  Expression bindNode(ParserRuleContext node) {
    return switch (node) {
      case ExpressionContext or ->
          SpecialForms.createOr(or.conjunction().stream().map(this::bindCondition).toList());
      case ConjunctionContext and ->
          SpecialForms.createAnd(and.predicate().stream().map(this::bindCondition).toList());
      case PredicateContext predicate -> new PredicateBinder(this).bindPredicate(predicate);
      case NumberLiteralContext number -> Constants.parseNumber(number.getText());
      case StringLiteralContext string -> createText(Syntax.getStringValue(string.string()));
      case BooleanLiteralContext bool -> bool.TRUE() != null ? Literal.TRUE : Literal.FALSE;
      case NullLiteralContext _ -> TypeCoercion.UNTYPED_NULL;
      case IntervalLiteralContext interval -> bindInterval(interval);
      case TypedLiteralContext literal ->
          SpecialForms.createCast(
              createText(Syntax.getStringValue(literal.string())),
              TypeNames.resolveTypeName(literal.typeName()));
      case ParameterContext parameter -> getState().getParameters().bindText(parameter);
      case ColumnReferenceContext reference -> bindColumn(reference.name());
      case ScalarSubqueryContext subquery -> createSubqueryBinder().bindScalar(subquery.query());
      case ExistsContext exists -> createSubqueryBinder().bindExists(exists);
      case CaseContext caseSyntax -> bindCase(caseSyntax);
      case CastContext cast when cast.TRY_CAST() != null ->
          SpecialForms.createTryCast(
              bindExpression(cast.expression()), TypeNames.resolveDataType(cast.dataType()));
      case CastContext cast -> bindCast(cast.expression(), cast.dataType());
      case PostfixCastContext cast -> bindCast(cast.value(), cast.dataType());
      case UnaryContext unary -> bindUnary(unary);
      case BinaryContext binary -> bindBinary(binary);
      case FunctionCallContext call -> bindCall(call);
      case ExtractContext extract ->
          resolveCall(
              "date_part",
              createText(Syntax.getLowerCaseIdentifier(extract.label())),
              bindExpression(extract.expression()));
      case PositionContext position ->
          resolveCall(
              "strpos", bindExpression(position.value(1)), bindExpression(position.value(0)));
      case AtTimeZoneContext zone ->
          resolveCall("timezone", bindExpression(zone.value(1)), bindExpression(zone.value(0)));
      case TrimContext trim -> bindTrim(trim);
      case SubstringContext substring -> bindSubstring(substring);
      case ListSubqueryContext subquery -> createSubqueryBinder().bindList(subquery.query());
      default -> new NestedValueBinder(this).bindValue(node);
    };
  }

  private Expression bindCall(FunctionCallContext syntax) {
    Expression specialCall = new SpecialCallBinder(this, syntax).bindCall();
    if (specialCall != null) {
      return specialCall;
    }
    Expression call = new FunctionBinder(this, syntax).bindCall();
    getState()
        .getParameters()
        .implyArgumentTypes(Syntax.getPositionalArguments(syntax.arguments()), call);
    return call;
  }

  /** Resolves a prefix of {@code parts} as a column, and the rest as its fields. */
  Optional<NamedColumn> findColumn(List<String> parts) {
    return scope.resolveName(parts, isShadowed, this::selectField);
  }

  private Expression selectField(Expression container, String name) {
    Expression field = getState().getExpressionRules().selectField(container, name);
    getState().getNullability().recordField(field, container, name);
    return field;
  }

  Optional<Expression> findValue(List<String> parts) {
    return findColumn(parts).map(NamedColumn::getValue);
  }

  Expression bindColumn(NameContext name) {
    List<String> parts = Syntax.getNameParts(name);
    Expression value =
        findValue(parts)
            .or(() -> findTimeKeyword(Syntax.getObjectName(name)))
            .or(() -> InlinedCalls.bindFileMetadata(this, name, parts))
            .orElseThrow(() -> createUnknownColumnError(name, parts));
    if (recordsReferences) {
      scope.recordReference(value, name);
    }
    return value;
  }

  private Optional<Expression> findTimeKeyword(String name) {
    return name.startsWith("current_") || name.startsWith("local")
        ? getState().getExpressionRules().findCurrentTime(name, getState().getSubmissionTime())
        : Optional.empty();
  }

  private SqlException createUnknownColumnError(NameContext name, List<String> parts) {

    Stream<String> candidates =
        scope
            .streamVisibleColumns()
            .filter(column -> !AddedColumns.isAdded(column))
            .map(parts.size() == 1 ? NamedColumn::name : NamedColumn::getQualifiedName);
    return createInvalid(
        name, Suggestions.describeUnknownName("Column", String.join(".", parts), candidates));
  }

  private Expression bindCast(ParserRuleContext value, DataTypeContext typeName) {
    Type type = TypeNames.resolveDataType(typeName);
    getState().getParameters().requireType(value, type);
    return SpecialForms.createExplicitCast(bindExpression(value), type);
  }

  private Expression bindUnary(UnaryContext unary) {
    String operator = unary.operator.getText();
    if (operator.equals("-")
        && Syntax.unwrapExpression(unary.value()) instanceof NumberLiteralContext number) {
      return Constants.parseNumber("-" + number.getText());
    }
    return resolveCall(
        OPERATOR_FUNCTIONS.getOrDefault(operator, operator), bindNumericOperand(unary.value()));
  }

  private Expression bindBinary(BinaryContext binary) {
    String text = binary.operator.getText();
    boolean isNegated = text.startsWith("!");
    String operator = isNegated ? text.substring(1) : text;
    List<Expression> operands = new ArrayList<>();
    for (ValueContext operand : binary.value()) {
      operands.add(
          ARITHMETIC_OPERATORS.contains(operator)
              ? bindNumericOperand(operand)
              : bindExpression(operand));
    }
    Expression result = resolveCall(OPERATOR_FUNCTIONS.getOrDefault(operator, operator), operands);
    if (result.type().isNumeric()) {
      binary
          .value()
          .forEach(operand -> getState().getParameters().implyType(operand, result.type()));
    }
    return isNegated ? resolveCall("not", result) : result;
  }

  private Expression bindCase(CaseContext syntax) {
    Expression operand = syntax.operand == null ? null : bindExpression(syntax.operand);
    List<Expression> arguments = new ArrayList<>();
    for (WhenClauseContext clause : syntax.whenClause()) {
      arguments.add(
          operand == null
              ? bindCondition(clause.expression(0))
              : resolveCall("=", operand, bindExpression(clause.expression(0))));
      arguments.add(bindExpression(clause.expression(1)));
    }
    arguments.add(
        syntax.otherwise == null ? TypeCoercion.UNTYPED_NULL : bindExpression(syntax.otherwise));
    Expression result = SpecialForms.createCase(arguments);
    Stream.concat(
            syntax.whenClause().stream().map(clause -> clause.expression(1)),
            Stream.ofNullable(syntax.otherwise))
        .forEach(branch -> getState().getParameters().implyType(branch, result.type()));
    return result;
  }

  private Expression bindInterval(IntervalLiteralContext syntax) {
    Expression amount =
        syntax.string() != null
            ? createText(Syntax.getStringValue(syntax.string()))
            : bindIntervalAmount(syntax);
    if (syntax.TIME_UNIT() == null) {
      // An unknown unit after the string would otherwise be read as an alias.
      String text = Syntax.getStringValue(syntax.string()).strip();
      if (UNITLESS_INTERVAL.matcher(text).find() && !text.equals("0")) {
        throw createInvalid(
            syntax,
            "INTERVAL '%s' requires a unit: MILLENNIUM, CENTURY, DECADE, YEAR, QUARTER, MONTH, WEEK, DAY, HOUR, MINUTE, SECOND, MILLISECOND or MICROSECOND"
                .formatted(text));
      }
      return SpecialForms.createCast(amount, Type.INTERVAL);
    }
    String unitName = Syntax.foldCase(syntax.TIME_UNIT().getText());
    String unit =
        switch (unitName) {
          case "century", "centuries" -> "centuries";
          case "millennium", "millennia" -> "millennia";
          default -> unitName.replaceFirst("s?$", "s");
        };
    Expression count = TypeCoercion.coerce(amount, Type.DOUBLE);
    return resolveCall(
        "to_" + unit,
        switch (unit) {
          case "seconds", "milliseconds" -> count;
          case "hours", "minutes", "microseconds" ->
              SpecialForms.createCast(resolveCall("trunc", count), Type.BIGINT);
          default -> SpecialForms.createCast(resolveCall("trunc", count), Type.INTEGER);
        });
  }

  private Expression bindIntervalAmount(IntervalLiteralContext syntax) {
    implyNumber(syntax.expression());
    return syntax.expression() != null
        ? bindExpression(syntax.expression())
        : Constants.parseNumber((syntax.sign == null ? "" : "-") + syntax.NUMBER().getText());
  }

  private Expression bindTrim(TrimContext syntax) {
    List<Expression> arguments = new ArrayList<>(bindExpressions(syntax.expressions()));
    if (syntax.characters != null) {
      arguments.add(bindExpression(syntax.characters));
    }
    if (syntax.LEADING() != null) {
      return resolveCall("ltrim", arguments);
    }
    return resolveCall(syntax.TRAILING() != null ? "rtrim" : "trim", arguments);
  }

  private Expression bindSubstring(SubstringContext syntax) {
    implyNumber(syntax.first);
    implyNumber(syntax.length);
    if ((syntax.OVERLAY() == null) != (syntax.placing == null)) {
      throw createInvalid(syntax, "OVERLAY requires PLACING, and SUBSTRING does not accept it");
    }
    List<Expression> arguments = new ArrayList<>(List.of(bindExpression(syntax.input)));
    if (syntax.placing != null) {
      arguments.add(bindExpression(syntax.placing));
    }
    arguments.add(
        syntax.first == null ? Literal.of(Type.INTEGER, 1L) : bindExpression(syntax.first));
    if (syntax.length != null) {
      arguments.add(bindExpression(syntax.length));
    }
    return resolveCall(syntax.OVERLAY() != null ? "overlay" : "substring", arguments);
  }

  private void implyNumber(@Nullable ParserRuleContext syntax) {
    if (syntax != null) {
      getState().getParameters().implyType(syntax, Type.BIGINT);
    }
  }

  private static Literal createText(String text) {
    return Literal.of(Type.VARCHAR, text);
  }
}
