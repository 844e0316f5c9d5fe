package dev.waybill.connect.relation;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.connect.type.DataTypes;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SchemaParser;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.frontend.binder.SparkVocabulary;
import dev.waybill.sql.frontend.parser.SqlParser;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.Expression;

/** Translates a call. The protocol also sends operators and special forms as calls. */
final class CallTranslator {
  private static final Set<String> KEYWORDS =
      IntStream.rangeClosed(1, SqlParser.VOCABULARY.getMaxTokenType())
          .mapToObj(SqlParser.VOCABULARY::getLiteralName)
          .filter(Objects::nonNull)
          .map(literal -> Syntax.foldCase(literal.replace("'", "")))
          .collect(Collectors.toSet());

  private final ExpressionTranslator expressions;
  private final String name;
  private final List<Expression> arguments;
  private final boolean isDistinct;

  CallTranslator(
      ExpressionTranslator expressions,
      String name,
      List<Expression> arguments,
      boolean isDistinct) {
    this.expressions = expressions;
    this.name = Syntax.foldCase(name);
    this.arguments = arguments;
    this.isDistinct = isDistinct;
  }

  Term translateCall() {
    var python = new PythonTranslator(expressions.translation());
    Optional<Term> pythonCall =
        python
            .findFunction(name)
            .map(function -> python.translateCall(expressions, function, arguments));
    if (pythonCall.isPresent()) {
      return pythonCall.get();
    } else if (!SparkVocabulary.isAggregate(name)) {
      return translateFunction();
    }
    return expressions
        .addAggregate(
            inner -> new CallTranslator(inner, name, arguments, isDistinct).translateCall())
        .orElseGet(() -> translateFunction().withTrait(Term.Trait.AGGREGATE, true));
  }

  /** Does not treat the call itself as an aggregate, so that it can have a window. */
  Term translateFunction() {
    expressions.scope().indirectReads().isResolvedLate = true;
    boolean countsRows =
        name.equals("count")
            && !isDistinct
            && arguments.size() == 1
            && isPlainStar(arguments.getFirst());
    List<Term> operands =
        countsRows ? List.of(Term.compose("1", "1", List.of())) : translateArguments();
    return switch (name + "/" + operands.size()) {
      case "or/2" -> formatInfix("OR", Term.Precedence.OR, operands);
      case "and/2" -> formatInfix("AND", Term.Precedence.AND, operands);
      case "==/2", "=/2" -> formatInfix("=", Term.Precedence.PREDICATE, operands);
      case "!=/2" -> negate(formatInfix("=", Term.Precedence.PREDICATE, operands));
      case "</2", "<=/2", ">/2", ">=/2" ->
          formatInfix(
              name,
              Term.Precedence.PREDICATE,
              List.of(relabelBound(operands, 0), relabelBound(operands, 1)));
      case "<=>/2" -> formatInfix(name, Term.Precedence.PREDICATE, operands);
      case "+/2", "-/2" -> formatInfix(name, Term.Precedence.ADDITIVE, operands);
      case "*/2", "//2", "%/2", "div/2" ->
          formatInfix(name, Term.Precedence.MULTIPLICATIVE, operands);
      case "&/2", "|/2", "^/2" ->
          Term.compose(
              "("
                  + String.join(" " + name + " ", Lists.map(operands, CallTranslator::formatValue))
                  + ")",
              "(" + String.join(" " + name + " ", Lists.map(operands, Term::label)) + ")",
              operands);
      case "not/1", "!/1" -> negate(operands.getFirst());
      case "-/1" -> formatPrefix("-", "(- %s)", operands.getFirst());
      case "~/1" -> formatPrefix("~", "~%s", operands.getFirst());
      case "nth_value/3" -> {
        Term call = translateSpecialForm(operands.subList(0, 2));
        String suffix = arguments.getLast().getLiteral().getBoolean() ? " ignore nulls" : "";
        yield Term.compose(call.sql() + suffix, call.label() + suffix, operands);
      }
      case "mode/2" ->
          arguments.getLast().getLiteral().getBoolean()
              ? Term.compose(
                  "mode() WITHIN GROUP (ORDER BY " + operands.getFirst().sql() + ")",
                  "mode() WITHIN GROUP (ORDER BY " + operands.getFirst().label() + " DESC)",
                  operands)
              : translateSpecialForm(operands.subList(0, 1));
      case "window/2", "window/3", "window/4", "session_window/2" ->
          translateSpecialForm(operands).withName(name).withTrait(Term.Trait.TIME_WINDOW, true);
      // The default index of the pandas API.
      case "distributed_sequence_id/0" ->
          Term.compose("(" + FrameSorter.ORDINAL + " - 1L)", name + "()", List.of());
      case "input_file_name/0" ->
          ObservationTranslator.findFileValue(expressions.scope(), name + "()")
              .orElseGet(() -> translateSpecialForm(operands));
      case "schema_of_json/2" -> throw Refusals.createUnsupported("schema_of_json with options");
      case "current_catalog/0" -> createConstantCall("spark_catalog", name);
      case "current_database/0", "current_schema/0" ->
          createConstantCall(
              Translation.getCurrentDatabase(expressions.translation().getOptions()),
              "current_schema");
      // The client always sends a frequency.
      case "percentile/3" ->
          translateSpecialForm(operands.subList(0, operands.getLast().sql().equals("1") ? 2 : 3));
      case "isnull/1" -> formatNullTest(" IS NULL", operands.getFirst());
      case "isnotnull/1" -> formatNullTest(" IS NOT NULL", operands.getFirst());
      default -> translateSpecialForm(operands);
    };
  }

