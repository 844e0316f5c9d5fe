package dev.waybill.function.kernel;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Vector;
import dev.waybill.plan.expression.Literal;
import java.util.Arrays;
import java.util.List;

/** Tests whether a 64-bit value is one of a nonempty list of literals that are not NULL. */
public final class LongSetPredicate extends PredicateKernel {
  private static final long HASH_MULTIPLIER = 0x9e37_79b9_7f4a_7c15L;

  /** A sparse table makes the branch that continues probing predictable. */
  private static final int SLOTS_PER_KEY = 32;

  private static final int MAX_SPARSE_SLOT_COUNT = 4096;

  private final OrderKeys orderKeys;
  private final long[] slotKeys;

  /** Whether a probe passed the slot, so that a lookup must continue after it. */
  private final boolean[] hasOverflow;

  private final int hashShift;

  public LongSetPredicate(Type type, List<Literal> literals) {
    orderKeys = new OrderKeys(type);
    int keyCount = Integer.highestOneBit(literals.size());
    int slotCount =
        Math.max(4 * keyCount, Math.min(keyCount * SLOTS_PER_KEY, MAX_SPARSE_SLOT_COUNT));
    hashShift = Long.numberOfLeadingZeros(slotCount - 1L);
    slotKeys = new long[slotCount];
    hasOverflow = new boolean[slotCount];
    // Unused slots repeat a member, so that a lookup needs no test for an empty slot.
    Arrays.fill(slotKeys, OrderKeys.getKey(type, literals.getFirst().low()));
    boolean[] isUsed = new boolean[slotCount];
    for (Literal literal : literals) {
      long key = OrderKeys.getKey(type, literal.low());
      int slot = getFirstSlot(key);
      while (isUsed[slot] && slotKeys[slot] != key) {
        hasOverflow[slot] = true;
        slot = (slot + 1) & (slotCount - 1);
      }
      isUsed[slot] = true;
      slotKeys[slot] = key;
    }
  }

  @Override
  public int selectRows(Vector[] arguments, boolean expected, int[] rows, int count, int[] output) {
    long[] keys = orderKeys.getKeys(arguments[0], rows[count - 1] + 1);
    int negationBit = expected ? 0 : 1;
    int outputCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      long key = keys[row];
      int slot = getFirstSlot(key);
      while (hasOverflow[slot] && slotKeys[slot] != key) {
        slot = (slot + 1) & (slotKeys.length - 1);
      }
      long difference = slotKeys[slot] ^ key;
      output[outputCount] = row;
      outputCount += (int) ((~difference & (difference - 1)) >>> 63) ^ negationBit;
    }
    return outputCount;
  }

  private int getFirstSlot(long key) {
    return (int) ((key * HASH_MULTIPLIER) >>> hashShift);
  }
}
