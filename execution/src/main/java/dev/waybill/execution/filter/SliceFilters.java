package dev.waybill.execution.filter;

import dev.waybill.common.memory.MemoryPool;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.execution.RowSource;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.RuntimeFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** The runtime filters of one {@link FilterChain} whose keys are those of the current slice. */
public final class SliceFilters implements AutoCloseable {
  private final MemoryPool pool;
  private final BiFunction<PlanNode, BatchSink, RowSource> sourceFactory;
  private final List<Entry> entries = new ArrayList<>();
  private BatchSink keySink = _ -> {};

  private record Entry(Type type, RowSource source, KeyFilter filter) {}

  public SliceFilters(MemoryPool pool, BiFunction<PlanNode, BatchSink, RowSource> sourceFactory) {
    this.pool = pool;
    this.sourceFactory = sourceFactory;
  }

  /** Returns the filter of {@code node}, which has no keys before the first slice. */
  public KeyFilter addFilter(RuntimeFilter node) {
    Type type = node.key().type();
    KeyFilter filter = KeyFilterBuilder.buildFilter(type, pool, _ -> {});
    entries.add(
        new Entry(
            type, sourceFactory.apply(node.source(), batch -> keySink.addBatch(batch)), filter));
    return filter;
  }

  /** Returns a source that builds the filters of each slice before {@code input} produces it. */
  public RowSource precedeSource(RowSource input) {
    if (entries.isEmpty()) {
      return input;
    }
    return (sliceIndex, _) -> {
      for (Entry entry : entries) {
        entry
            .filter()
            .replaceKeys(
                KeyFilterBuilder.buildFilter(
                    entry.type(),
                    pool,
                    sink -> {
                      keySink = sink;
                      entry.source().produceSlice(sliceIndex, /* mustFlush= */ true);
                    }));
      }
      input.produceSlice(sliceIndex, /* mustFlush= */ true);
    };
  }

  @Override
  public void close() {
    entries.forEach(entry -> entry.filter().close());
  }
}
