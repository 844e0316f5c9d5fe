package dev.waybill.storage.table;

import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A segment that is read when a filter first fails to exclude it by its summary. Thread-safe. */
public final class DeferredSegment implements SegmentSource {
  private final String listingId;
  private final int fileCount;
  private final long estimatedBytes;
  private final Map<String, ColumnBounds> boundsByColumn;
  private final Supplier<FileSegment> loader;
  private @Nullable FileSegment segment;

  public DeferredSegment(
      String listingId,
      int fileCount,
      long estimatedBytes,
      Map<String, ColumnBounds> boundsByColumn,
      Supplier<FileSegment> loader) {
    this.listingId = listingId;
    this.fileCount = fileCount;
    this.estimatedBytes = estimatedBytes;
    this.boundsByColumn = boundsByColumn;
    this.loader = loader;
  }

  @Override
  public String getListingId() {
    return listingId;
  }

  @Override
  public int getFileCount() {
    return fileCount;
  }

  @Override
  public long getRetainedBytes() {
    return estimatedBytes;
  }

  @Override
  public ColumnBounds getSummaryBounds(TableSchema schema, int fieldIndex) {
    return boundsByColumn.getOrDefault(schema.getField(fieldIndex).name(), ColumnBounds.UNKNOWN);
  }

  @Override
  public synchronized FileSegment loadSegment() {
    if (segment == null) {
      segment = loader.get();
    }
    return segment;
  }

  synchronized boolean isLoaded() {
    return segment != null;
  }
}
