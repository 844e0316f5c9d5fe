package dev.waybill.storage.table;

import com.google.common.collect.Iterables;
import dev.waybill.common.math.ContentDigest;
import dev.waybill.storage.store.BackgroundThreads;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStores;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The files of a snapshot, as a sequence of segments. Those of a directory are in path order.
 * Immutable.
 */
public final class FileList implements Iterable<DataFile> {
  private static final int LOADER_THREAD_COUNT = 32;

  private final List<SegmentSource> segments;

  /** The index of the first file of each segment, and then the number of files. */
  private final int[] startIndexes;

  private final long rowCount;
  private final long sizeBytes;
  private final String digest;

  public FileList(List<FileSegment> segments) {
    this(
        segments,
        segments.stream().mapToLong(FileSegment::getRowCount).sum(),
        segments.stream().mapToLong(FileSegment::getSizeBytes).sum());
  }

  /** Creates a list without loading a segment. {@code sizeBytes} may be an estimate. */
  public FileList(List<? extends SegmentSource> segments, long rowCount, long sizeBytes) {
    this.segments = List.copyOf(segments);
    startIndexes = new int[segments.size() + 1];
    for (int segmentIndex = 0; segmentIndex < segments.size(); segmentIndex++) {
      startIndexes[segmentIndex + 1] =
          startIndexes[segmentIndex] + segments.get(segmentIndex).getFileCount();
    }
    this.rowCount = rowCount;
    this.sizeBytes = sizeBytes;
    digest =
        ContentDigest.computeId(
            segments.stream().map(SegmentSource::getListingId).toArray(String[]::new));
  }

  /** Returns a list of files without partition values or column bounds. */
  public static FileList of(List<DataFile> files) {
    return new FileList(
        files.stream()
            .map(file -> new FileMetadata(file, Map.of(), List.of(), List.of()))
            .gather(Gatherers.windowFixed(FileSegment.MAX_FILE_COUNT))
            .map(FileSegment::new)
            .toList());
  }

  public int getFileCount() {
    return startIndexes[segments.size()];
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the sum of the file sizes. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the size of the segments, which other lists may share. */
  public long getRetainedBytes() {
    return segments.stream().mapToLong(SegmentSource::getRetainedBytes).sum();
  }

  public DataFile getFile(int fileIndex) {
    int segmentIndex = findSegmentIndex(Objects.checkIndex(fileIndex, getFileCount()));
    return getSegment(segmentIndex).getFile(fileIndex - startIndexes[segmentIndex]);
  }

  @Override
  public Iterator<DataFile> iterator() {
    return getSegments().stream()
        .flatMap(segment -> segment.getFiles(0, segment.getFileCount()).stream())
        .iterator();
  }

  /** Lists are equal if they share their segments, and so select the same files for any filter. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FileList list && segments.equals(list.segments);
  }

  @Override
  public int hashCode() {
    return digest.hashCode();
  }

  /** Returns an id of the paths, sizes and versions. */
  String getDigest() {
    return digest;
  }

  /** Returns false if {@code file} is absent, and may for a file that is out of path order. */
  boolean containsFile(DataFile file) {
    int low = 0;
    int high = getFileCount();
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (ObjectStores.compareKeys(getFile(middle).path(), file.path()) <= 0) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low < high && getFile(low).equals(file);
  }

  /** Returns whether the paths, sizes and versions are those of {@code objects}. */
  public boolean hasObjects(List<ObjectInfo> objects) {
    return Iterables.elementsEqual(Iterables.transform(this, DataFile::toObject), objects);
  }

  boolean hasDeferredSegments() {
    return segments.stream().anyMatch(DeferredSegment.class::isInstance);
  }

  /** Returns all segments, which loads the deferred ones. */
  public List<FileSegment> getSegments() {
    return segments.stream().map(SegmentSource::loadSegment).toList();
  }

  List<SegmentSource> getSources() {
    return segments;
  }

  FileSegment getSegment(int segmentIndex) {
    return segments.get(segmentIndex).loadSegment();
  }

  /** Loads the deferred segments among {@code segmentIndexes} concurrently. */
  void loadSegments(List<Integer> segmentIndexes) {
    List<SegmentSource> missingSegments =
        segmentIndexes.stream()
            .map(segments::get)
            .filter(source -> source instanceof DeferredSegment deferred && !deferred.isLoaded())
            .toList();
    var _ =
        BackgroundThreads.mapConcurrently(
            missingSegments, LOADER_THREAD_COUNT, SegmentSource::loadSegment);
  }

  int getStartIndex(int segmentIndex) {
    return startIndexes[segmentIndex];
  }

  int findSegmentIndex(int fileIndex) {
    int searchResult = Arrays.binarySearch(startIndexes, fileIndex);
    return searchResult < 0 ? ~searchResult - 1 : searchResult;
  }
}
