package dev.waybill.execution.spill;

import dev.waybill.common.encoding.PageDecoder;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.memory.MemoryReservation;
import dev.waybill.common.thread.TaskState;
import dev.waybill.common.thread.TaskTimer;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchBuilder;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.Selections;
import dev.waybill.execution.TaskContext;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A temporary sequence of rows on disk. It is written once and can then be read any number of
 * times, in the order of writing and always as the same batches. Not thread-safe.
 */
public final class SpillFile implements BatchSink, AutoCloseable {
  /** Wide rows are written in smaller pages, to bound the memory of writers and readers. */
  private static final int MAX_PENDING_BYTES = 256 << 10;

  private final TaskContext context;
  private final List<Type> types;
  private final MemoryReservation reservation;
  private @Nullable SpillWriter writer;
  private BatchBuilder pendingRows;
  private @Nullable Path path;
  private @Nullable FileChannel channel;
  private long rowCount;
  private long fileBytes;

  public SpillFile(TaskContext context, List<Type> types) {
    this(context, types, new SpillWriter());
  }

  SpillFile(TaskContext context, List<Type> types, SpillWriter writer) {
    this.context = context;
    this.types = types;
    this.writer = writer;
    this.reservation = context.getMemoryPool().createReservation();
    this.pendingRows = new BatchBuilder(types);
  }

  public long getRowCount() {
    return rowCount;
  }

  @Override
  public void addBatch(Batch batch) {
    if (pendingRows.getRowCount() == 0 && batch.rowCount() >= Batch.MAX_ROW_COUNT / 2) {
      rowCount += batch.rowCount();
      writePage(batch);
    } else {
      addRows(batch, Selections.getAllRows(), 0, batch.rowCount());
    }
  }

  /** Appends the rows {@code indexes[offset, offset + count)} of {@code batch}. */
  public void addRows(Batch batch, int[] indexes, int offset, int count) {
    rowCount += count;
    int addedCount = 0;
    while (addedCount < count) {
      int stepCount = Math.min(count - addedCount, Batch.MAX_ROW_COUNT - pendingRows.getRowCount());
      pendingRows.appendSelected(batch, indexes, offset + addedCount, stepCount);
      addedCount += stepCount;
      if (pendingRows.getRetainedBytes() > MAX_PENDING_BYTES) {
        flushPendingRows();
        pendingRows = new BatchBuilder(types);
      } else if (pendingRows.getRowCount() == Batch.MAX_ROW_COUNT) {
        flushPendingRows();
      }
    }
    reservation.forceResize(pendingRows.getRetainedBytes());
  }

  /** Writes the buffered rows and releases the buffers. Reading calls it implicitly. */
  public void finishWriting() {
    if (writer != null) {
      flushPendingRows();
      releaseBuffers();
    }
  }

  /** Writes the buffered rows and returns the position of the next page. */
  public long flushPage() {
    flushPendingRows();
    return fileBytes;
  }

  public Reader openReader() {
    finishWriting();
    return new Reader();
  }

  public void readAll(BatchSink sink) {
    Reader reader = openReader();
    for (Batch batch = reader.nextBatch(); batch != null; batch = reader.nextBatch()) {
      sink.addBatch(batch);
    }
  }

  /** Deletes the file. */
  @Override
  public void close() {
    releaseBuffers();
    if (channel != null && path != null && channel.isOpen()) {
      try {
        channel.close();
        Files.deleteIfExists(path);
        context.recordSpillBytes(-fileBytes);
      } catch (IOException e) {
        throw createError("delete", e);
      }
    }
  }

  private void releaseBuffers() {
    writer = null;
    pendingRows = new BatchBuilder(types);
    reservation.close();
  }

  private void flushPendingRows() {
    if (pendingRows.getRowCount() > 0) {
      writePage(pendingRows.build());
      pendingRows.reset();
    }
  }

  private void writePage(Batch batch) {
    context.checkCanceled();
    try {
      if (channel == null) {
        path = context.createSpillFile();
        channel =
            FileChannel.open(
                path, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.READ);
      }
      int pageBytes =
          Objects.requireNonNull(writer, "Writing has finished").writePage(batch, channel);
      fileBytes += pageBytes;
      context.recordSpillBytes(pageBytes);
    } catch (IOException e) {
      throw createError("write", e);
    }
  }

  private WaybillException createError(String action, IOException cause) {
    return WaybillException.fromIoFailure(
        "Cannot %s the spill file %s".formatted(action, path), cause);
  }

  /** A position in the file. */
  public final class Reader {
    private final PageDecoder decoder = new PageDecoder(types);
    private final ByteOutput buffer = new ByteOutput();
    private long position;

    private Reader() {}

    /** Continues reading at a position that {@link #flushPage} returned. */
    public void seekPage(long pagePosition) {
      position = pagePosition;
    }

    /** Returns the next rows, valid until the next call, or null at the end of the file. */
    public @Nullable Batch nextBatch() {
      if (position == fileBytes) {
        return null;
      }
      context.checkCanceled();
      try {
        return decoder.decodePage(readPage(), 0);
      } catch (IOException e) {
        throw createError("read", e);
      }
    }

    private byte[] readPage() throws IOException {
      byte[] header = readBytes(SpillWriter.HEADER_BYTES);
      int length = LittleEndian.getInt(header, 0);
      int checksum = LittleEndian.getInt(header, Integer.BYTES);
      if (length < 0 || length > fileBytes - position) {
        throw new IOException("Invalid page length " + length + " before offset " + position);
      }
      byte[] page = readBytes(length);
      if (SpillWriter.computeChecksum(page, 0, length) != checksum) {
        throw new IOException("Checksum mismatch before offset " + position);
      }
      return page;
    }

    private byte[] readBytes(int length) throws IOException {
      byte[] data = buffer.reserveBytes(length);
      ByteBuffer target = ByteBuffer.wrap(data, 0, length);
      try (var _ = TaskTimer.enterState(TaskState.DISK)) {
        while (target.hasRemaining()) {
          if (Objects.requireNonNull(channel).read(target, position + target.position()) < 0) {
            throw new EOFException("The file is shorter than its " + fileBytes + " written bytes");
          }
        }
      }
      position += length;
      return data;
    }
  }
}
