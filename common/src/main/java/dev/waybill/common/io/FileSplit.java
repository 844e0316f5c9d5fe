package dev.waybill.common.io;

/**
 * The row groups of one Parquet file whose midpoints lie in {@code [offset, offset + length)}.
 *
 * @param version the modification time or ETag in the input snapshot
 * @param fileIndex the index of the file in the table's snapshot, which is sorted by URI
 */
public record FileSplit(
    String uri, long fileSize, String version, int fileIndex, long offset, long length) {}
