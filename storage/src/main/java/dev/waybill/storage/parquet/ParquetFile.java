package dev.waybill.storage.parquet;

import dev.waybill.common.encoding.LittleEndian;
import dev.waybill.common.io.ByteReader;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.WeightedCache;
import java.util.ArrayList;
import java.util.List;

/** One open version of a Parquet file, with its footer. Not thread-safe. */
public final class ParquetFile implements ObjectReader {
  private static final int ENCRYPTED_MAGIC = 0x45524150;
  private static final int TRAILER_BYTES = 2 * Integer.BYTES;

  /** One read of this size returns most footers, and all of a very small file. */
  private static final int TAIL_BYTES = 32 << 10;

  /** A parsed footer retains about this multiple of its serialized size. */
  private static final long FOOTER_EXPANSION_FACTOR = 10;

  private record FileVersion(String uri, long size, String version) {}

  /** Spares each task that reads a part of a large file from parsing the entire footer. */
  private static final WeightedCache<FileVersion, ParquetFooter> FOOTERS =
      new WeightedCache<>(
          Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32),
          footer -> FOOTER_EXPANSION_FACTOR * footer.serializedSize());

  private final ObjectReader reader;
  private final long size;
  private final ParquetFooter footer;
  private byte[] tail = new byte[0];
  private long readBytes;

  private ParquetFile(ObjectReader reader, FileVersion version) {
    this.reader = reader;
    size = version.size();
    ParquetFooter cached = FOOTERS.get(version);
    footer = cached != null ? cached : readFooter();
    if (cached == null && footer.getRowGroups().size() > 1) {
      FOOTERS.put(version, footer);
    }
  }

  public static ParquetFile open(String uri, long size, String version) {
    return open(ObjectStores.open(uri), new ObjectInfo("", size, version));
  }

  /** Opens the current version of {@code key}. */
  public static ParquetFile open(ObjectStore store, String key) {
    return open(store, store.getObjectInfo(key));
  }

  public static ParquetFile open(ObjectStore store, ObjectInfo object) {
    String uri = store.resolveUri(object.key());
    ObjectReader reader = store.openReader(object);
    try {
      return new ParquetFile(reader, new FileVersion(uri, object.size(), object.version()));
    } catch (RuntimeException e) {
      try (reader) {
        reader.verifyUnchanged();
        throw ParquetErrors.addFileContext(uri, e);
      }
    }
  }

  public ParquetFooter getFooter() {
    return footer;
  }

  /** Returns the number of bytes read from the store. */
  public long getReadBytes() {
    return readBytes;
  }

  @Override
  public void readFully(long position, byte[] target, int targetOffset, int length) {
    long tailOffset = size - tail.length;
    int headLength = Math.clamp(tailOffset - position, 0, length);
    if (headLength > 0) {
      reader.readFully(position, target, targetOffset, headLength);
      readBytes += headLength;
    }
    if (headLength < length) {
      System.arraycopy(
          tail,
          (int) (position + headLength - tailOffset),
          target,
          targetOffset + headLength,
          length - headLength);
    }
  }

  @Override
  public void prefetchRanges(List<ByteRange> ranges, List<ByteRange> followingRanges) {
    reader.prefetchRanges(excludeTail(ranges), excludeTail(followingRanges));
  }

  private List<ByteRange> excludeTail(List<ByteRange> ranges) {
    long tailOffset = size - tail.length;
    List<ByteRange> unreadRanges = new ArrayList<>();
    for (ByteRange range : ranges) {
      if (range.offset() < tailOffset) {
        unreadRanges.add(
            new ByteRange(range.offset(), Math.min(range.length(), tailOffset - range.offset())));
      }
    }
    return unreadRanges;
  }

  @Override
  public void verifyUnchanged() {
    reader.verifyUnchanged();
  }

  @Override
  public void close() {
    reader.close();
  }

  private ParquetFooter readFooter() {
    if (size < Integer.BYTES + TRAILER_BYTES) {
      throw ParquetErrors.createCorruptionError(
          "it has only %d bytes, so it is incomplete or not a Parquet file", size);
    }
    extendTail((int) Math.min(size, TAIL_BYTES));
    int magic = LittleEndian.getInt(tail, tail.length - Integer.BYTES);
    if (magic == ENCRYPTED_MAGIC) {
      throw ParquetErrors.createUnsupportedError("an encrypted footer");
    }
    if (magic != ParquetFooter.MAGIC) {
      throw ParquetErrors.createCorruptionError(
          "it does not end with PAR1, so it is incomplete or not a Parquet file");
    }
    int footerSize = LittleEndian.getInt(tail, tail.length - TRAILER_BYTES);
    if (footerSize <= 0 || footerSize > size - Integer.BYTES - TRAILER_BYTES) {
      throw ParquetErrors.createCorruptionError("the footer size %d is invalid", footerSize);
    }
    extendTail(ParquetErrors.checkBufferSize(footerSize) + TRAILER_BYTES);
    return ParquetFooter.parse(
        new ByteReader(tail, tail.length - TRAILER_BYTES - footerSize, footerSize), size);
  }

  private void extendTail(int length) {
    if (length > tail.length) {
      byte[] extended = new byte[length];
      readFully(size - length, extended, 0, length);
      tail = extended;
    }
  }
}
