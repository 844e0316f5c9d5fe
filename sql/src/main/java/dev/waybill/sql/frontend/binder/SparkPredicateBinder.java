package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import com.google.common.collect.Streams;
import dev.waybill.function.NanosecondRange;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.plan.expression.Expression;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser;
import dev.waybill.sql.frontend.parser.SqlParser.BetweenContext;
import dev.waybill.sql.frontend.parser.SqlParser.ComparisonContext;
import dev.waybill.sql.frontend.parser.SqlParser.DistinctFromContext;
import dev.waybill.sql.frontend.parser.SqlParser.InContext;
import dev.waybill.sql.frontend.parser.SqlParser.LikeContext;
import dev.waybill.sql.frontend.parser.SqlParser.PredicateContext;
import dev.waybill.sql.frontend.parser.SqlParser.QuantifiedLikeContext;
import dev.waybill.sql.frontend.parser.SqlParser.ValuePredicateContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;

/** Translates the comparisons and pattern tests of the Spark dialect. */
record SparkPredicateBinder(ExpressionBinder binder, Dialect dialect) {
  Expression bindPredicate(PredicateContext syntax) {
    Expression result =
        switch (syntax) {
          case ComparisonContext comparison -> bindComparison(comparison);
          case DistinctFromContext _ ->
              dialect.resolveCall("not", padComparison(bindComparisonCall("<=>", syntax)));
          case BetweenContext _ -> bindComparisonCall("between", syntax);
          case LikeContext like when like.RLIKE() != null -> bindCall("rlike", like);
          case LikeContext like -> bindCall(like.ILIKE() != null ? "ilike" : "like", like);
          case QuantifiedLikeContext like -> bindQuantifiedLike(like);
          case InContext in when in.query() != null ->
              binder
                  .createSubqueryBinder()
                  .bindAny(
                      "=",
                      Syntax.getRowFields(in.predicate()).stream()
                          .map(binder::bindExpression)
                          .toList(),
                      in.query(),
                      (field, column) -> dialect.resolveCall("in", field, column));
          case InContext in -> bindInList(in);
          default -> throw SparkExpressionRules.createSyntaxError(syntax);
        };
    return syntax.getToken(SqlParser.NOT, 0) == null ? result : dialect.resolveCall("not", result);
  }

  /** In Spark, unlike in the grammar, a comparison binds more tightly than BETWEEN, IN and LIKE. */
  private Expression bindComparison(ComparisonContext syntax) {
    if (!(syntax.predicate(1) instanceof ValuePredicateContext)
        || syntax.predicate(0) instanceof BetweenContext
        || syntax.predicate(0) instanceof LikeContext) {
      throw SqlException.createUnsupported(syntax, "Comparing a predicate without parentheses");
    }
    return padComparison(
        dialect.resolveCall(syntax.comparator().getText(), bindOperands(syntax.predicate())));
  }

  private Expression bindComparisonCall(String name, PredicateContext syntax) {
    return dialect.resolveCall(name, bindOperands(syntax.getRuleContexts(ParserRuleContext.class)));
  }

  /** Beside a value with nanoseconds, a literal retains its own. */
  List<Expression> bindOperands(List<? extends ParserRuleContext> syntaxes) {
    List<Expression> operands = Lists.map(syntaxes, binder::bindExpression);
    return operands.stream().noneMatch(NanosecondRange::hasNanoseconds)
        ? operands
        : Streams.zip(
                syntaxes.stream(),
                operands.stream(),
                (syntax, operand) -> SparkLiterals.restoreNanoseconds(syntax, operand, dialect))
            .toList();
  }

  private Expression padComparison(Expression comparison) {
    return binder.getState().getCharColumns().padComparison(comparison);
  }

  private Expression bindInList(InContext syntax) {
    List<Expression> operands =
        bindOperands(
            concatenate(
                List.<ParserRuleContext>of(syntax.predicate()), syntax.expressions().expression()));
    CharColumns charColumns = binder.getState().getCharColumns();
    return dialect.resolveCall(
        "in",
        charColumns.isCharColumn(operands.getFirst())
            ? charColumns.padOperands(operands)
            : operands);
  }

  /**
   * NOT applies to each pattern. The caller negates the whole test, so NOT swaps the quantifier
   * here.
   */
  private Expression bindQuantifiedLike(QuantifiedLikeContext syntax) {
    Expression text = binder.bindExpression(syntax.predicate());
    List<Expression> tests =
        Lists.map(
            binder.bindExpressions(syntax.expressions()),
            pattern ->
                dialect.resolveCall(syntax.ILIKE() != null ? "ilike" : "like", text, pattern));
    return syntax.LIKE_QUANTIFIER().getText().equalsIgnoreCase("all") == (syntax.NOT() == null)
        ? SpecialForms.createAnd(tests)
        : SpecialForms.createOr(tests);
  }

  private Expression bindCall(String name, PredicateContext syntax) {
    return dialect.resolveCall(
        name, Lists.map(syntax.getRuleContexts(ParserRuleContext.class), binder::bindExpression));
  }
}
