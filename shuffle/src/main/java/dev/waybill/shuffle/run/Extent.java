package dev.waybill.shuffle.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A range of a store, which one read transfers. */
public record Extent(ByteStore store, long address, int byteLength) {
  /** Returns the same bytes as the extents of {@code segments}, with adjacent ones combined. */
  static List<Extent> coalesceSegments(List<ChunkPlan.Segment> segments) {
    List<Extent> extents = new ArrayList<>();
    for (int index = 0; index < segments.size(); ) {
      Extent first = segments.get(index).extent();
      int byteLength = 0;
      for (; index < segments.size(); index++) {
        Extent next = segments.get(index).extent();
        if (!next.store.equals(first.store) || next.address != first.address + byteLength) {
          break;
        }
        byteLength += next.byteLength;
      }
      extents.add(new Extent(first.store, first.address, byteLength));
    }
    return extents;
  }

  /** Appends the bytes to {@code target}, whose limit it moves to their end. */
  void copyBytes(ByteBuffer target) throws IOException {
    store.readBytes(address, target.limit(target.position() + byteLength));
  }

  void announceRead() {
    store.announceRead(address, address + byteLength, address + byteLength);
  }
}
