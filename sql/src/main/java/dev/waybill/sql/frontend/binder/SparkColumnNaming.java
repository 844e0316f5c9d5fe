package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Type;
import dev.waybill.function.spark.SparkText;
import dev.waybill.function.spark.SparkTypes;
import dev.waybill.sql.frontend.parser.SqlParser;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentContext;
import dev.waybill.sql.frontend.parser.SqlParser.BetweenContext;
import dev.waybill.sql.frontend.parser.SqlParser.BinaryContext;
import dev.waybill.sql.frontend.parser.SqlParser.BooleanLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.CaseContext;
import dev.waybill.sql.frontend.parser.SqlParser.CastContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.ComparisonContext;
import dev.waybill.sql.frontend.parser.SqlParser.ConjunctionContext;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.DistinctFromContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExtractContext;
import dev.waybill.sql.frontend.parser.SqlParser.FieldAccessContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.InContext;
import dev.waybill.sql.frontend.parser.SqlParser.LikeContext;
import dev.waybill.sql.frontend.parser.SqlParser.MultiUnitIntervalContext;
import dev.waybill.sql.frontend.parser.SqlParser.NegationContext;
import dev.waybill.sql.frontend.parser.SqlParser.NullLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.NullTestContext;
import dev.waybill.sql.frontend.parser.SqlParser.NumberLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.PostfixCastContext;
import dev.waybill.sql.frontend.parser.SqlParser.PredicateContext;
import dev.waybill.sql.frontend.parser.SqlParser.ScalarSubqueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.StringLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.SubscriptContext;
import dev.waybill.sql.frontend.parser.SqlParser.TypedLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.UnaryContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * Names a select item without an alias. Literals, fields, operators and plain calls have Spark's
 * names; any other expression is named by its text.
 *
 * @param isColumn tests the parts of a name. Those after a column are fields
 */
record SparkColumnNaming(Predicate<List<String>> isColumn) {
  private static final String LAMBDA_PARAMETER = "namedlambdavariable()";

  String formatItem(ParserRuleContext expression) {
    ParserRuleContext node = Syntax.unwrapExpression(expression);
    boolean isCast = node instanceof CastContext || node instanceof PostfixCastContext;
    return (isCast
                    ? Syntax.unwrapExpression(node.getRuleContext(ParserRuleContext.class, 0))
                    : node)
                instanceof ColumnReferenceContext column
            && !(isCast && selectsField(Syntax.getNameParts(column.name())))
        ? formatName(Syntax.getNameParts(column.name()).getLast())
        : formatExpression(node);
  }

  /** Omits the table, and retains the path of a field. */
  private String formatReference(List<String> parts) {
    return formatName(String.join(".", parts.subList(findColumnIndex(parts), parts.size())));
  }

  private boolean selectsField(List<String> parts) {
    return findColumnIndex(parts) < parts.size() - 1;
  }

  private int findColumnIndex(List<String> parts) {
    for (int index = parts.size() - 1; index >= 0 && parts.size() > 1; index--) {
      if (isColumn.test(parts.subList(0, index + 1))) {
        return index;
      }
    }
    return parts.size() - 1;
  }

  private static String formatName(String name) {
    return name.replaceFirst("^current_(date|timestamp)$", "$0()");
  }

  String formatExpression(ParserRuleContext expression) {
    return switch (Syntax.unwrapExpression(expression)) {
      case ColumnReferenceContext reference when Syntax.isLambdaParameter(reference) ->
          Stream.concat(
                  Stream.of(LAMBDA_PARAMETER),
                  Syntax.getNameParts(reference.name()).stream().skip(1))
              .collect(Collectors.joining("."));
      case ColumnReferenceContext reference ->
          formatReference(Syntax.getNameParts(reference.name()));
      case StringLiteralContext string when string.getText().length() > 2 ->
          Syntax.getStringValue(string.string());
      case NumberLiteralContext number -> SparkLiterals.parseNumber(number.getText()).toString();
      case NullLiteralContext _ -> "NULL";
      case BooleanLiteralContext bool -> Syntax.foldCase(bool.getText());
      case TypedLiteralContext literal ->
          toUpperCase(
                  literal.typeName().getText()
                      + " '"
                      + Syntax.getStringValue(literal.string())
                      + "'")
              .replaceFirst("^X ", "X");
      case MultiUnitIntervalContext interval ->
          SparkText.formatInterval(SparkLiterals.bindInterval(interval));
      case CastContext cast ->
          formatCast(cast.getStart().getText(), cast.expression(), cast.dataType());
      case PostfixCastContext cast -> formatCast("CAST", cast.value(), cast.dataType());
      case UnaryContext unary
          when unary.operator.getText().equals("-")
              && unary.value() instanceof NumberLiteralContext ->
          SparkLiterals.parseNumber(unary.getText()).toString();
      case UnaryContext unary when unary.BIT_NOT() != null ->
          unary.operator.getText() + formatExpression(unary.value());
      case UnaryContext unary ->
          "(%s %s)".formatted(unary.operator.getText(), formatExpression(unary.value()));
      case BinaryContext binary ->
          formatOperation(Syntax.foldCase(binary.operator.getText()), binary.value());
      case ExpressionContext or -> formatOperation("OR", or.conjunction());
      case ConjunctionContext and -> formatOperation("AND", and.predicate());
      case NullTestContext test ->
          "(%s IS %sNULL)"
              .formatted(formatExpression(test.predicate()), test.NOT() == null ? "" : "NOT ");
      case PredicateContext predicate ->
          (predicate.getToken(SqlParser.NOT, 0) != null)
                  == (predicate instanceof DistinctFromContext)
              ? formatPredicate(predicate)
              : "(NOT " + formatPredicate(predicate) + ")";
      case CaseContext syntax -> formatCase(syntax);
      case FieldAccessContext access ->
          formatExpression(access.value()) + "." + Syntax.getIdentifier(access.label());
      case SubscriptContext subscript when subscript.first != null ->
          "%s[%s]"
              .formatted(formatExpression(subscript.value()), formatExpression(subscript.first));
      case ExtractContext extract ->
          "extract(%s FROM %s)"
              .formatted(
                  Syntax.getIdentifier(extract.label()), formatExpression(extract.expression()));
      case ScalarSubqueryContext _ -> "scalarsubquery()";
      case FunctionCallContext call when call.over() == null && call.withinGroup() == null ->
          formatCall(call)
              + (call.filterClause() == null
                  ? ""
                  : " FILTER (WHERE " + formatExpression(call.filterClause().expression()) + ")");
      case ParserRuleContext node -> formatSource(node);
    };
  }

