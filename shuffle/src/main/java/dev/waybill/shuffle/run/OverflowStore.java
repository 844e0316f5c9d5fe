package dev.waybill.shuffle.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Holds the shuffle files for which a worker's disks have no space. Thread-safe. */
public interface OverflowStore {
  /** The content of one file. Thread-safe. */
  interface StoredFile {
    /** Fills the remainder of {@code target} with the bytes that start at {@code offset}. */
    void readBytes(long offset, ByteBuffer target) throws IOException;

    void deleteFile();
  }

  /** Returns whether the store is on one of the worker's disks, so that an upload frees nothing. */
  boolean sharesDisk();

  /** Copies {@code file}, or throws a {@code WaybillException}. */
  StoredFile uploadFile(Path file);
}
