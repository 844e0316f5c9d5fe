package dev.waybill.worker.bucket;

import dev.waybill.common.encoding.PageDecoder;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.type.Field;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.storage.cache.CacheReadException;
import dev.waybill.storage.cache.EntryReader;
import dev.waybill.storage.store.ReadCounters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Decodes some columns of the open cache entries of a bucket. Not thread-safe. */
final class BucketReader implements AutoCloseable {
  private static final byte[] NO_DATA = {};

  private final Bucket bucket;
  private final List<FrameCache.Entry> entries = new ArrayList<>();
  private final int[] columnIndexes;
  private final ArrayPool pool;
  private final ReadCounters counters;
  private final PageDecoder decoder;
  private final FrameCache frameCache;
  private final List<FrameCache.Frame> pinnedFrames = new ArrayList<>();

  /** For each column, the array for frames that {@link #frameCache} has no room for. */
  private final byte[][] buffers;

  private final byte[][] frames;
  private final int[] pageOffsets;

  BucketReader(
      Bucket bucket,
      List<Field> columns,
      FrameCache frameCache,
      ArrayPool pool,
      ReadCounters counters) {
    this.frameCache = frameCache;
    this.bucket = bucket;
    this.pool = pool;
    this.counters = counters;
    columnIndexes = columns.stream().mapToInt(bucket.layout().columns()::indexOf).toArray();
    decoder = new PageDecoder(columns.stream().map(Field::type).toList());
    frames = new byte[columnIndexes.length][0];
    buffers = new byte[columnIndexes.length][0];
    pageOffsets = new int[columnIndexes.length];
  }

  /** Takes ownership of {@code entry}. */
  void addEntry(EntryReader entry) {
    entries.add(frameCache.new Entry(entry));
  }

  /**
   * Pushes the rows of the slices {@code [startSlice, endSlice)} to {@code sink}, which may throw
   * to stop early.
   */
  void readSlices(int startSlice, int endSlice, BatchSink sink, Runnable cancellationCheck)
      throws CacheReadException {
    if (decoder.getRowCount() > 0) {
      var _ = decoder.takeBatch();
    }
    try {
      for (FrameCache.Entry entry : entries) {
        cancellationCheck.run();
        for (int partIndex = 0;
            partIndex < entry.getReader().getFrameCount() / bucket.getFramesPerPart();
            partIndex++) {
          for (int sliceIndex = startSlice; sliceIndex < endSlice; sliceIndex++) {
            decodeFrames(loadFrames(entry, partIndex, sliceIndex), sink);
          }
        }
      }
    } finally {
      releaseFrames();
    }
    if (decoder.getRowCount() > 0) {
      sink.addBatch(decoder.takeBatch());
    }
  }

  @Override
  public void close() {
    entries.forEach(entry -> entry.getReader().close());
    Arrays.stream(buffers).forEach(pool::releaseArray);
  }

  /** Sets {@link #frames} and {@link #pageOffsets}, and returns the end of the first frame. */
  private int loadFrames(FrameCache.Entry entry, int partIndex, int sliceIndex)
      throws CacheReadException {
    releaseFrames();
    EntryReader reader = entry.getReader();
    for (int index = 0; index < frames.length; index++) {
      int frameIndex = bucket.getFrameIndex(partIndex, columnIndexes[index], sliceIndex);
      FrameCache.Frame frame = entry.pinFrame(frameIndex);
      if (frame == null) {
        frames[index] = readFrame(reader, frameIndex, index);
        pageOffsets[index] = 0;
      } else {
        pinnedFrames.add(frame);
        frames[index] = frame.data();
        pageOffsets[index] = frame.offset();
      }
      counters.scannedBytes().add(reader.getFrameLength(frameIndex));
    }
    return pageOffsets[0]
        + reader.getFrameLength(bucket.getFrameIndex(partIndex, columnIndexes[0], sliceIndex));
  }

  private byte[] readFrame(EntryReader reader, int frameIndex, int bufferIndex)
      throws CacheReadException {
    int length = reader.getFrameLength(frameIndex) + ByteOutput.PADDING_BYTES;
    if (buffers[bufferIndex].length < length) {
      pool.releaseArray(buffers[bufferIndex]);
      buffers[bufferIndex] = pool.acquireBytes(length);
    }
    reader.readFrame(frameIndex, buffers[bufferIndex]);
    return buffers[bufferIndex];
  }

  private void releaseFrames() {
    pinnedFrames.forEach(FrameCache.Frame::release);
    pinnedFrames.clear();
    Arrays.fill(frames, NO_DATA);
  }

  private void decodeFrames(int firstFrameEnd, BatchSink sink) {
    while (pageOffsets[0] < firstFrameEnd) {
      int rowCount = PageDecoder.readRowCount(frames[0], pageOffsets[0]);
      if (decoder.isBatchFull() || decoder.getRowCount() + rowCount > Batch.MAX_ROW_COUNT) {
        sink.addBatch(decoder.takeBatch());
      }
      decoder.appendColumns(frames, pageOffsets, 0, rowCount);
      for (int index = 0; index < frames.length; index++) {
        pageOffsets[index] +=
            Integer.BYTES + LittleEndian.getInt(frames[index], pageOffsets[index] + Integer.BYTES);
      }
    }
  }
}
