package dev.waybill.sql.optimizer;

import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.PythonFunction;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.PythonCall;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.PythonCalls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Moves the calls of Python functions from expressions to {@link PythonCall} nodes, before a rule
 * can copy an expression. As in Spark, a call then runs for every input row, also in a CASE.
 */
final class PythonCallExtractor {
  private final ColumnAllocator allocator;
  private final Map<Call, Column> resultsByCall = new HashMap<>();
  private PlanNode input;

  private PythonCallExtractor(PlanNode input, ColumnAllocator allocator) {
    this.input = input;
    this.allocator = allocator;
  }

  static PlanNode extractCalls(PlanNode root, ColumnAllocator allocator) {
    return PlanNodes.rewriteBottomUp(root, node -> rewriteNode(node, allocator));
  }

  private static PlanNode rewriteNode(PlanNode node, ColumnAllocator allocator) {
    return switch (node) {
      case Project project
          when project.expressions().stream().anyMatch(PythonFunction::isCalledBy) ->
          extractFromInput(node, allocator);
      case Filter filter when PythonFunction.isCalledBy(filter.condition()) ->
          PlanNodes.selectColumns(extractFromInput(node, allocator), node.outputs());
      case Join join
          when Joins.getAllConditions(join).stream().anyMatch(PythonFunction::isCalledBy) ->
          extractFromJoin(join, allocator);
      case Limit limit when limit.getEnd() < Limit.UNLIMITED -> pushLimit(limit);
      default -> node;
    };
  }

  private static PlanNode extractFromInput(PlanNode node, ColumnAllocator allocator) {
    var extractor = new PythonCallExtractor(node.inputs().getFirst(), allocator);
    PlanNode rewritten = PlanNodes.mapExpressions(node, extractor::replaceCalls);
    return PlanNodes.replaceInput(rewritten, extractor.input);
  }

  /** A call that reads both inputs becomes a filter, which only an inner join allows. */
  private static PlanNode extractFromJoin(Join join, ColumnAllocator allocator) {
    var left = new PythonCallExtractor(join.left(), allocator);
    var right = new PythonCallExtractor(join.right(), allocator);
    PlanNode rewritten =
        PlanNodes.mapExpressions(
            join, condition -> right.replaceCalls(left.replaceCalls(condition)));
    var result = (Join) PlanNodes.replaceInputs(rewritten, List.of(left.input, right.input));
    if (Joins.getAllConditions(result).stream().noneMatch(PythonFunction::isCalledBy)) {
      return result;
    } else if (join.type() != JoinType.INNER) {
      PythonCalls.refuseCalls(
          result, "the condition of a %s join over both of its inputs".formatted(join.type()));
    }
    var pairs =
        new Join(
            JoinType.INNER,
            result.left(),
            result.right(),
            result.keys(),
            null,
            null,
            Lists.union(result.left().outputs(), result.right().outputs()));
    return PlanNodes.selectColumns(
        extractFromInput(new Filter(pairs, Objects.requireNonNull(result.residual())), allocator),
        join.outputs());
  }

  /** Lets {@code show} and {@code take} call a function only for the rows that they return. */
  private static PlanNode pushLimit(Limit limit) {
    PlanNode parent = limit.input() instanceof Sort sort ? sort : limit;
    List<SortKey> keys = parent instanceof Sort sort ? sort.keys() : List.of();
    return limitCallInput(parent.inputs().getFirst(), keys, limit.getEnd())
        .map(input -> PlanNodes.replaceInput(parent, input))
        .map(node -> node instanceof Sort ? PlanNodes.replaceInput(limit, node) : node)
        .orElse(limit);
  }

  /** Limits the input of the lowest call that only row-wise operators and no sort key follow. */
  private static Optional<PlanNode> limitCallInput(
      PlanNode node, List<SortKey> keys, long rowCount) {
    Optional<PlanNode> limited = Optional.empty();
    if (node instanceof Project project) {
      List<Expression> values =
          Lists.map(
              keys, key -> project.expressions().get(project.outputs().indexOf(key.column())));
      if (values.stream().allMatch(Column.class::isInstance)) {
        List<SortKey> inputKeys =
            Lists.map(
                keys,
                key ->
                    new SortKey(
                        (Column) values.get(keys.indexOf(key)),
                        key.isDescending(),
                        key.isNullsFirst()));
        limited = limitCallInput(project.input(), inputKeys, rowCount);
      }
    } else if (node instanceof PythonCall call
        && call.function().isRowWise()
        && call.retained().containsAll(PlanNodes.getSortColumns(keys))) {
      PlanNode sorted = keys.isEmpty() ? call.input() : new Sort(call.input(), keys, List.of());
      limited =
          limitCallInput(call.input(), keys, rowCount)
              .or(() -> Optional.of(new Limit(sorted, 0, rowCount)));
    }
    return limited.map(input -> PlanNodes.replaceInput(node, input));
  }

  /** Replaces the calls that read only the input. */
  private Expression replaceCalls(Expression expression) {
    Expression rewritten = Expressions.mapArguments(expression, this::replaceCalls);
    return rewritten instanceof Call call
            && call.function() instanceof PythonFunction function
            && input.outputs().containsAll(Expressions.findColumns(call))
        ? resultsByCall.computeIfAbsent(call, _ -> addCall(call, function))
        : rewritten;
  }

  private Column addCall(Call call, PythonFunction function) {
    if (WorkingTable.isReadBy(input)) {
      throw function.createRefusal("the recursive part of a query");
    }
    List<Column> inputColumns = input.outputs();
    List<Column> retained = function.isRowWise() ? inputColumns : List.of();
    List<Column> arguments = allocator.createColumns(Lists.map(call.arguments(), Expression::type));
    Column result = allocator.createColumn(call.type());
    input =
        new PythonCall(
            PlanNodes.appendColumns(input, Lists.zipToMap(arguments, call.arguments())),
            retained,
            function,
            arguments,
            result);
    // A projection also passes on the sort keys of its input, which a stream does not retain.
    input = PlanNodes.padWithNulls(input, Lists.union(inputColumns, List.of(result)));
    return result;
  }
}
