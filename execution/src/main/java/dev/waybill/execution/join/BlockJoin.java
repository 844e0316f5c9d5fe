package dev.waybill.execution.join;

import dev.waybill.common.memory.MemoryReservation;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.spill.SpillFile;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins spilled inputs by reading all probe rows once per block of build rows that fits in memory.
 */
final class BlockJoin {
  private final JoinLayout layout;
  private final SpillFile probeFile;

  private final MemoryReservation historyReservation;

  /** The packed {@link MatchStates} of each batch of the probe file. */
  private final List<byte[]> histories = new ArrayList<>();

  private int batchIndex;

  private BlockJoin(JoinLayout layout, SpillFile probeFile, MemoryReservation reservation) {
    this.layout = layout;
    this.probeFile = probeFile;

    this.historyReservation = reservation;
  }

  static void joinFiles(
      JoinLayout layout,
      SpillFile buildFile,
      SpillFile probeFile,
      TaskContext context,
      BatchSink output) {
    try (MemoryReservation reservation = context.getMemoryPool().createReservation()) {
      var join = new BlockJoin(layout, probeFile, reservation);
      SpillFile.Reader buildReader = buildFile.openReader();
      Batch batch = buildReader.nextBatch();
      while (batch != null) {
        try (var table = new JoinTable(layout, context.getMemoryPool())) {
          boolean hasMemory = true;
          while (hasMemory && batch != null) {
            hasMemory = table.addRows(batch);
            batch = buildReader.nextBatch();
          }
          table.finishBuild();
          join.probeBlock(new JoinProber(layout, table, false, context, output), batch == null);
        }
      }
    }
  }

  private void probeBlock(JoinProber prober, boolean isLastBlock) {
    prober.startProbe();
    batchIndex = 0;
    probeFile.readAll(
        layout.tracksProbeMatches()
            ? batch -> prober.joinBatchWithBlock(batch, getNextHistory(batch), isLastBlock)
            : prober::joinBatch);
    prober.finishProbe();
  }

  private byte[] getNextHistory(Batch batch) {
    if (batchIndex == histories.size()) {
      histories.add(MatchStates.createHistory(batch.rowCount()));
      historyReservation.forceResize(historyReservation.getBytes() + histories.getLast().length);
    }
    return histories.get(batchIndex++);
  }
}
