package dev.waybill.plan;

import dev.waybill.common.type.Field;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.BucketSource;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.DefinitionRead;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.PythonCall;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.RecursiveUnion;
import dev.waybill.plan.node.RuntimeFilter;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Unnest;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.With;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Formats plans as the indented text of EXPLAIN. */
public final class PlanPrinter {
  private static final String INDENT = "  ";

  private PlanPrinter() {}

  public static String formatPlan(QueryPlan plan) {
    return formatPlan(plan, _ -> "", _ -> "");
  }

  /**
   * Formats {@code plan} with one extra line per stage for which {@code annotator} is not empty,
   * and a suffix for each node for which {@code nodeAnnotator} is not.
   */
  public static String formatPlan(
      QueryPlan plan, Function<Stage, String> annotator, Function<PlanNode, String> nodeAnnotator) {
    var text = new StringBuilder();
    for (Stage stage : plan.stages()) {
      text.append(formatHeader(stage)).append('\n');
      String annotation = annotator.apply(stage);
      if (!annotation.isEmpty()) {
        text.append(INDENT).append('(').append(annotation).append(")\n");
      }
      appendTree(text, stage.root(), 1, nodeAnnotator);
    }
    return text.toString();
  }

  public static String formatExpression(Expression expression) {
    List<String> arguments =
        expression.arguments().stream().map(PlanPrinter::formatExpression).toList();
    return switch (expression) {
      case Column _, Literal _ -> expression.toString();
      case Call call when call.function() instanceof Closure closure ->
          "%s(%s){%s -> %s}"
              .formatted(
                  closure.displayName(),
                  String.join(", ", arguments),
                  closure.parameters(),
                  formatExpression(closure.body()));
      case Call call
          when arguments.size() == 2
              && !Character.isLetter(call.function().displayName().charAt(0)) ->
          "(" + String.join(" " + call.function().displayName() + " ", arguments) + ")";
      case Call call -> call.function().displayName() + "(" + String.join(", ", arguments) + ")";
      case SpecialForm special ->
          switch (special.form()) {
            case AND, OR -> "(" + String.join(" " + special.form() + " ", arguments) + ")";
            case CAST, TRY_CAST ->
                special.form() + "(" + arguments.getFirst() + " AS " + special.type() + ")";
            case IN_RANGE -> arguments.getFirst();
            case CASE, COALESCE, IN, PREFILTER ->
                special.form() + "(" + String.join(", ", arguments) + ")";
          };
    };
  }

  private static String formatBuckets(BucketSource source) {
    return " from buckets by " + formatList(source.layout().getKeys(), Field::name);
  }

  private static String formatHeader(Stage stage) {
    String output =
        switch (stage.output()) {
          case StageOutput.Hash hash when hash.keys().isEmpty() -> "single partition";
          case StageOutput.Hash hash ->
              "hash " + hash.keys() + ", " + hash.partitionCount() + " partitions";
          case StageOutput.Cache cache -> "cache " + cache.countBuckets() + " buckets";
          case StageOutput.Buckets buckets -> buckets.partitionCount() + " ranges of buckets";
          case StageOutput.Indexed indexed -> indexed.partitionCount() + " ranges";
          case StageOutput.Result result -> "result " + formatList(result.fields(), Field::name);
        };
    return "Stage "
        + stage.id()
        + " -> "
        + output
        + (stage.isSingleTask() ? ", single task" : "")
        + (stage.awaitedStageIds().isEmpty() ? "" : ", awaits " + stage.awaitedStageIds())
        + (stage.triggersReplan() ? ", triggers replanning" : "");
  }

  private static void appendTree(
      StringBuilder text, PlanNode node, int depth, Function<PlanNode, String> annotator) {
    text.repeat(INDENT, depth).append(node.getClass().getSimpleName());
    text.append(' ').append(formatDetails(node));
    String annotation = annotator.apply(node);
    text.append(annotation.isEmpty() ? "" : " (" + annotation + ")").append('\n');
    node.inputs().forEach(input -> appendTree(text, input, depth + 1, annotator));
  }

