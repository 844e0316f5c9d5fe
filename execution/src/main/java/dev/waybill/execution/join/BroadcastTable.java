package dev.waybill.execution.join;

import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.execution.InputStop;
import dev.waybill.execution.TaskContext;
import dev.waybill.plan.node.Join;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The build rows that the tasks of a worker share, unless they exceed the available memory. */
public final class BroadcastTable implements AutoCloseable {
  private final @Nullable JoinTable table;

  /** Builds the table of {@code join} from the batches that {@code producer} pushes. */
  public BroadcastTable(Join join, TaskContext context, Consumer<BatchSink> producer) {
    var candidate = new JoinTable(new JoinLayout(join), context.getMemoryPool().getWorkerPool());
    candidate.deferIndexing();
    boolean isComplete = false;
    try {
      isComplete = fillTable(candidate, producer);
    } finally {
      if (!isComplete) {
        candidate.close();
      }
    }
    table = isComplete ? candidate : null;
  }

  @Nullable JoinTable getTable() {
    return table;
  }

  @Override
  public void close() {
    if (table != null) {
      table.close();
    }
  }

  private static boolean fillTable(JoinTable table, Consumer<BatchSink> producer) {
    var stop = new InputStop();
    BatchSink sink =
        batch -> {
          if (!table.addRows(batch)) {
            throw stop;
          }
        };
    return stop.runProducer(() -> {
      producer.accept(sink);
      table.finishBuild();
      // Writing the bytes of identifiers on demand is not thread-safe.
      for (Vector column : table.getRows().columns()) {
        if (column instanceof BytesVector strings) {
          var _ = strings.data();
        }
      }
    });
  }
}
