package dev.waybill.connect.relation;

import com.google.common.collect.Iterables;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.frontend.binder.SparkVocabulary;
import dev.waybill.sql.frontend.parser.SqlParser.CreateContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateFunctionContext;
import dev.waybill.sql.frontend.parser.SqlParser.DescribeContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.InlineRowsContext;
import dev.waybill.sql.frontend.parser.SqlParser.ModificationContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.NamedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.ParameterContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryStatementContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectContext;
import dev.waybill.sql.frontend.parser.SqlParser.StatementContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableQueryContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.TableReferences;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.SQL;

/** Replaces the parameters and the temporary views in the text of {@code spark.sql}. */
public final class StatementTranslator {
  private final Translation translation;
  private final SQL source;
  private final List<QueryBlock> viewBlocks = new ArrayList<>();
  private boolean definesViewBlocks;
  private int positionalCount;

  public StatementTranslator(Translation translation, SQL source) {
    this.translation = translation;
    this.source = source;
  }

  /** Returns a self-contained statement, in which each temporary view is a subquery. */
  public String translateStatement(StatementContext statement) {
    String sql = SqlText.replaceNodes(statement, this::replaceNode);
    if (statement instanceof CreateContext create
        && create.VIEW() != null
        && translation.callsPython()) {
      throw Refusals.createInvalid(
          "INVALID_TEMP_OBJ_REFERENCE",
          "A permanent view cannot call a Python function of the session");
    } else if (statement instanceof CreateFunctionContext create
        && create.TEMPORARY() == null
        && translation.callsPython()) {
      throw Refusals.createInvalid(
          "INVALID_TEMP_OBJ_REFERENCE",
          "A permanent function cannot call a Python function of the session");
    }
    return sql;
  }

  /** The views of a query become blocks, because a chain of subqueries would nest too deeply. */
  Frame translateQuery() {
    if (!(SqlText.parseStatement(source.getQuery()) instanceof QueryStatementContext statement)) {
      throw Refusals.createUnsupported(
          "A statement other than a query as the input of a DataFrame");
    }
    Optional<Frame> viewRows = selectViewRows(statement);
    if (viewRows.isPresent()) {
      return viewRows.get();
    }
    definesViewBlocks = true;
    String table = "(" + SqlText.replaceNodes(statement, this::replaceNode) + ")";
    Frame frame =
        new SourceTranslator(translation).createPositionalFrame(table, viewBlocks, Set.of());
    if (viewBlocks.stream().anyMatch(QueryBlock::isOrdered)
        || Syntax.findNodes(statement, QueryContext.class).stream()
            .anyMatch(query -> query.orderBy() != null)
        || !Syntax.findNodes(statement, InlineRowsContext.class).isEmpty()) {
      frame.block().markOrdered();
    }
    // The query may also read tables.
    frame.block().setFewLocalRows(false);
    return frame;
  }

  /**
   * Translates {@code SELECT * FROM view [WHERE condition]} as a filter. As in Spark, its columns
   * are then those of the view's DataFrame, by which later operators can reference them.
   */
  private Optional<Frame> selectViewRows(QueryStatementContext statement) {
    List<NamedTableContext> tables = Syntax.findNodes(statement, NamedTableContext.class);
    Optional<ExpressionContext> where =
        Syntax.findNodes(statement, SelectContext.class).stream()
            .findFirst()
            .map(select -> select.where);
    if (tables.size() != 1
        || Syntax.findNodes(statement, QueryContext.class).size() != 1
        || !statement
            .getText()
            .equalsIgnoreCase(
                "SELECT*FROM"
                    + tables.getFirst().name().getText()
                    + where.map(condition -> "WHERE" + condition.getText()).orElse(""))) {
      return Optional.empty();
    }
    List<String> nameParts = Syntax.getNameParts(tables.getFirst().name());
    return translation
        .getViews()
        .findView(nameParts)
        .map(view -> {
          Frame rows = view.withQualifier(nameParts);
          if (where.isPresent()) {
            String condition =
                SqlText.replaceNodes(
                    where.get(),
                    node ->
                        node instanceof ParameterContext ? replaceNode(node) : Optional.empty());
            rows =
                translation.filterRows(
                    rows,
                    new ExpressionTextTranslator(translation.createTranslator(rows))
                        .translateItems(condition)
                        .getFirst()
                        .term());
          }
          return Frame.create(rows.block(), rows.attributes(), List.of(rows));
        });
  }

  Optional<String> replaceNode(ParserRuleContext node) {
    return switch (node) {
      // The binder would name the column after the generated call.
      case ExpressionItemContext item when item.getChildCount() == 1 && callsPython(item) ->
          Optional.of(
              SqlText.replaceNodes(item.expression(), this::replaceNode)
                  + " AS "
                  + SqlText.quoteName(SparkVocabulary.formatItem(item.expression(), _ -> false)));
      case FunctionCallContext call ->
          new PythonTranslator(translation)
              .replaceCall(call, argument -> SqlText.replaceNodes(argument, this::replaceNode));
      case ParameterContext parameter ->
          Optional.of(
              translation
                  .createTranslator()
                  .translateTerm(findArgument(parameter.getText()))
                  .formatOperand(Term.Precedence.MULTIPLICATIVE));
      case NameContext name
          when TableReferences.findCommonTable(name).isEmpty()
              && name.getParent() instanceof NamedTableContext table ->
          findView(name)
              .map(view ->
                  table.tableAlias() != null
                      ? view
                      : view + " AS " + SqlText.quoteName(Syntax.getNameParts(name).getLast()));
      case TableQueryContext term when TableReferences.findCommonTable(term.name()).isEmpty() ->
          findView(term.name()).map(view -> "SELECT * FROM " + view);
      case NameContext name when name.getParent() instanceof DescribeContext ->
          findView(name).map(view -> "SELECT * FROM " + view);
      case ModificationContext statement
          when TableReferences.getTargetName(statement) != null
              && translation
                  .getViews()
                  .isView(Syntax.getNameParts(TableReferences.getTargetName(statement))) ->
          throw Refusals.createUnsupported(
              "A write to the temporary view "
                  + TableReferences.getTargetName(statement).getText());
      default -> Optional.empty();
    };
  }

  private boolean callsPython(ParserRuleContext node) {
    return Syntax.findNodes(node, FunctionCallContext.class).stream()
        .anyMatch(call ->
            new PythonTranslator(translation)
                .findFunction(Syntax.getIdentifier(call.functionName()))
                .isPresent());
  }

  private Expression findArgument(String parameter) {
    Expression argument =
        parameter.equals("?")
            ? Iterables.get(source.getPosArgumentsList(), positionalCount++, null)
            : source.getNamedArgumentsMap().get(parameter.substring(1));
    if (argument == null) {
      throw Refusals.createInvalid(
          "UNBOUND_SQL_PARAMETER", "The parameter %s has no value in args".formatted(parameter));
    }
    return argument;
  }

  private Optional<String> findView(NameContext name) {
    return translation
        .getViews()
        .findView(Syntax.getNameParts(name))
        .map(view -> {
          if (!definesViewBlocks) {
            return "(" + view.formatNamedQuery() + ")";
          }
          QueryBlock block =
              translation.createBlock(
                  QueryBlock.Kind.CLOSED, view.block().getName(), List.of(view.block()), List.of());
          view.getTerms()
              .forEach(term ->
                  block.addItem(
                      QueryBlock.Item.of(term, new Column(SqlText.quoteName(term.name())))));
          viewBlocks.add(view.block().isOrdered() ? block.markOrdered() : block);
          return block.getName();
        });
  }
}
