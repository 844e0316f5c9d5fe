package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.function.NanosecondRange;
import dev.waybill.function.NumericParameters;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.BinaryContext;
import dev.waybill.sql.frontend.parser.SqlParser.BooleanLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.CaseContext;
import dev.waybill.sql.frontend.parser.SqlParser.CastContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.ConjunctionContext;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExistsContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExtractContext;
import dev.waybill.sql.frontend.parser.SqlParser.FieldAccessContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.JsonPathContext;
import dev.waybill.sql.frontend.parser.SqlParser.MultiUnitIntervalContext;
import dev.waybill.sql.frontend.parser.SqlParser.NegationContext;
import dev.waybill.sql.frontend.parser.SqlParser.NullLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.NullTestContext;
import dev.waybill.sql.frontend.parser.SqlParser.NumberLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.ParameterContext;
import dev.waybill.sql.frontend.parser.SqlParser.ParenthesizedContext;
import dev.waybill.sql.frontend.parser.SqlParser.PositionContext;
import dev.waybill.sql.frontend.parser.SqlParser.PostfixCastContext;
import dev.waybill.sql.frontend.parser.SqlParser.PredicateContext;
import dev.waybill.sql.frontend.parser.SqlParser.ScalarSubqueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.StringLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.SubscriptContext;
import dev.waybill.sql.frontend.parser.SqlParser.SubstringContext;
import dev.waybill.sql.frontend.parser.SqlParser.TrimContext;
import dev.waybill.sql.frontend.parser.SqlParser.TruthTestContext;
import dev.waybill.sql.frontend.parser.SqlParser.TypedLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.UnaryContext;
import dev.waybill.sql.frontend.parser.SqlParser.WhenClauseContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.time.InstantSource;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** The expressions of the Spark dialect. Syntax that Spark lacks is refused. */
record SparkExpressionRules(Dialect dialect) implements ExpressionRules {
  @Override
  public Expression bindNode(ExpressionBinder binder, ParserRuleContext node) {
    return switch (node) {
      case ColumnReferenceContext reference
          when reference.getText().equalsIgnoreCase("grouping__id")
              && binder.findValue(List.of("grouping__id")).isEmpty() ->
          FunctionBinder.deferGrouping(binder, List.of(), reference);
      case ColumnReferenceContext _ -> {
        // Beside a decimal, an integer literal has only its own digits, but its alias has all of
        // its type's.
        Expression value = binder.bindNode(node);
        yield value instanceof Literal literal && !literal.isNull() && value.type().isInteger()
            ? dialect.createCast(value, value.type())
            : value;
      }
      case NullLiteralContext _ -> TypeCoercion.VOID_NULL;
      // The default dialect's translation has a negation, which SparkInResults would move inward.
      case TruthTestContext test when test.FALSE() != null -> {
        Expression isFalse =
            dialect.resolveCall("<=>", binder.bindCondition(test.predicate()), Literal.FALSE);
        yield test.NOT() == null ? isFalse : dialect.resolveCall("not", isFalse);
      }
      case ExpressionContext _,
          ConjunctionContext _,
          StringLiteralContext _,
          BooleanLiteralContext _,
          ParameterContext _,
          ScalarSubqueryContext _,
          ExistsContext _,
          NegationContext _,
          NullTestContext _,
          TruthTestContext _ ->
          binder.bindNode(node);
      case PredicateContext predicate ->
          new SparkPredicateBinder(binder, dialect).bindPredicate(predicate);
      case NumberLiteralContext number -> SparkLiterals.parseNumber(number.getText());
      case TypedLiteralContext literal -> SparkLiterals.bindTyped(literal, binder.getState());
      case MultiUnitIntervalContext interval -> SparkLiterals.bindInterval(interval);
      case CaseContext syntax -> bindCase(binder, syntax);
      case CastContext cast when cast.TRY_CAST() != null ->
          dialect.createTryCast(
              binder.bindExpression(cast.expression()), resolveDataType(cast.dataType()));
      case CastContext cast -> bindCast(binder, cast.expression(), cast.dataType());
      case PostfixCastContext cast -> bindCast(binder, cast.value(), cast.dataType());
      case UnaryContext unary
          when unary.operator.getText().equals("-")
              && unary.value() instanceof NumberLiteralContext ->
          SparkLiterals.parseNumber(unary.getText());
      case UnaryContext unary -> bindCall(binder, unary.operator.getText(), unary.value());
      case BinaryContext binary when binary.operator.getText().matches("[+*]") ->
          bindCommutative(binder, binary);
      case BinaryContext binary ->
          bindCall(
              binder,
              binary.CONCATENATION() != null
                  ? "concat"
                  : Syntax.foldCase(binary.operator.getText()),
              binary.value(0),
              binary.value(1));
      case FunctionCallContext call -> new SparkCallBinder(binder, call).bindCall();
      case JsonPathContext path ->
          dialect.resolveCall(
              "get_json_object",
              binder.bindExpression(path.value()),
              Literal.of(
                  Type.VARCHAR,
                  path.JSON_PATH()
                      .getText()
                      .replaceFirst("^:(?=\\w)", ":.")
                      .replaceFirst(":", "\\$")));
      case ExtractContext extract ->
          dialect.resolveCall(
              "extract",
              Literal.of(Type.VARCHAR, Syntax.getIdentifier(extract.label())),
              binder.bindExpression(extract.expression()));
      case PositionContext position ->
          bindCall(binder, "position", position.value(0), position.value(1));
      case TrimContext trim -> bindTrim(binder, trim);
      case SubstringContext syntax when syntax.first != null ->
          bindCall(
              binder,
              Syntax.foldCase(syntax.getStart().getText()),
              syntax.input,
              syntax.placing,
              syntax.first,
              syntax.length);
      case ParenthesizedContext row when row.ROW() == null ->
          SparkCallBinder.bindStruct(binder, row.expressions().expression());
      case SubscriptContext subscript when subscript.COLON().isEmpty() ->
          bindCall(binder, "[]", subscript.value(), subscript.first);
      case FieldAccessContext access ->
          selectField(binder.bindExpression(access.value()), Syntax.getIdentifier(access.label()));
      default -> throw createSyntaxError(node);
    };
  }

