package dev.waybill.shuffle.page;

/**
 * Requests the next pages of {@code range} from one source. Requests are idempotent, and the source
 * keeps no state between them.
 *
 * @param cursor 0, or the position within the first slice at which the previous chunk ended
 * @param maxBytes the size limit of the chunk, which only a chunk of one page may exceed
 */
public record ChunkRequest(PartitionRange range, long cursor, int maxBytes, ReadPattern pattern) {
  public ChunkRequest(PartitionRange range, long cursor, int maxBytes) {
    this(range, cursor, maxBytes, ReadPattern.of(range));
  }
}
