package dev.waybill.function.aggregate;

/** An accumulator whose state is in arrays indexed by group id, which grow by doubling. */
abstract class ArrayAccumulator extends Accumulator {
  private int groupCount;
  private int capacity;

  @Override
  public final void setGroupCount(int newGroupCount) {
    if (newGroupCount > capacity) {
      int oldCapacity = capacity;
      capacity = Math.max(newGroupCount, 2 * capacity);
      resizeArrays(capacity);
      clearGroups(oldCapacity, capacity);
    } else if (newGroupCount < groupCount) {
      clearGroups(newGroupCount, groupCount);
    }
    groupCount = newGroupCount;
  }

  final int getGroupCount() {
    return groupCount;
  }

  abstract void resizeArrays(int newCapacity);
}
