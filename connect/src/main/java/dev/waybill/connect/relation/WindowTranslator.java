package dev.waybill.connect.relation;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import dev.waybill.connect.type.Constant;
import dev.waybill.connect.type.Refusals;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.CommonInlineUserDefinedFunction;
import org.apache.spark.connect.proto.Expression;

/** Translates {@code function.over(window)}. */
record WindowTranslator(ExpressionTranslator expressions) {
  Term translateWindow(Expression.Window window) {
    Expression.UnresolvedFunction call = window.getWindowFunction().getUnresolvedFunction();
    List<Term> partition = expressions.translateTerms(window.getPartitionSpecList());
    List<Term> order = Lists.map(window.getOrderSpecList(), expressions::translateSortKey);
    expressions
        .translation()
        .getSorter()
        .setWindowKeys(
            concatenate(
                Lists.map(partition, key -> new FrameSorter.Key(key, " ASC NULLS FIRST")),
                Lists.map(
                    window.getOrderSpecList(), key -> FrameSorter.Key.ofOrder(expressions, key))));
    String frame = window.hasFrameSpec() ? formatFrame(window.getFrameSpec(), false) : "";
    String frameLabel =
        window.hasFrameSpec()
            ? formatFrame(window.getFrameSpec(), true)
            : formatDefaultFrame(call, !order.isEmpty());
    // Spark's sort is stable. A further key would change the peers of a rank or a range.
    boolean canBreakTies =
        !order.isEmpty()
            && frameLabel.startsWith("ROWS")
            && !call.getFunctionName().matches(".*rank|cume_dist")
            && !window.getWindowFunction().hasExpressionString();
    String over =
        formatOver(
            Term.joinSql(partition),
            Term.joinSql(order) + (canBreakTies ? formatTieBreaker(order) : ""),
            frame);
    Term function;
    String sql;
    if (window.getWindowFunction().hasCommonInlineUserDefinedFunction()) {
      function =
          translatePythonCall(
              window.getWindowFunction().getCommonInlineUserDefinedFunction(),
              over,
              partition,
              order,
              frameLabel.endsWith("UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"));
      sql = function.sql();
    } else {
      function =
          window.getWindowFunction().hasUnresolvedFunction()
              ? new CallTranslator(
                      expressions,
                      call.getFunctionName(),
                      call.getArgumentsList(),
                      call.getIsDistinct())
                  .translateFunction()
              : expressions
                  .translateTerm(window.getWindowFunction())
                  .withTrait(Term.Trait.AGGREGATE, false);
      sql = function.sql() + over;
    }
    return Term.compose(
        sql,
        function.label()
            + formatOver(Term.joinLabels(partition), Term.joinLabels(order), frameLabel),
        Stream.of(List.of(function), partition, order).flatMap(List::stream).toList());
  }

  /** Jobs number the lines of a file by a constant order. */
  private String formatTieBreaker(List<Term> order) {
    List<Frame> inputs = expressions.scope().inputs();
    if (expressions.translation().getSorter().canRetainOrder(inputs.toArray(Frame[]::new))) {
      return ", " + FrameSorter.ORDINAL;
    }
    return Term.collectColumns(order).isEmpty() && inputs.getFirst().block().hasFileOrder()
        ? ", " + FrameSorter.FILE_POSITION
        : "";
  }

  /**
   * If the frame is the partition, only its first row calls Python. The others read that result.
   */
  private Term translatePythonCall(
      CommonInlineUserDefinedFunction function,
      String over,
      List<Term> partition,
      List<Term> order,
      boolean coversPartition) {
    String keys = Term.joinSql(partition);
    String condition =
        coversPartition ? "row_number()" + formatOver(keys, "0", "") + " = 1" : "true";
    Term call =
        new PythonTranslator(expressions.translation())
            .translateWindowCall(
                expressions,
                function,
                list -> "IF(%s, %s%s, NULL)".formatted(condition, list, over));
    if (!coversPartition) {
      return call;
    }
    Term result =
        expressions
            .translation()
            .precomputeTerm(
                Term.compose(
                    call.sql(),
                    call.label(),
                    Stream.of(List.of(call), partition, order).flatMap(List::stream).toList()));
    return Term.compose(
        "first(" + result.sql() + ", true)" + formatOver(keys, "", ""),
        call.label(),
        List.of(result));
  }

  private static String formatOver(String partition, String order, String frame) {
    return Stream.of(
            partition.isEmpty() ? "" : "PARTITION BY " + partition,
            order.isEmpty() ? "" : "ORDER BY " + order,
            frame)
        .filter(clause -> !clause.isEmpty())
        .collect(Collectors.joining(" ", " OVER (", ")"));
  }

  private static String formatDefaultFrame(Expression.UnresolvedFunction call, boolean isOrdered) {
    String name = call.getFunctionName();
    if (name.matches("lag|lead")) {
      long offset =
          call.getArgumentsCount() > 1 ? call.getArguments(1).getLiteral().getInteger() : 1;
      return "ROWS BETWEEN %1$d FOLLOWING AND %1$d FOLLOWING"
          .formatted(name.equals("lag") ? -offset : offset);
    } else if (name.matches("row_number|(dense_|percent_)?rank|ntile")) {
      return "ROWS BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW";
    }
    return isOrdered
        ? "RANGE BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW"
        : "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING";
  }

  private static String formatFrame(Expression.Window.WindowFrame frame, boolean isLabel) {
    return "%s BETWEEN %s AND %s"
        .formatted(
            frame.getFrameType() == Expression.Window.WindowFrame.FrameType.FRAME_TYPE_ROW
                ? "ROWS"
                : "RANGE",
            formatBound(frame.getLower(), "PRECEDING", isLabel),
            formatBound(frame.getUpper(), "FOLLOWING", isLabel));
  }

  private static String formatBound(
      Expression.Window.WindowFrame.FrameBoundary bound,
      String unboundedDirection,
      boolean isLabel) {
    if (!bound.hasValue()) {
      return bound.hasUnbounded() ? "UNBOUNDED " + unboundedDirection : "CURRENT ROW";
    } else if (Constant.decodeLiteral(bound.getValue().getLiteral()).value()
        instanceof Long offset) {
      return offset < 0 && !isLabel ? -offset + " PRECEDING" : offset + " FOLLOWING";
    }
    throw Refusals.createUnsupported("A window bound that is not an integer");
  }
}
