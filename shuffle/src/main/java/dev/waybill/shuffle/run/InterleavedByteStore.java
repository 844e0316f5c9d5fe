package dev.waybill.shuffle.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** One run that {@link RunInterleaver} has divided into pieces. Its addresses start at 0. */
final class InterleavedByteStore implements ByteStore {
  /** The location of each stripe, which has one piece of every run of a batch. */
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
    long end = address + target.remaining();
    for (int index = findPiece(address); address < end; index++) {
      int length = (int) (Math.min(end, pieceStarts[index + 1]) - address);
      stripes
          .get(index)
          .store()
          .readBytes(translateAddress(index, address), target.limit(target.position() + length));
      address += length;
    }
  }

  @Override
  public void announceRead(long start, long end, long limit) {
    for (int index = findPiece(start); start < end; index++) {
      long pieceEnd = Math.min(end, pieceStarts[index + 1]);
      long fileEnd = translateAddress(index, pieceEnd);
      stripes.get(index).store().announceRead(translateAddress(index, start), fileEnd, fileEnd);
      start = pieceEnd;
    }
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
