package dev.waybill.storage.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Closer;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.math.ContentDigest;
import dev.waybill.storage.cache.CacheKey;
import dev.waybill.storage.cache.ContentCache;
import dev.waybill.storage.cache.EntryWriter;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectWriter;
import dev.waybill.storage.store.RangeInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The copies in the store of the cache entries of one file group of a layout.
 *
 * <p>The object {@code buckets/NAME/BLOCK/START-END} has the {@link CompressedEntries} of adjacent
 * buckets, then the group's source, and then a footer with the format version, the length and
 * CRC-32C of the source, and the size of each compressed entry. Each entry names its key and has
 * its own checksums, so any worker may write any range, and a damaged object is never used.
 *
 * @param name a digest of everything that the entries depend on, which also spreads the requests
 *     over the partitions of an S3 bucket
 */
public record StoredGroup(ObjectStore store, String name) {
  public static final String DIRECTORY = "buckets";

  private static final int FORMAT_VERSION = 2;
  private static final int FIXED_FOOTER_BYTES = 3 * Integer.BYTES;

  /** No object spans two blocks, so a listing has few keys whatever the number of workers. */
  private static final int BUCKETS_PER_BLOCK = 256;

  private static final int MAX_REQUEST_BYTES = 2 << 20;
  private static final int MAX_SOURCE_BYTES = 16 << 20;
  private static final Pattern OBJECT_NAME = Pattern.compile(".*/(\\d{1,9})-(\\d{1,9})");

  /** The object with the buckets from {@code start} to {@code end} (exclusive). */
  public static final class StoredRange {
    private final ObjectInfo object;
    private final int start;
    private final int end;

    /** Null until the first download has read the footer. */
    private volatile @Nullable Footer footer;

    private StoredRange(ObjectInfo object, int start, int end) {
      this.object = object;
      this.start = start;
      this.end = end;
    }

    public boolean containsBucket(int bucketIndex) {
      return start <= bucketIndex && bucketIndex < end;
    }

    private long[] readOffsets(ObjectReader reader) throws DamagedObjectException {
      Footer known = footer;
      if (known == null) {
        known = readFooter(reader, this);
        footer = known;
      }
      return known.offsets();
    }
  }

  /** Entry {@code i} of an object is at {@code [offsets[i], offsets[i + 1])}. */
  private record Footer(int sourceLength, int sourceChecksum, long[] offsets) {}

  /** {@code namespace} is that of the caches. */
  public static StoredGroup of(
      ObjectStore store, String namespace, String layoutId, String groupId) {
    return new StoredGroup(
        store,
        ContentDigest.computeId(Integer.toString(FORMAT_VERSION), namespace, layoutId, groupId));
  }

  public static List<StoredGroup> listGroups(ObjectStore store) {
    return store.listChildren(DIRECTORY).stream()
        .filter(name -> name.matches("[0-9a-f]{32}/"))
        .map(name -> new StoredGroup(store, name.replace("/", "")))
        .toList();
  }

  /** Returns the buckets of {@code [start, end)} that none of {@code ranges} has. */
  public static BitSet findMissingBuckets(List<StoredRange> ranges, int start, int end) {
    var bucketIndexes = new BitSet();
    bucketIndexes.set(start, end);
    ranges.forEach(range -> bucketIndexes.clear(range.start, range.end));
    return bucketIndexes;
  }

  /** Returns the objects of the block of {@code bucketIndex}, which one listing finds. */
  public List<StoredRange> listBlock(int bucketIndex) {
    return listRanges(getBlockDirectory(bucketIndex));
  }

  public String getBlockDirectory(int bucketIndex) {
    return getDirectory() + "/" + bucketIndex / BUCKETS_PER_BLOCK;
  }

