package dev.waybill.shuffle.run;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.shuffle.page.PageGroups;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes buffered runs to files as stripes, each of which has the pages of one group from all runs.
 * A reader then needs one disk read for all of them. The runs keep their bytes and indexes; only
 * their addresses are translated.
 */
public final class RunInterleaver {
  private static final int MIN_WRITE_BYTES = 256 << 10;

  /** The heap size of the location of a stripe. */
  private static final int LOCATION_BYTES = 28;

  private RunInterleaver() {}

  /** Returns {@code runs} as they are in {@code storage}, which the caller retains. */
  public static List<Run> writeRuns(List<Run> runs, PageGroups groups, RunStorage storage)
      throws IOException {
    // The last stripe has what follows the pages.
    int stripeCount = (runs.size() == 1 ? 1 : groups.getCount()) + 1;
    int[][] pieceStarts = new int[runs.size()][];
    for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
      pieceStarts[runIndex] = divideRun(runs.get(runIndex), groups, stripeCount);
    }
    int[][] offsetsInStripes = new int[runs.size()][stripeCount];
    int[] stripeOffsets = new int[stripeCount];
    List<RunStorage.Location> stripes = new ArrayList<>(stripeCount);
    var output = new ByteOutput();
    for (int stripeIndex = 0; stripeIndex < stripeCount && !runs.isEmpty(); stripeIndex++) {
      stripeOffsets[stripeIndex] = output.getSize();
      for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
        int[] starts = pieceStarts[runIndex];
        offsetsInStripes[runIndex][stripeIndex] = output.getSize() - stripeOffsets[stripeIndex];
        copyBytes(runs.get(runIndex), starts[stripeIndex], starts[stripeIndex + 1], output);
      }
      if (output.getSize() >= MIN_WRITE_BYTES || stripeIndex == stripeCount - 1) {
        RunStorage.Location location = storage.appendToFile(output.getArray(), output.getSize());
        while (stripes.size() <= stripeIndex) {
          stripes.add(
              new RunStorage.Location(
                  location.store(), location.address() + stripeOffsets[stripes.size()]));
        }
        output.setSize(0);
      }
    }
    List<Run> writtenRuns = new ArrayList<>();
    for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
      Run run = runs.get(runIndex);
      PageIndex index = run.residentIndex();
      storage.chargeInterleavedRun(
          (index == null ? 0 : index.getEncodedLength())
              + (2L * Integer.BYTES + LOCATION_BYTES / runs.size()) * stripeCount);
      writtenRuns.add(
          run.withLocation(
              new InterleavedByteStore(stripes, pieceStarts[runIndex], offsetsInStripes[runIndex]),
              0));
    }
    return writtenRuns;
  }

  /** Returns the offset of each piece of {@code run}, and then its length. */
  private static int[] divideRun(Run run, PageGroups groups, int stripeCount) throws IOException {
    PageIndex index = run.readIndex();
    int[] starts = new int[stripeCount + 1];
    for (int stripeIndex = 1; stripeIndex < stripeCount - 1; stripeIndex++) {
      starts[stripeIndex] = index.getOffset(index.findStartPage(groups.getEnd(stripeIndex - 1)));
    }
    starts[stripeCount - 1] = run.pageBytes();
    starts[stripeCount] = run.storedLength();
    return starts;
  }

  private static void copyBytes(Run run, int start, int end, ByteOutput output) throws IOException {
    byte[] target = output.reserveBytes(end - start);
    run.store()
        .readBytes(run.address() + start, ByteBuffer.wrap(target, output.getSize(), end - start));
    output.setSize(output.getSize() + end - start);
  }
}
