package dev.waybill.sql.optimizer;

import dev.waybill.common.type.Type;
import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.storage.table.FileFilter;
import dev.waybill.storage.table.TableSnapshot;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * {@link FunctionRegistry#canFail} disregards dates that are more than 100,000 years away. If the
 * bounds of a scanned column show such a date, this rule marks the plan's date calculations as able
 * to fail, so that no later rule applies them to further rows.
 */
final class DistantDateMarker {
  private static final long MAX_ORDINARY_DAY = 100_000L * 365;

  private DistantDateMarker() {}

  /** A repeated call also drops the marks that prevent the simplification of a calculation. */
  static PlanNode markCalculations(PlanNode root, Map<String, TableSnapshot> snapshots) {
    boolean hasDistantDate =
        root.findNodes(Scan.class).stream()
            .anyMatch(scan ->
                hasDistantBound(scan, Objects.requireNonNull(snapshots.get(scan.tableName()))));
    return hasDistantDate
        ? PlanNodes.rewriteBottomUp(
            root,
            node ->
                PlanNodes.mapExpressions(
                    node,
                    expression ->
                        markExpression(
                            ExpressionSimplifier.simplifyExpression(removeMarks(expression)))))
        : root;
  }

  private static boolean hasDistantBound(Scan scan, TableSnapshot table) {
    return scan.outputs().stream()
        .filter(DistantDateMarker::canBeDistant)
        .map(column -> table.schema().findFieldIndex(scan.getColumnName(column)))
        .map(fieldIndex -> table.selectFiles(FileFilter.ALL_FILES).computeBounds(fieldIndex))
        .anyMatch(bounds -> isDistant(bounds.minimum()) || isDistant(bounds.maximum()));
  }

  /** An infinite date is not distant, because no scan returns it. */
  private static boolean isDistant(@Nullable Object bound) {
    return switch (bound) {
      case LocalDate date -> isDistant(date.toEpochDay(), 1, Integer.MAX_VALUE);
      case LocalDateTime time -> isDistant(time.toInstant(ZoneOffset.UTC));
      case Instant instant ->
          isDistant(instant.toEpochMilli(), Duration.ofDays(1).toMillis(), Long.MAX_VALUE / 1000);
      case null, default -> false;
    };
  }

  private static boolean isDistant(long value, long unitsPerDay, long infinity) {
    return Math.abs(value) > MAX_ORDINARY_DAY * unitsPerDay && Math.abs(value) < infinity;
  }

  private static boolean canBeDistant(Expression value) {
    return value instanceof Column
        && List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ).contains(value.type());
  }

  private static Expression removeMarks(Expression expression) {
    return expression.arguments().stream()
        .limit(1)
        .filter(date -> canBeDistant(date) && markFallible(date).equals(expression))
        .findFirst()
        .orElseGet(() -> Expressions.mapArguments(expression, DistantDateMarker::removeMarks));
  }

  private static Expression markExpression(Expression expression) {
    // A comparison or a test for NULL cannot overflow, and must stay a join key or a pruning range.
    boolean isCalculation = !expression.type().equals(Type.BOOLEAN);
    return Expressions.mapArguments(
        expression,
        argument ->
            isCalculation && canBeDistant(argument)
                ? markFallible(argument)
                : markExpression(argument));
  }

  /**
   * Returns the value of {@code date}: {@code error} receives only NULL, for which it returns NULL.
   */
  private static Expression markFallible(Expression date) {
    var error =
        new Call(
            CoreFunction.ERROR, List.of(SpecialForms.createCast(date, Type.VARCHAR)), date.type());
    return new SpecialForm(SpecialForm.Form.COALESCE, List.of(date, error), date.type());
  }
}