  /** Spark names a column after it has rounded each decimal that it compares with an integer. */
  private Term relabelBound(List<Term> operands, int index) {
    Term operand = operands.get(index);
    if (!expressions.translation().isInUnaliasedItem()
        || expressions.scope().seesDropped()
        || arguments.size() != 2
        || !arguments.get(index).getLiteral().hasDecimal()
        || !isInteger(operands.get(1 - index))) {
      return operand;
    }
    boolean roundsUp = name.matches(index == 0 ? ">|<=" : "<|>=");
    return operand.withLabel(
        new BigDecimal(arguments.get(index).getLiteral().getDecimal().getValue())
            .setScale(0, roundsUp ? RoundingMode.CEILING : RoundingMode.FLOOR)
            .toPlainString());
  }

  /** Returns false if the input alone does not determine the type, as for a lateral alias. */
  private boolean isInteger(Term operand) {
    try {
      return expressions
          .translation()
          .describeTerm(expressions.scope(), operand)
          .getFirst()
          .type()
          .isInteger();
    } catch (WaybillException e) {
      if (e.getCode() != ErrorCode.INVALID_QUERY) {
        throw e;
      }
      return false;
    }
  }

  private List<Term> translateArguments() {
    if (!name.matches("transform|filter|exists|forall")
        || arguments.size() != 2
        || !arguments.getLast().hasLambdaFunction()) {
      return expressions.translateTerms(arguments);
    }
    Term array = expressions.translateTerm(arguments.getFirst());
    return List.of(
        array, expressions.translateLambda(arguments.getLast().getLambdaFunction(), array));
  }

  private Term translateSpecialForm(List<Term> operands) {
    List<String> values = new ArrayList<>(Lists.map(operands, Term::sql));
    switch (name) {
      case "when" -> {
        return Term.compose(
            formatCase(values), formatCase(Lists.map(operands, Term::label)), operands);
      }
      case "in" -> {
        return formatIn(operands.getFirst(), operands.subList(1, operands.size()));
      }
      case "struct" -> {
        List<String> names =
            IntStream.range(0, operands.size())
                .mapToObj(index -> getFieldName(operands, index, "col" + (index + 1)))
                .toList();
        return Term.compose(
            SqlText.formatStruct(names, values),
            "struct(" + Term.joinLabels(operands) + ")",
            operands);
      }
      case "arrays_zip" ->
          IntStream.range(0, values.size())
              .forEach(index ->
                  values.set(
                      index,
                      nameValue(
                          values.get(index),
                          getFieldName(operands, index, String.valueOf(index)))));
      case "from_json" -> {
        if (arguments.size() > 1 && arguments.get(1).getLiteral().hasString()) {
          values.set(
              1,
              SqlText.quoteString(
                  DataTypes.formatType(
                      DataTypes.decodeType(
                          SchemaParser.parseSchema(arguments.get(1).getLiteral().getString())))));
        }
      }
      default -> {
        if (SparkVocabulary.startsWithUnit(name, values.size())
            && arguments.getFirst().getLiteral().getString().matches("\\w+")) {
          values.set(0, arguments.getFirst().getLiteral().getString());
        }
      }
    }
    return Term.compose(
            formatName(name)
                + "("
                + (isDistinct ? "DISTINCT " : "")
                + String.join(", ", values)
                + ")",
            SparkVocabulary.formatCall(name, isDistinct, Lists.map(operands, Term::label)),
            concatenate(operands, expressions.listImplicitOperands(name)))
        .withTrait(Term.Trait.GENERATOR, SparkVocabulary.isGenerator(name));
  }

