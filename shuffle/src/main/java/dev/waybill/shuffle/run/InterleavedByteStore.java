package dev.waybill.shuffle.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One run that {@link RunInterleaver} has divided into pieces. Its addresses start at 0. */
final class InterleavedByteStore implements ByteStore {
  /** The location of each stripe, which has one piece of every run of a segment. */
  private final List<RunStorage.Location> stripes;

  /** The address at which each piece starts, and then the length of the run. */
  private final int[] pieceStarts;

  private final int[] offsetsInStripes;

  InterleavedByteStore(
      List<RunStorage.Location> stripes, int[] pieceStarts, int[] offsetsInStripes) {
    this.stripes = stripes;
    this.pieceStarts = pieceStarts;
    this.offsetsInStripes = offsetsInStripes;
  }

  @Override
  public void readBytes(long address, ByteBuffer target) throws IOException {
    for (Extent extent : locateRange(address, address + target.remaining())) {
      extent.copyBytes(target);
    }
  }

  @Override
  public void announceRead(long start, long end, long limit) {
    locateRange(start, end).forEach(Extent::announceRead);
  }

  /** Returns the non-empty ranges of files that hold {@code [start, end)}. */
  List<Extent> locateRange(long start, long end) {
    List<Extent> extents = new ArrayList<>(2);
    for (int index = findPiece(start); start < end; index++) {
      int length = (int) (Math.min(end, pieceStarts[index + 1]) - start);
      if (length > 0) {
        extents.add(new Extent(stripes.get(index).store(), translateAddress(index, start), length));
      }
      start += length;
    }
    return extents;
  }

  /** Returns a piece that starts at or contains {@code address}. It may be empty. */
  private int findPiece(long address) {
    int searchResult = Arrays.binarySearch(pieceStarts, (int) address);
    return searchResult < 0 ? ~searchResult - 1 : searchResult;
  }

  private long translateAddress(int index, long address) {
    return stripes.get(index).address() + offsetsInStripes[index] + address - pieceStarts[index];
  }
}