  private String formatPredicate(PredicateContext predicate) {
    return switch (predicate) {
      case NegationContext negation -> formatExpression(negation.predicate());
      case ComparisonContext comparison ->
          formatOperation(
              comparison.comparator().getText().replace("==", "="), comparison.predicate());
      case DistinctFromContext distinct -> formatOperation("<=>", distinct.predicate());
      case BetweenContext _ ->
          "between" + formatList(predicate.getRuleContexts(ParserRuleContext.class));
      case LikeContext like when like.RLIKE() != null ->
          "RLIKE" + formatList(like.getRuleContexts(ParserRuleContext.class));
      case LikeContext like when like.LIKE() != null && like.ESCAPE() == null ->
          formatExpression(like.predicate()) + " LIKE " + formatExpression(like.value(0));
      case InContext in ->
          "(%s IN %s)"
              .formatted(
                  formatExpression(in.predicate()),
                  in.query() != null ? "(listquery())" : formatList(in.expressions().expression()));
      default -> formatSource(predicate);
    };
  }

  private String formatCall(FunctionCallContext call) {
    String name = Syntax.getLowerCaseIdentifier(call.functionName());
    List<String> arguments =
        Lists.map(
            Syntax.getArguments(call.arguments()),
            argument ->
                argument.getChild(0) instanceof ExpressionContext value
                    ? formatExpression(value)
                    : argument.lambdaParameters() == null
                        ? formatSource(argument)
                        : formatLambda(argument));
    return SparkCallNaming.formatCall(name, call.DISTINCT() != null, arguments);
  }

  private String formatLambda(ArgumentContext lambda) {
    return "lambdafunction(%s%s)"
        .formatted(
            formatExpression(lambda.expression()),
            (", " + LAMBDA_PARAMETER).repeat(lambda.lambdaParameters().identifier().size()));
  }

  private String formatCase(CaseContext syntax) {
    return syntax.whenClause().stream()
        .map(clause ->
            " WHEN %s THEN %s"
                .formatted(
                    syntax.operand == null
                        ? formatExpression(clause.expression(0))
                        : formatOperation("=", List.of(syntax.operand, clause.expression(0))),
                    formatExpression(clause.expression(1))))
        .collect(
            Collectors.joining(
                "",
                "CASE",
                syntax.otherwise == null
                    ? " END"
                    : " ELSE " + formatExpression(syntax.otherwise) + " END"));
  }

  private String formatCast(String keyword, ParserRuleContext value, DataTypeContext type) {
    return formatCast(keyword, formatExpression(value), SparkTypeNames.resolveDataType(type));
  }

  /** A cast to a nested type does not appear in the name. */
  static String formatCast(String keyword, String value, Type type) {
    return type.isNested()
        ? value
        : "%s(%s AS %s)"
            .formatted(toUpperCase(keyword), value, toUpperCase(SparkTypes.formatType(type)));
  }

  private String formatOperation(String operator, List<? extends ParserRuleContext> operands) {
    return operands.stream()
        .map(this::formatExpression)
        .reduce((left, right) ->
            switch (operator) {
              case "||" -> "concat(%s, %s)".formatted(left, right);
              case "<>", "!=" -> "(NOT (%s = %s))".formatted(left, right);
              default -> "(%s %s %s)".formatted(left, operator, right);
            })
        .orElseThrow();
  }

  private String formatList(List<? extends ParserRuleContext> values) {
    return values.stream().map(this::formatExpression).collect(Collectors.joining(", ", "(", ")"));
  }

  private static String formatSource(ParserRuleContext node) {
    return Syntax.getSourceText(node).replaceAll("\\s+", " ");
  }

  private static String toUpperCase(String text) {
    return text.toUpperCase(Locale.ROOT);
  }
}