  private static String formatDetails(PlanNode node) {
    return switch (node) {
      case Scan scan ->
          scan.tableName()
              + " "
              + formatAssignments(scan.outputs(), scan.columnNames())
              + (scan.buckets() == null ? "" : formatBuckets(scan.buckets()));
      case ConstantRows constant -> constant.rows().size() + " rows " + constant.outputs();
      case ShuffleRead read -> read.mode() + " stage " + read.stageId() + " " + read.outputs();
      case Filter filter -> formatExpression(filter.condition());
      case Project project ->
          formatAssignments(
              project.outputs(),
              project.expressions().stream().map(PlanPrinter::formatExpression).toList());
      case Join join -> formatJoin(join);
      case RuntimeFilter filter -> filter.key().toString();
      case Aggregate aggregate ->
          aggregate.step()
              + " by "
              + aggregate.keys()
              + " "
              + formatList(aggregate.calls(), PlanPrinter::formatAggregateCall);
      case PythonCall call ->
          "%s := %s%s".formatted(call.result(), call.function().displayName(), call.arguments());
      case Unnest unnest ->
          (unnest.isOuter() ? "OUTER " : "")
              + unnest.elements()
              + " := "
              + unnest.lists()
              + " -> "
              + unnest.outputs();
      case Expand expand ->
          expand.outputs()
              + " := "
              + formatList(
                  expand.projections(), row -> formatList(row, PlanPrinter::formatExpression));
      case Window window ->
          "by "
              + window.partitionBy()
              + " "
              + formatOrder(window.orderBy(), window.tieBreakers())
              + " "
              + formatList(
                  window.calls(),
                  call ->
                      call.output()
                          + " := "
                          + call.function().displayName()
                          + call.arguments()
                          + (call.outerState().isEmpty() ? "" : " merging " + call.outerState()));
      case Sort sort -> formatOrder(sort.keys(), sort.tieBreakers());
      case GroupTopN topN ->
          topN.limit() + " by " + topN.partitionBy() + " " + formatOrder(topN.orderBy(), List.of());
      case Limit limit ->
          (limit.count() == Limit.UNLIMITED ? "ALL" : String.valueOf(limit.count()))
              + (limit.offset() == 0 ? "" : " offset " + limit.offset());
      case RangeIndex range -> range.output() + " " + formatOrder(range.keys(), List.of());
      case Union _, WorkingTable _, With _, DefinitionRead _ -> node.outputs().toString();
      case RecursiveUnion recursion ->
          (recursion.isDistinct() ? "distinct " : "") + recursion.outputs();
    };
  }

  private static String formatJoin(Join join) {
    var text = new StringJoiner(" ").add(join.type().name());
    text.add(
        formatList(
            join.keys(), key -> key.left() + (key.isNullSafe() ? " <=> " : " = ") + key.right()));
    if (join.residual() != null) {
      text.add("where").add(formatExpression(join.residual()));
    }
    if (join.mark() != null && join.mark().condition() != null) {
      text.add("mark").add(formatExpression(join.mark().condition()));
    }
    return text.add("->").add(join.outputs().toString()).toString();
  }

  private static String formatAggregateCall(AggregateCall call) {
    return call.outputs()
        + " := "
        + call.function().displayName()
        + (call.isDistinct() ? " DISTINCT " : "")
        + call.inputs()
        + (call.orderBy().isEmpty() ? "" : " " + formatOrder(call.orderBy(), List.of()))
        + (call.filter() == null ? "" : " where " + call.filter());
  }

  private static String formatOrder(List<SortKey> keys, List<Column> tieBreakers) {
    return "order "
        + formatList(
            keys,
            key ->
                key.column()
                    + (key.isDescending() ? " DESC" : "")
                    + (key.isNullsFirst() ? " NULLS FIRST" : ""))
        + (tieBreakers.isEmpty() ? "" : " ties " + tieBreakers);
  }

  private static String formatAssignments(List<Column> outputs, List<String> values) {
    var text = new StringJoiner(", ", "[", "]");
    for (int index = 0; index < outputs.size(); index++) {
      String output = outputs.get(index).toString();
      text.add(output.equals(values.get(index)) ? output : output + " := " + values.get(index));
    }
    return text.toString();
  }

  private static <T> String formatList(List<T> elements, Function<T, String> formatter) {
    return elements.stream().map(formatter).collect(Collectors.joining(", ", "[", "]"));
  }
}
