package dev.waybill.sql.optimizer;

import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.PlanFailures;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.expression.WindowHandle;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.PythonCall;
import dev.waybill.plan.node.RecursiveUnion;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Unnest;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.PlanningBudget;
import dev.waybill.storage.table.ColumnBounds;
import dev.waybill.storage.table.FileFilter;
import dev.waybill.storage.table.TableSnapshot;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Proves from the bounds of the tables that arithmetic cannot overflow, and marks it as {@link
 * Form#IN_RANGE}. Without the mark, {@code quantity * price} can fail, so no rule may move it or
 * filter its input.
 *
 * <p>A magnitude bounds the absolute value in every row of a table, not only in the selected rows,
 * so a marked expression is safe wherever it is evaluated. Execution still checks the result.
 */
final class OverflowAnalyzer {
  /** More rows than a cluster can count. */
  private static final double MAX_ROW_COUNT = 1e16;

  /** Bounds every integer field of a time or an interval, and the days between two dates. */
  private static final double MAX_DATE_FIELD = 1e10;

  /** Covers the rounding errors of computing a magnitude. */
  private static final double SAFETY_FACTOR = 1.000001;

  private static final Set<WindowHandle> SELECTING_FUNCTIONS =
      Set.of(
          AggregateHandle.MIN,
          AggregateHandle.MAX,
          AggregateHandle.ANY_VALUE,
          AggregateHandle.ARG_MIN,
          AggregateHandle.ARG_MAX,
          WindowFunctionKind.FIRST_VALUE,
          WindowFunctionKind.LAST_VALUE);
  private static final Set<WindowHandle> COUNTING_FUNCTIONS =
      Set.of(
          AggregateHandle.COUNT,
          AggregateHandle.COUNT_IF,
          WindowFunctionKind.ROW_NUMBER,
          WindowFunctionKind.RANK,
          WindowFunctionKind.DENSE_RANK,
          WindowFunctionKind.NTILE);
  private static final Map<Type, Double> INTEGER_LIMITS =
      Map.of(
          Type.BOOLEAN,
          2.0,
          Type.TINYINT,
          0x1p7,
          Type.SMALLINT,
          0x1p15,
          Type.INTEGER,
          0x1p31,
          Type.BIGINT,
          0x1p63);

  private final Map<String, TableSnapshot> snapshots;
  private final IdentityHashMap<PlanNode, IdentityHashMap<Expression, Double>> magnitudesByReader =
      new IdentityHashMap<>();

  private OverflowAnalyzer(Map<String, TableSnapshot> snapshots) {
    this.snapshots = snapshots;
  }

  static PlanNode markSafeArithmetic(PlanNode root, Map<String, TableSnapshot> snapshots) {
    return PlanNodes.rewriteBottomUp(root, new OverflowAnalyzer(snapshots)::rewriteNode);
  }

  private PlanNode rewriteNode(PlanNode node) {
    if (!PlanFailures.canFail(node)) {
      return node;
    }
    return switch (node) {
      case Filter filter -> new Filter(filter.input(), markExpression(filter.condition(), node));
      case Project project ->
          new Project(
              project.input(),
              Lists.map(project.expressions(), expression -> markExpression(expression, node)),
              project.outputs());
      case Join join when join.residual() != null ->
          new Join(
              join.type(),
              join.left(),
              join.right(),
              join.keys(),
              markExpression(join.residual(), node),
              join.mark(),
              join.outputs());
      default -> node;
    };
  }

  private Expression markExpression(Expression original, PlanNode reader) {
    Expression expression =
        Expressions.mapArguments(original, argument -> markExpression(argument, reader));
    boolean isProven =
        FunctionRegistry.canFail(expression)
            && SAFETY_FACTOR * deriveMagnitude(original, reader) < getLimit(expression.type());
    Expression marked = new SpecialForm(Form.IN_RANGE, List.of(expression), expression.type());
    return isProven && isExactOperation(expression) && !FunctionRegistry.canFail(marked)
        ? marked
        : expression;
  }

  private static boolean isExactOperation(Expression expression) {
    return Stream.concat(Stream.of(expression), expression.arguments().stream())
        .allMatch(value -> value.type().isInteger() || value.type().isDecimal());
  }

  /**
   * Returns a bound of the absolute value of {@code expression}, which reads the inputs of {@code
   * reader}.
   */
  private double getMagnitude(Expression expression, PlanNode reader) {
    IdentityHashMap<Expression, Double> magnitudes =
        magnitudesByReader.computeIfAbsent(reader, _ -> new IdentityHashMap<>());
    Double magnitude = magnitudes.get(expression);
    if (magnitude == null) {
      magnitude = deriveMagnitude(expression, reader);
      magnitudes.put(expression, magnitude);
    }
    // This also replaces NaN, the product of 0 and an unknown magnitude.
    return magnitude < getLimit(expression.type()) ? magnitude : getLimit(expression.type());
  }

  /** Like {@link #getMagnitude}, but does not assume that the result fits its type. */
  private double deriveMagnitude(Expression expression, PlanNode reader) {
    PlanningBudget.chargeSteps(1);
    if (Double.isInfinite(getLimit(expression.type()))) {
      return Double.POSITIVE_INFINITY;
    }
    return switch (expression) {
      case Literal literal ->
          literal.getValue() instanceof Number number ? Math.abs(number.doubleValue()) : 1;
      case Column column ->
          reader.inputs().stream()
              .filter(input -> input.outputs().contains(column))
              .mapToDouble(input -> getOutputMagnitude(input, column))
              .findFirst()
              .orElseThrow();
      case Call call ->
          call.function() instanceof CoreFunction function
              ? deriveCallMagnitude(function, call.arguments(), reader)
              : Double.POSITIVE_INFINITY;
      case SpecialForm special ->
          switch (special.form()) {
            // A cast may round up.
            case CAST, TRY_CAST -> Math.ceil(getMaxMagnitude(special.arguments(), reader));
            case IN_RANGE, COALESCE -> getMaxMagnitude(special.arguments(), reader);
            case CASE -> getMaxMagnitude(ExpressionProperties.getCaseResults(special), reader);
            default -> Double.POSITIVE_INFINITY;
          };
    };
  }

  private double deriveCallMagnitude(
      CoreFunction function, List<Expression> arguments, PlanNode reader) {
    Expression first = arguments.getFirst();
    return switch (function) {
      case ADD, SUBTRACT ->
          first.type().equals(Type.DATE)
              ? MAX_DATE_FIELD
              : getMagnitude(first, reader) + getMagnitude(arguments.getLast(), reader);
      case MULTIPLY -> getMagnitude(first, reader) * getMagnitude(arguments.getLast(), reader);
      case INTEGER_DIVIDE, ABS -> getMagnitude(first, reader);
      case REMAINDER -> getMagnitude(arguments.getLast(), reader);
      case GREATEST, LEAST -> getMaxMagnitude(arguments, reader);
      case DATE_PART -> first instanceof Literal ? MAX_DATE_FIELD : Double.POSITIVE_INFINITY;
      default -> Double.POSITIVE_INFINITY;
    };
  }

  private double getMaxMagnitude(List<? extends Expression> expressions, PlanNode reader) {
    return expressions.stream()
        .mapToDouble(expression -> getMagnitude(expression, reader))
        .reduce(0, Math::max);
  }

  private double getOutputMagnitude(PlanNode node, Column output) {
    int index = node.outputs().indexOf(output);
    return switch (node) {
      case Scan scan -> getFieldMagnitude(scan.tableName(), scan.columnNames().get(index));
      case ConstantRows constant ->
          getMaxMagnitude(Lists.map(constant.rows(), row -> row.get(index)), node);
      case Project project -> getMagnitude(project.expressions().get(index), node);
      case RecursiveUnion _, WorkingTable _ -> Double.POSITIVE_INFINITY;
      case PythonCall call when call.result().equals(output) -> Double.POSITIVE_INFINITY;
      case Unnest unnest when index >= unnest.retained().size() -> Double.POSITIVE_INFINITY;
      case Expand expand ->
          getMaxMagnitude(Lists.map(expand.projections(), row -> row.get(index)), node);
      case Union union ->
          union.inputs().stream()
              .mapToDouble(input -> getOutputMagnitude(input, input.outputs().get(index)))
              .reduce(0, Math::max);
      case Aggregate aggregate when index >= aggregate.keys().size() -> {
        AggregateCall call = aggregate.calls().get(index - aggregate.keys().size());
        yield deriveResultMagnitude(call.function(), call.inputs(), node);
      }
      case Window window when index >= window.input().outputs().size() -> {
        WindowCall call = window.calls().get(index - window.input().outputs().size());
        yield deriveResultMagnitude(call.function(), call.arguments(), node);
      }
      case Join join when join.mark() != null && join.mark().output().equals(output) -> 1;
      default -> getMagnitude(output, node);
    };
  }

  private double deriveResultMagnitude(
      WindowHandle function, List<? extends Expression> arguments, PlanNode reader) {
    if (function == AggregateHandle.SUM) {
      return MAX_ROW_COUNT * getMaxMagnitude(arguments, reader);
    } else if (function == WindowFunctionKind.LAG || function == WindowFunctionKind.LEAD) {
      return getMaxMagnitude(arguments, reader);
    } else if (SELECTING_FUNCTIONS.contains(function)) {
      return getMagnitude(arguments.getFirst(), reader);
    }
    return COUNTING_FUNCTIONS.contains(function) ? MAX_ROW_COUNT : Double.POSITIVE_INFINITY;
  }

  private double getFieldMagnitude(String tableName, String fieldName) {
    TableSnapshot snapshot = Objects.requireNonNull(snapshots.get(tableName));
    ColumnBounds bounds =
        snapshot
            .selectFiles(FileFilter.ALL_FILES)
            .computeBounds(snapshot.schema().findFieldIndex(fieldName));
    return bounds.minimum() instanceof Number minimum && bounds.maximum() instanceof Number maximum
        ? Math.max(Math.abs(minimum.doubleValue()), Math.abs(maximum.doubleValue()))
        : Double.POSITIVE_INFINITY;
  }

  /**
   * Returns the smallest positive value that {@code type} cannot hold, or infinity if it is no
   * exact number.
   */
  private static double getLimit(Type type) {
    return type.isDecimal()
        ? Math.pow(10, type.precision() - type.scale())
        : INTEGER_LIMITS.getOrDefault(type, Double.POSITIVE_INFINITY);
  }
}
