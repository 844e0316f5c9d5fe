package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Emits, for each input row, one row per element of its {@code lists}. Shorter lists are padded
 * with NULL. A BIGINT {@code n} in {@code lists} stands for the list of the numbers from 0 to
 * {@code n - 1}.
 *
 * @param retained the input columns that are repeated in the output
 * @param elements the output column for each of {@code lists}
 * @param ordinality a BIGINT output with the 1-based index of the elements
 * @param isOuter whether an input row without elements is emitted once, with NULL in the new
 *     columns
 * @param hasEqualLengths whether all lists of a row have the same length, so that an unused one can
 *     be removed
 */
public record Unnest(
    PlanNode input,
    List<Column> retained,
    List<Column> lists,
    List<Column> elements,
    @Nullable Column ordinality,
    boolean isOuter,
    boolean hasEqualLengths)
    implements PlanNode {
  public Unnest(
      PlanNode input,
      List<Column> retained,
      List<Column> lists,
      List<Column> elements,
      @Nullable Column ordinality,
      boolean isOuter) {
    this(input, retained, lists, elements, ordinality, isOuter, lists.size() == 1);
  }

  /** Returns whether the lists are series of numbers. */
  public boolean generatesNumbers() {
    return lists.stream().noneMatch(list -> list.type().isNested());
  }

  public Unnest withInput(PlanNode newInput, List<Column> newRetained) {
    return new Unnest(newInput, newRetained, lists, elements, ordinality, isOuter, hasEqualLengths);
  }

  @Override
  public List<Column> outputs() {
    return Stream.concat(
            Stream.concat(retained.stream(), elements.stream()), Stream.ofNullable(ordinality))
        .toList();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
