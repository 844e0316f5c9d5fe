package dev.waybill.execution.aggregate;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects pairs of group id and long in chunks, and then arranges the longs by group. */
final class GroupedValueBuffer {
  /** A pair in a chunk, and the copy of its value in the arranged array. */
  static final int BYTES_PER_VALUE = Integer.BYTES + 2 * Long.BYTES;

  private static final int CHUNK_SIZE = Batch.MAX_ROW_COUNT;

  private record Chunk(int[] groupIds, long[] values) {}

  private final List<Chunk> chunks = new ArrayList<>();
  private int valueCount;
  private int[] groupOffsets = new int[0];
  private long[] arrangedValues = new long[0];

  int getValueCount() {
    return valueCount;
  }

  void addValues(int[] groupIds, long[] values, int count) {
    int copiedCount = 0;
    while (copiedCount < count) {
      if (valueCount / CHUNK_SIZE == chunks.size()) {
        chunks.add(new Chunk(new int[CHUNK_SIZE], new long[CHUNK_SIZE]));
      }
      Chunk chunk = chunks.get(valueCount / CHUNK_SIZE);
      int offset = valueCount % CHUNK_SIZE;
      int length = Math.min(count - copiedCount, CHUNK_SIZE - offset);
      System.arraycopy(groupIds, copiedCount, chunk.groupIds(), offset, length);
      System.arraycopy(values, copiedCount, chunk.values(), offset, length);
      copiedCount += length;
      valueCount += length;
    }
  }

  /** Pushes the pairs to {@code sink} as two 64-bit columns. */
  void transferPairs(BatchSink sink) {
    for (int start = 0; start < valueCount; start += CHUNK_SIZE) {
      Chunk chunk = chunks.get(start / CHUNK_SIZE);
      long[] groupIds = Arrays.stream(chunk.groupIds()).asLongStream().toArray();
      sink.addBatch(
          new Batch(
              getChunkLength(start),
              new LongVector(groupIds, null),
              new LongVector(chunk.values(), null)));
    }
  }

  /** Returns an array in which each group's values start at {@link #getGroupStart}. */
  long[] arrangeByGroup(int groupCount) {
    if (groupOffsets.length <= groupCount) {
      groupOffsets = new int[groupCount + groupCount / 8 + 1];
    }
    if (arrangedValues.length < valueCount) {
      arrangedValues = new long[chunks.size() * CHUNK_SIZE];
    }
    Arrays.fill(groupOffsets, 0, groupCount + 1, 0);
    for (int start = 0; start < valueCount; start += CHUNK_SIZE) {
      countValues(chunks.get(start / CHUNK_SIZE).groupIds(), getChunkLength(start));
    }
    for (int groupId = 1; groupId <= groupCount; groupId++) {
      groupOffsets[groupId] += groupOffsets[groupId - 1];
    }
    for (int start = 0; start < valueCount; start += CHUNK_SIZE) {
      distributeValues(chunks.get(start / CHUNK_SIZE), getChunkLength(start));
    }
    return arrangedValues;
  }

  /** Returns the start of a group, which is also the end of the previous group. */
  int getGroupStart(int groupId) {
    return groupOffsets[groupId];
  }

  /** Removes all values and keeps the arrays. */
  void clear() {
    valueCount = 0;
  }

  private int getChunkLength(int start) {
    return Math.min(CHUNK_SIZE, valueCount - start);
  }

  private void countValues(int[] groupIds, int length) {
    for (int index = 0; index < length; index++) {
      groupOffsets[groupIds[index]]++;
    }
  }

  private void distributeValues(Chunk chunk, int length) {
    for (int index = 0; index < length; index++) {
      arrangedValues[--groupOffsets[chunk.groupIds()[index]]] = chunk.values()[index];
    }
  }
}