  /** Returns the objects that have some of the buckets {@code [start, end)}. */
  public List<StoredRange> listRanges(int start, int end) {
    return IntStream.rangeClosed(start / BUCKETS_PER_BLOCK, (end - 1) / BUCKETS_PER_BLOCK)
        .mapToObj(blockIndex -> listBlock(blockIndex * BUCKETS_PER_BLOCK))
        .flatMap(List::stream)
        .filter(range -> range.start < end && range.end > start)
        .toList();
  }

  /**
   * Uploads the entries of {@code [start, end)} that {@code cache} has and {@code ranges} lack, and
   * returns their size. It {@link ContentCache#markStored marks} all that the store then has.
   */
  public long uploadEntries(
      ContentCache cache,
      List<StoredRange> ranges,
      int start,
      int end,
      IntFunction<CacheKey> keys) {
    BitSet bucketIndexes = findMissingBuckets(ranges, start, end);
    for (int index = start; index < end; index++) {
      if (!bucketIndexes.get(index)) {
        cache.markStored(keys.apply(index));
      } else if (!cache.containsEntry(keys.apply(index))) {
        bucketIndexes.clear(index);
      }
    }
    long byteCount = 0;
    for (int index = bucketIndexes.nextSetBit(0); index >= 0; ) {
      int blockIndex = index / BUCKETS_PER_BLOCK;
      int endIndex =
          Math.min(bucketIndexes.nextClearBit(index), (blockIndex + 1) * BUCKETS_PER_BLOCK);
      String key = "%s/%d-%d".formatted(getBlockDirectory(index), index, endIndex);
      try {
        byteCount +=
            writeObject(key, cache, IntStream.range(index, endIndex).mapToObj(keys).toList());
      } catch (IOException e) {
        throw WaybillException.fromIoFailure("Cannot read the cache entries for " + key, e);
      }
      index = bucketIndexes.nextSetBit(endIndex);
    }
    return byteCount;
  }

  /**
   * Copies the entry of {@code bucketIndex} from {@code range} to {@code cache}. It deletes an
   * object whose footer is damaged. One with a damaged entry stays, because the holders of its
   * other entries rely on it.
   *
   * @return the size of the entry in the store
   */
  public long downloadEntry(
      StoredRange range,
      int bucketIndex,
      ContentCache cache,
      CacheKey key,
      Runnable cancellationCheck) {
    try (ObjectReader reader = store.openReader(range.object)) {
      long[] offsets = range.readOffsets(reader);
      int position = bucketIndex - range.start;
      copyEntry(reader, offsets[position], offsets[position + 1], cache, key, cancellationCheck);
      return offsets[position + 1] - offsets[position];
    } catch (DamagedObjectException e) {
      store.deleteObject(range.object.key());
      throw new WaybillException(
          ErrorCode.CORRUPT_FILE,
          "%s was damaged: %s".formatted(store.resolveUri(range.object.key()), e.getMessage()),
          e);
    }
  }

  /** Returns the {@code GroupSources} description of the files, if an intact object has it. */
  public Optional<String> readSource() {
    for (StoredRange range : listRanges(getDirectory())) {
      try (ObjectReader reader = store.openReader(range.object)) {
        Footer footer = readFooter(reader, range);
        byte[] source = new byte[footer.sourceLength()];
        reader.readFully(footer.offsets()[range.end - range.start], source, 0, source.length);
        if (computeChecksum(source) == footer.sourceChecksum()) {
          return Optional.of(new String(source, UTF_8));
        }
      } catch (DamagedObjectException _) {
        // Every object of the group has the source.
      }
    }
    return Optional.empty();
  }

  public void deleteObjects() {
    store.deleteDirectory(getDirectory());
  }

  private String getDirectory() {
    return DIRECTORY + "/" + name;
  }

