package dev.waybill.shuffle.run;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.shuffle.page.PageGroups;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the runs of one attempt to files in batches, with the pages of each slot's groups
 * adjacent. A reader then needs one disk read per batch instead of one per run. The runs keep their
 * bytes and indexes; only their addresses are translated. Not thread-safe.
 */
public final class RunInterleaver implements AutoCloseable {
  private static final int GROUPS_PER_STRIPE = 2;
  private static final int MAX_RUN_COUNT = 16;
  private static final int MIN_WRITE_BYTES = 256 << 10;

  /** The heap size of the location of a stripe. */
  private static final int LOCATION_BYTES = 28;

  private final RunStorage storage;
  private final PageGroups groups;
  private final Consumer<Run> destination;
  private final List<Run> bufferedRuns = new ArrayList<>();
  private @Nullable RunStorage buffer;

  /** The caller retains {@code storage}. */
  public RunInterleaver(RunStorage storage, PageGroups groups, Consumer<Run> destination) {
    this.storage = storage;
    this.groups = groups;
    this.destination = destination;
  }

  /** Passes {@code run} to the destination, at the latest in {@link #flushRuns}. */
  public void addRun(EncodedRun run) {
    Run bufferedRun = null;
    if (groups.alignsRun(run.rowCount()) && storage.hasIndexMemory()) {
      buffer = buffer == null ? storage.createBuffer() : buffer;
      bufferedRun = buffer.tryAppendToMemory(run);
    }
    if (bufferedRun == null) {
      destination.accept(storage.appendRun(run));
    } else {
      bufferedRuns.add(bufferedRun);
    }
    if (bufferedRun == null || bufferedRuns.size() == MAX_RUN_COUNT) {
      flushRuns();
    }
  }

  public void flushRuns() {
    try {
      if (!bufferedRuns.isEmpty()) {
        writeBatch();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      close();
    }
  }

  @Override
  public void close() {
    bufferedRuns.clear();
    if (buffer != null) {
      buffer.release();
      buffer = null;
    }
  }

  private void writeBatch() throws IOException {
    // The last stripe has what follows the pages.
    int stripeCount =
        (bufferedRuns.size() == 1 ? 1 : Math.ceilDiv(groups.getCount(), GROUPS_PER_STRIPE)) + 1;
    List<int[]> pieceStarts = new ArrayList<>();
    for (Run run : bufferedRuns) {
      pieceStarts.add(divideRun(run, stripeCount));
    }
    int[][] offsetsInStripes = new int[bufferedRuns.size()][stripeCount];
    int[] stripeOffsets = new int[stripeCount];
    List<RunStorage.Location> stripes = new ArrayList<>(stripeCount);
    var output = new ByteOutput();
    for (int stripeIndex = 0; stripeIndex < stripeCount; stripeIndex++) {
      stripeOffsets[stripeIndex] = output.getSize();
      for (int runIndex = 0; runIndex < bufferedRuns.size(); runIndex++) {
        int[] starts = pieceStarts.get(runIndex);
        offsetsInStripes[runIndex][stripeIndex] = output.getSize() - stripeOffsets[stripeIndex];
        copyBytes(bufferedRuns.get(runIndex), starts[stripeIndex], starts[stripeIndex + 1], output);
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
    for (int runIndex = 0; runIndex < bufferedRuns.size(); runIndex++) {
      Run run = bufferedRuns.get(runIndex);
      PageIndex index = run.residentIndex();
      storage.chargeInterleavedRun(
          (index == null ? 0 : index.getEncodedLength())
              + (2L * Integer.BYTES + LOCATION_BYTES / bufferedRuns.size()) * stripeCount);
      destination.accept(
          run.withLocation(
              new InterleavedByteStore(
                  stripes, pieceStarts.get(runIndex), offsetsInStripes[runIndex]),
              0));
    }
  }

  /** Returns the offset of each piece of {@code run}, and then its length. */
  private int[] divideRun(Run run, int stripeCount) throws IOException {
    PageIndex index = run.readIndex();
    int[] starts = new int[stripeCount + 1];
    for (int stripeIndex = 1; stripeIndex < stripeCount - 1; stripeIndex++) {
      starts[stripeIndex] =
          index.getOffset(index.findStartPage(groups.getEnd(stripeIndex * GROUPS_PER_STRIPE - 1)));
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
