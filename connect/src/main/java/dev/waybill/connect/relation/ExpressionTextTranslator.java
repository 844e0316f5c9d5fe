package dev.waybill.connect.relation;

import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.frontend.binder.SparkVocabulary;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionsContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.NamedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.ParenthesizedContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.StarItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableAliasContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.apache.spark.connect.proto.SQL;
import org.jspecify.annotations.Nullable;

/**
 * Translates the SQL text of {@code expr}, {@code selectExpr} or {@code filter} by replacing its
 * names.
 */
final class ExpressionTextTranslator {
  private final ExpressionTranslator expressions;
  private final List<Term> operands = new ArrayList<>();
  private boolean hasAggregate;
  private boolean hasTimeWindow;

  ExpressionTextTranslator(ExpressionTranslator expressions) {
    this.expressions = expressions;
  }

  List<SelectItem> translateItems(String text) {
    SelectItemContext syntax = SqlText.parseSelectItem(text);
    if (syntax instanceof StarItemContext star) {
      return Lists.map(expandStar(star), SelectItem::of);
    }
    var item = (ExpressionItemContext) syntax;
    ParserRuleContext alias = item.label() != null ? item.label() : item.identifier();
    return List.of(
        new SelectItem(
            translateTerm(item.expression()),
            alias == null
                ? Syntax.getColumnNames(item.columnNames())
                : List.of(Syntax.getIdentifier(alias)),
            null));
  }

  private List<Term> expandStar(StarItemContext star) {
    if (star.replace() != null || star.rename() != null) {
      throw Refusals.createUnsupported("A star with REPLACE or RENAME");
    }
    List<String> excluded =
        star.exclude() == null
            ? List.of()
            : Lists.map(
                star.exclude().name(),
                name -> expressions.resolveName(Syntax.getNameParts(name)).sql());
    List<Term> columns = expandStar(star.name());
    if (!Lists.map(columns, Term::sql).containsAll(excluded)) {
      throw Refusals.createUnsupported("A star that excludes a nested field");
    }
    return Lists.filter(columns, term -> !excluded.contains(term.sql()));
  }

  private List<Term> expandStar(@Nullable NameContext target) {
    return expressions.expandStar(target == null ? List.of() : Syntax.getNameParts(target));
  }

  private Term translateTerm(ParserRuleContext syntax) {
    ParserRuleContext root = Syntax.unwrapExpression(syntax);
    if (root instanceof ColumnReferenceContext reference) {
      return expressions.resolveName(Syntax.getNameParts(reference.name()));
    }
    String sql = SqlText.replaceNodes(root, this::replaceNode);
    return Term.compose(
            sql,
            root instanceof FunctionCallContext ? Term.Precedence.PRIMARY : Term.Precedence.ANY,
            SparkVocabulary.formatExpression(root, this::isColumn),
            operands)
        .withName(SparkVocabulary.formatItem(root, this::isColumn))
        .withTrait(Term.Trait.NAMED, false)
        .withTrait(Term.Trait.AGGREGATE, hasAggregate)
        .withTrait(Term.Trait.TIME_WINDOW, hasTimeWindow)
        .withTrait(
            Term.Trait.GENERATOR,
            root instanceof FunctionCallContext call && SparkVocabulary.isGenerator(getName(call)));
  }

  private boolean isColumn(List<String> parts) {
    return expressions.scope().getAttributes().stream()
        .anyMatch(attribute ->
            attribute.hasName(parts.getLast())
                && attribute.hasQualifier(parts.subList(0, parts.size() - 1)));
  }