  private List<StoredRange> listRanges(String directory) {
    List<StoredRange> ranges = new ArrayList<>();
    for (ObjectInfo object : store.listObjects(directory)) {
      Matcher matcher = OBJECT_NAME.matcher(object.key());
      if (matcher.matches()) {
        int start = Integer.parseInt(matcher.group(1));
        int end = Integer.parseInt(matcher.group(2));
        if (start < end && end - start <= BUCKETS_PER_BLOCK) {
          ranges.add(new StoredRange(object, start, end));
        }
      }
    }
    return ranges;
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated here.
  private long writeObject(String objectKey, ContentCache cache, List<CacheKey> keys)
      throws IOException {
    try (Closer closer = Closer.create();
        ObjectWriter writer = store.createUnverifiedObject(objectKey)) {
      byte[] source = cache.readSourceUri(keys.getFirst()).getBytes(UTF_8);
      ByteBuffer footer = ByteBuffer.allocate(FIXED_FOOTER_BYTES + Long.BYTES * keys.size());
      footer.putInt(FORMAT_VERSION).putInt(source.length).putInt(computeChecksum(source));
      List<FileChannel> files = new ArrayList<>();
      for (CacheKey key : keys) {
        files.add(closer.register(cache.openEntryFile(key)));
      }
      var entries = new CompressedEntries();
      for (FileChannel file : files) {
        footer.putLong(entries.compressEntry(Channels.newInputStream(file), writer));
      }
      writer.write(source);
      writer.write(footer.array());
      long byteCount = writer.commit().size();
      keys.forEach(cache::markStored);
      return byteCount;
    }
  }

  private static Footer readFooter(ObjectReader reader, StoredRange range)
      throws DamagedObjectException {
    long[] offsets = new long[range.end - range.start + 1];
    byte[] bytes = new byte[FIXED_FOOTER_BYTES + Long.BYTES * (offsets.length - 1)];
    if (range.object.size() < bytes.length) {
      throw new DamagedObjectException("Its footer is truncated");
    }
    long footerOffset = range.object.size() - bytes.length;
    reader.readFully(footerOffset, bytes, 0, bytes.length);
    ByteBuffer input = ByteBuffer.wrap(bytes);
    int version = input.getInt();
    var footer = new Footer(input.getInt(), input.getInt(), offsets);
    boolean isValid =
        version == FORMAT_VERSION
            && footer.sourceLength() > 0
            && footer.sourceLength() <= MAX_SOURCE_BYTES;
    for (int index = 1; index < offsets.length; index++) {
      offsets[index] = offsets[index - 1] + input.getLong();
      isValid &= offsets[index] > offsets[index - 1];
    }
    if (!isValid || offsets[offsets.length - 1] + footer.sourceLength() != footerOffset) {
      throw new DamagedObjectException("Its footer is invalid");
    }
    return footer;
  }

  private static void copyEntry(
      ObjectReader reader,
      long startOffset,
      long endOffset,
      ContentCache cache,
      CacheKey key,
      Runnable cancellationCheck) {
    try (EntryWriter writer = cache.createPlannedEntry(key)) {
      if (writer == null) {
        return;
      }
      cancellationCheck.run();
      new CompressedEntries()
          .decompressEntry(
              new DataInputStream(
                  new RangeInputStream(
                      reader, startOffset, endOffset, MAX_REQUEST_BYTES, MAX_REQUEST_BYTES)),
              endOffset - startOffset,
              block -> {
                cancellationCheck.run();
                writer.appendCopiedBytes(block);
              });
      writer.commitCopy();
    }
    if (!cache.verifyEntry(key)) {
      throw new WaybillException(
          ErrorCode.CORRUPT_FILE, "The stored entry " + key + " has a wrong key or checksum");
    }
    cache.markStored(key);
  }

  private static int computeChecksum(byte[] data) {
    var checksum = new CRC32C();
    checksum.update(data);
    return (int) checksum.getValue();
  }

  private static final class DamagedObjectException extends Exception {
    private static final long serialVersionUID = 1;

    DamagedObjectException(String message) {
      super(message);
    }
  }
}
