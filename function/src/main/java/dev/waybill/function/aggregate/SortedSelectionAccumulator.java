package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import java.util.List;

/** Returns the first argument of the preferred row, where the preference depends on row order. */
final class SortedSelectionAccumulator implements SortedAccumulator {
  private final RowPreference preference;
  private final VectorBuilder[] builders;
  private final Vector[] selected;
  private boolean isEmpty = true;

  SortedSelectionAccumulator(List<Type> argumentTypes, RowPreference preference) {
    this.preference = preference;
    builders = argumentTypes.stream().map(VectorBuilder::create).toArray(VectorBuilder[]::new);
    selected = new Vector[builders.length];
  }

  @Override
  public void startGroup(long rowCount) {
    isEmpty = true;
  }

  @Override
  public void addRows(Vector[] arguments, int startRow, int endRow) {
    int bestRow = startRow;
    for (int row = startRow + 1; row < endRow; row++) {
      bestRow = preference.replacesRow(arguments, row, arguments, bestRow) ? row : bestRow;
    }
    if (isEmpty || preference.replacesRow(arguments, bestRow, selected, 0)) {
      for (int column = 0; column < builders.length; column++) {
        builders[column].reset();
        builders[column].appendRange(arguments[column], bestRow, 1);
        selected[column] = builders[column].build();
      }
      isEmpty = false;
    }
  }

  @Override
  public void appendResult(VectorBuilder output) {
    if (isEmpty) {
      output.appendNull();
    } else {
      output.appendRange(selected[0], 0, 1);
    }
  }
}