  private Optional<String> replaceNode(ParserRuleContext node) {
    return switch (node) {
      case ColumnReferenceContext reference
          when !isUnit(reference) && !Syntax.isLambdaParameter(reference) -> {
        Term value = expressions.resolveName(Syntax.getNameParts(reference.name()));
        yield Optional.of(namesField(reference) ? formatField(value) : addOperand(value));
      }
      case ArgumentContext argument when argument.ARGUMENT_STAR() != null ->
          Optional.of(String.join(", ", Lists.map(expandStar(argument.name()), this::formatField)));
      case FunctionCallContext call when call.over() == null && isAggregate(call) -> {
        Optional<Term> added =
            expressions.addAggregate(
                inner -> new ExpressionTextTranslator(inner).translateTerm(call));
        hasAggregate |= added.isEmpty();
        yield added.map(this::addOperand).or(() -> replacePythonCall(call));
      }
      case FunctionCallContext call -> {
        hasTimeWindow |= getName(call).matches("(session_)?window");
        operands.addAll(expressions.listImplicitOperands(getName(call)));
        yield replacePythonCall(call)
            .or(() ->
                ObservationTranslator.findFileValue(expressions.scope(), getName(call) + "()")
                    .map(this::addOperand));
      }
      case QueryContext query -> Optional.of(translateSubquery(query));
      default -> Optional.empty();
    };
  }

  private boolean isAggregate(FunctionCallContext call) {
    return new PythonTranslator(expressions.translation())
        .findFunction(getName(call))
        .map(PythonTranslator::isAggregate)
        .orElseGet(() -> SparkVocabulary.isAggregate(getName(call)));
  }

  private Optional<String> replacePythonCall(FunctionCallContext call) {
    return new PythonTranslator(expressions.translation())
        .replaceCall(call, argument -> SqlText.replaceNodes(argument, this::replaceNode));
  }

  /** A qualified name refers to the DataFrame if the subquery has no other use of its qualifier. */
  private String translateSubquery(QueryContext query) {
    Set<String> declaredNames =
        Syntax.findNodes(query, TableContext.class).stream()
            .flatMap(table ->
                table.getRuleContext(TableAliasContext.class, 0) instanceof TableAliasContext alias
                    ? Stream.of(Syntax.getIdentifier(alias.identifier()))
                    : table instanceof NamedTableContext named
                        ? Syntax.getNameParts(named.name()).stream()
                        : Stream.empty())
            .map(Syntax::foldCase)
            .collect(Collectors.toSet());
    var statement = new StatementTranslator(expressions.translation(), SQL.getDefaultInstance());
    return SqlText.replaceNodes(
        query,
        node -> {
          if (node instanceof ColumnReferenceContext reference
              && !reference.name().label().isEmpty()) {
            List<String> parts = Syntax.getNameParts(reference.name());
            if (!declaredNames.contains(Syntax.foldCase(parts.getFirst()))
                && expressions.scope().getAttributes().stream()
                    .anyMatch(attribute -> attribute.hasQualifier(parts.subList(0, 1)))) {
              return Optional.of(addOperand(expressions.resolveName(parts)));
            }
          }
          return statement.replaceNode(node);
        });
  }

  private String addOperand(Term term) {
    operands.add(term);
    return term.sql();
  }

  private String formatField(Term value) {
    return CallTranslator.nameValue(addOperand(value), value.name());
  }

  private static String getName(FunctionCallContext call) {
    return Syntax.getLowerCaseIdentifier(call.functionName());
  }

  /**
   * Returns the argument or the list of expressions of which {@code reference} is a whole element.
   */
  private static ParserRuleContext findContainer(ParserRuleContext reference) {
    ParserRuleContext node = reference.getParent();
    while (!(node instanceof ArgumentContext)
        && node.getParent() != null
        && node.getChildCount() == 1) {
      node = node.getParent();
    }
    return node;
  }

  private static boolean isUnit(ColumnReferenceContext reference) {
    return findContainer(reference) instanceof ArgumentContext argument
        && argument.getParent().getParent() instanceof FunctionCallContext call
        && argument.equals(call.arguments().argument(0))
        && SparkVocabulary.startsWithUnit(getName(call), call.arguments().argument().size());
  }

  /** Returns whether a struct takes the name of a field from {@code reference}. */
  private static boolean namesField(ColumnReferenceContext reference) {
    return switch (findContainer(reference)) {
      case ArgumentContext argument ->
          argument.getParent().getParent() instanceof FunctionCallContext call
              && getName(call).matches("struct|arrays_zip");
      case ExpressionsContext list -> list.getParent() instanceof ParenthesizedContext;
      default -> false;
    };
  }
}