  private static Term createConstantCall(String value, String function) {
    return Term.compose(SqlText.quoteString(value), function + "()", List.of());
  }

  private static boolean isPlainStar(Expression argument) {
    return (argument.hasUnresolvedStar() && !argument.getUnresolvedStar().hasUnparsedTarget())
        || argument.getExpressionString().getExpression().strip().equals("*");
  }

  static String formatName(String function) {
    return function.matches("[a-z][a-z0-9_]*")
            && !KEYWORDS.contains(function)
            && !function.equals("rlike")
        ? function
        : SqlText.quoteName(function);
  }

  /**
   * Returns {@code sql} as a field access, from which a struct or {@code arrays_zip} takes {@code
   * fieldName}.
   */
  static String nameValue(String sql, String fieldName) {
    return SqlText.formatStruct(List.of(fieldName), List.of(sql))
        + "."
        + SqlText.quoteName(fieldName);
  }

  private String getFieldName(List<Term> operands, int index, String defaultName) {
    Term operand = operands.get(index);
    if (operand.has(Term.Trait.NAMED)) {
      return operand.name();
    }
    Expression.Literal key =
        arguments.size() == operands.size()
            ? arguments.get(index).getUnresolvedExtractValue().getExtraction().getLiteral()
            : Expression.Literal.getDefaultInstance();
    return key.hasString() ? key.getString() : defaultName;
  }

  private static String formatValue(Term operand) {
    return operand.formatOperand(Term.Precedence.PRIMARY);
  }

  /** Predicates do not associate. The other operators associate to the left. */
  private static Term formatInfix(
      String operator, Term.Precedence precedence, List<Term> operands) {
    Term.Precedence higher = Term.Precedence.values()[precedence.ordinal() + 1];
    Term left = operands.getFirst();
    Term right = operands.getLast();
    return Term.compose(
        left.formatOperand(precedence == Term.Precedence.PREDICATE ? higher : precedence)
            + " "
            + operator
            + " "
            + right.formatOperand(higher),
        precedence,
        "(" + left.label() + " " + operator + " " + right.label() + ")",
        operands);
  }

  private static Term negate(Term operand) {
    return Term.compose(
        "NOT " + formatValue(operand),
        Term.Precedence.PREDICATE,
        "(NOT " + operand.label() + ")",
        List.of(operand));
  }

  private static Term formatPrefix(String operator, String labelTemplate, Term operand) {
    return Term.compose(
        "(" + operator + " " + formatValue(operand) + ")",
        labelTemplate.replace("%s", operand.label()),
        List.of(operand));
  }

  private static Term formatNullTest(String suffix, Term operand) {
    return Term.compose(
        formatValue(operand) + suffix,
        Term.Precedence.PREDICATE,
        "(" + operand.label() + suffix + ")",
        List.of(operand));
  }

  private static Term formatIn(Term value, List<Term> candidates) {
    return Term.compose(
        candidates.isEmpty()
            ? "false"
            : formatValue(value) + " IN (" + Term.joinSql(candidates) + ")",
        Term.Precedence.PREDICATE,
        "(" + value.label() + " IN (" + Term.joinLabels(candidates) + "))",
        concatenate(List.of(value), candidates));
  }

  /** {@code parts} are pairs of a condition and a value, and optionally the default. */
  private static String formatCase(List<String> parts) {
    var text = new StringBuilder("CASE");
    for (int index = 0; index + 1 < parts.size(); index += 2) {
      text.append(" WHEN ").append(parts.get(index)).append(" THEN ").append(parts.get(index + 1));
    }
    return text + (parts.size() % 2 == 1 ? " ELSE " + parts.getLast() : "") + " END";
  }
}