  @Override
  public Expression selectField(Expression value, String name) {
    return value.type() instanceof StructType
        ? NestedValueBinder.selectField(value, name)
        : dialect.resolveCall("[]", value, Literal.of(Type.VARCHAR, name));
  }

  @Override
  public Type resolveDataType(DataTypeContext syntax) {
    return SparkTypeNames.resolveDataType(syntax);
  }

  @Override
  public Optional<Expression> findCurrentTime(String name, InstantSource submissionTime) {
    Supplier<LocalDateTime> time =
        () -> LocalDateTime.ofInstant(submissionTime.instant(), dialect.getZone());
    return Optional.ofNullable(
        switch (name) {
          case "now", "current_timestamp" -> Literal.of(Type.TIMESTAMPTZ, submissionTime.instant());
          case "localtimestamp" -> Literal.of(Type.TIMESTAMP, time.get());
          case "current_date", "curdate" -> Literal.of(Type.DATE, time.get().toLocalDate());
          default -> null;
        });
  }

  static SqlException createSyntaxError(ParserRuleContext node) {
    return SqlException.createInvalid(
        node, "This expression is not Spark SQL: " + Syntax.getSourceText(node));
  }

  private Expression bindCall(
      ExpressionBinder binder, String name, @Nullable ParserRuleContext... arguments) {
    return dialect.resolveCall(
        name,
        Arrays.stream(arguments).filter(Objects::nonNull).map(binder::bindExpression).toList());
  }

  /** Orders numeric operands, so that {@code 1 + a} matches the group key {@code a + 1}. */
  private Expression bindCommutative(ExpressionBinder binder, BinaryContext syntax) {
    List<Expression> operands =
        NumericParameters.convertToNumbers(Lists.map(syntax.value(), binder::bindExpression));
    boolean isReversed =
        operands.stream().allMatch(operand -> operand.type().isNumeric())
            && operands.getLast() instanceof Column right
            && (operands.getFirst() instanceof Literal
                || (operands.getFirst() instanceof Column left && left.id() > right.id()));
    return dialect.resolveCall(
        syntax.operator.getText(), isReversed ? operands.reversed() : operands);
  }

  private Expression bindCast(
      ExpressionBinder binder, ParserRuleContext operand, DataTypeContext typeName) {
    Type type = resolveDataType(typeName);
    binder.getState().getParameters().requireType(operand, type);
    Expression value = binder.bindExpression(operand);
    return SparkLiterals.findSpecialValue(value, type, binder.getState())
        .orElseGet(() -> dialect.createCast(value, type));
  }

  private Expression bindTrim(ExpressionBinder binder, TrimContext syntax) {
    List<Expression> arguments = new ArrayList<>(binder.bindExpressions(syntax.expressions()));
    if (syntax.characters != null) {
      arguments.addFirst(binder.bindExpression(syntax.characters));
    }
    String name = syntax.TRAILING() != null ? "rtrim" : "trim";
    return dialect.resolveCall(syntax.LEADING() != null ? "ltrim" : name, arguments);
  }

  private Expression bindCase(ExpressionBinder binder, CaseContext syntax) {
    Expression operand = syntax.operand == null ? null : binder.bindExpression(syntax.operand);
    List<Expression> arguments = new ArrayList<>();
    for (WhenClauseContext clause : syntax.whenClause()) {
      Expression condition = binder.bindExpression(clause.expression(0));
      if (operand != null && NanosecondRange.hasNanoseconds(operand)) {
        condition = SparkLiterals.restoreNanoseconds(clause.expression(0), condition, dialect);
      }
      arguments.add(
          operand == null
              ? condition
              : dialect.resolveCall(
                  "=",
                  binder.getState().getCharColumns().padOperands(List.of(operand, condition))));
      arguments.add(binder.bindExpression(clause.expression(1)));
    }
    arguments.add(
        syntax.otherwise == null
            ? TypeCoercion.VOID_NULL
            : binder.bindExpression(syntax.otherwise));
    return dialect.resolveCall("when", arguments);
  }

  @Override
  public Literal parseNumber(String text) {
    return SparkLiterals.parseNumber(text);
  }
}
