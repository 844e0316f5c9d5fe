package dev.waybill.storage.parquet;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.util.Objects;

/** The errors of the Parquet reader. Decoders state the problem; their caller adds the file. */
@SuppressWarnings("AnnotateFormatMethod")
public final class ParquetErrors {
  /** The largest page or footer: a quarter of the heap, and at most 1 GiB. */
  private static final long MAX_BUFFER_BYTES =
      Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 4);

  private ParquetErrors() {}

  public static WaybillException createCorruptionError(String format, Object... arguments) {
    return new WaybillException(ErrorCode.CORRUPT_FILE, format.formatted(arguments));
  }

  public static WaybillException createUnsupportedError(String feature) {
    return new WaybillException(ErrorCode.UNSUPPORTED_FEATURE, feature + " is not supported");
  }

  /** Returns {@code size}, a length that a file states, if a buffer of that size is permitted. */
  public static int checkBufferSize(long size) {
    if (size < 0) {
      throw createCorruptionError("a page or footer has the negative size %d", size);
    }
    if (size > MAX_BUFFER_BYTES) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED,
          "a page or footer requires %d bytes; the limit for this process's memory is %d"
              .formatted(size, MAX_BUFFER_BYTES));
    }
    return (int) size;
  }

  /**
   * Returns {@code failure} as an error that names the file. Decoders rely on array bounds checks
   * to detect invalid lengths and indexes, so any other runtime exception indicates corruption.
   */
  public static WaybillException addFileContext(String uri, RuntimeException failure) {
    String prefix = "Cannot read Parquet file " + uri + ": ";
    if (failure instanceof WaybillException known) {
      return known.getMessage().contains(uri)
          ? known
          : new WaybillException(known.getCode(), prefix + known.getMessage(), known);
    }
    String detail = Objects.requireNonNullElse(failure.getMessage(), "invalid length or index");
    return new WaybillException(
        ErrorCode.CORRUPT_FILE, prefix + "corrupt data (" + detail + ")", failure);
  }
}
