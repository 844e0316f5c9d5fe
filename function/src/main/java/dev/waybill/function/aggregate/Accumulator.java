package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Vector;
import java.util.List;

/**
 * The state of one decomposable aggregate for densely numbered groups. A result never depends on
 * the order in which rows and states arrive. Not thread-safe.
 *
 * <p>A call processes at most {@link Batch#MAX_ROW_COUNT} rows. A returned vector is valid until
 * the next call. A state row whose columns are all NULL represents no input.
 */
public abstract class Accumulator {

  /**
   * Adds empty groups, or discards the groups from {@code newGroupCount} on and keeps the arrays.
   */
  public abstract void setGroupCount(int newGroupCount);

  /** Adds row {@code i} of {@code arguments} to the group {@code groupIds[i]}. */
  public abstract void addRows(int[] groupIds, Vector[] arguments, int rowCount);

  /** Equivalent to {@link #addRows} for at least one row, where all {@code groupIds} are equal. */
  public void addRowsOfOneGroup(int[] groupIds, Vector[] arguments, int rowCount) {
    addRows(groupIds, arguments, rowCount);
  }

  /** Merges row {@code i} of {@code states} into the group {@code groupIds[i]}. */
  public abstract void addStates(int[] groupIds, Vector[] states, int rowCount);

  /** Merges group {@code sourceIds[i]} into another group {@code targetIds[i]}, for ascending i. */
  public abstract void mergeGroups(int[] targetIds, int[] sourceIds, int count);

  /** Returns the state of each row as a group of its own, sharing arrays with {@code arguments}. */
  public abstract Vector[] convertToStates(Vector[] arguments, int rowCount);

  public abstract Vector[] getStates(int startGroupId, int count);

  public abstract Vector getResults(int startGroupId, int count);

  /**
   * Returns how many of the {@code count} groups from {@code startGroupId} one batch should hold.
   */
  public int limitOutputCount(int startGroupId, int count) {
    return count;
  }

  /** Empties the groups in {@code [startGroupId, endGroupId)}. */
  public abstract void clearGroups(int startGroupId, int endGroupId);

  public abstract long getRetainedBytes();

  abstract List<Type> getStateTypes();
}
