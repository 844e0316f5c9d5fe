package dev.waybill.execution.write;

import dev.waybill.common.memory.MemoryPool;
import dev.waybill.common.memory.MemoryReservation;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.FileSchema;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.storage.writer.DataFileWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Collects deleted positions, and writes one Iceberg position delete file per data file. */
final class PositionDeleteWriter implements AutoCloseable {
  /** The Iceberg specification reserves these field ids. */
  private static final FileSchema SCHEMA =
      new FileSchema(
          List.of(new Field("file_path", Type.VARCHAR), new Field("pos", Type.BIGINT)),
          List.of(Integer.MAX_VALUE - 101, Integer.MAX_VALUE - 102),
          List.of());

  /** The bits of {@link Scan#ROW_POSITION_COLUMN} that hold the index of a row in its file. */
  private static final long ROW_INDEX_MASK = (1L << 40) - 1;

  /** The size of the bitmaps that needs no reservation. They take up to 2 bytes per position. */
  private static final int UNRESERVED_BYTES = 1 << 20;

  private final AttemptFiles files;
  private final Map<String, RoaringBitmap> positionsByPath = new HashMap<>();
  private final MemoryReservation reservation;
  private long bufferedCount;

  PositionDeleteWriter(AttemptFiles files, MemoryPool memoryPool) {
    reservation = memoryPool.createReservation();
    this.files = files;
  }

  /** Adds the positions of the rows whose path is not NULL. */
  void addPositions(StringVector paths, LongVector positions, int rowCount) {
    var bitmap = new RoaringBitmap();
    int lastStart = 0;
    int lastEnd = 0;
    int deletedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (paths.isNull(row)) {
        continue;
      }
      int start = paths.getStart(row);
      int end = paths.getEnd(row);
      if (!Arrays.equals(paths.data(), start, end, paths.data(), lastStart, lastEnd)) {
        bitmap = positionsByPath.computeIfAbsent(paths.getString(row), _ -> new RoaringBitmap());
        lastStart = start;
        lastEnd = end;
      }
      bitmap.add(Math.toIntExact(positions.values()[row] & ROW_INDEX_MASK));
      deletedCount++;
    }
    files.addDeletedRows(deletedCount);
    bufferedCount += deletedCount;
    if (!reservation.tryResize(Math.max(0, Short.BYTES * bufferedCount - UNRESERVED_BYTES))) {
      finishFiles();
    }
  }

  void finishFiles() {
    positionsByPath.forEach(this::writeFile);
    positionsByPath.clear();
    bufferedCount = 0;
    reservation.close();
  }

  @Override
  public void close() {
    reservation.close();
  }

  private void writeFile(String path, RoaringBitmap bitmap) {
    DataFileWriter file = files.createFile(SCHEMA);
    long[] positions = new long[Math.min(Batch.MAX_ROW_COUNT, bitmap.getCardinality())];
    Vector paths = Values.createVector(Type.VARCHAR, Collections.nCopies(positions.length, path));
    for (IntIterator iterator = bitmap.getIntIterator(); iterator.hasNext(); ) {
      int rowCount = 0;
      while (rowCount < positions.length && iterator.hasNext()) {
        positions[rowCount++] = iterator.next();
      }
      file.addBatch(new Batch(rowCount, paths, new LongVector(positions, null)));
    }
    files.commitFile(file, file.finishFile().withDeletedFromPath(path));
  }
}
