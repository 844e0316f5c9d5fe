package dev.waybill.storage.table;

import dev.waybill.common.type.Field;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The immutable state of a table that a query reads. While a table is unchanged, the catalog
 * returns the same instance, so queries share its file list.
 */
public record TableSnapshot(
    String name, String uri, TableSchema schema, FileList files, TableStatistics statistics) {
  /** Returns a snapshot whose statistics are sampled from {@code files} on demand. */
  public static TableSnapshot of(String name, String uri, TableSchema schema, FileList files) {
    return new TableSnapshot(name, uri, schema, files, new SampledStatistics(uri, schema, files));
  }

  public List<Field> getFields() {
    return schema.fields();
  }

  /** Returns the exact number of rows. */
  public long getRowCount() {
    return files.getRowCount();
  }

  /** Divides all files into scan tasks; see {@link #planSplits(long, boolean, Predicate)}. */
  public SplitPlan planSplits(long targetBytes, boolean combinesFiles) {
    return planSplits(targetBytes, combinesFiles, _ -> true);
  }

  /**
   * Divides the files into scan tasks of about {@code targetBytes} of file size each.
   *
   * @param combinesFiles whether a task may read more than one file
   * @param partitionFilter receives the boxed values of the partition fields of each directory, and
   *     returns false to exclude its files
   */
  public SplitPlan planSplits(
      long targetBytes, boolean combinesFiles, Predicate<List<@Nullable Object>> partitionFilter) {
    var selectedFiles = new BitSet();
    String directory = null;
    boolean isDirectorySelected = false;
    int fileIndex = 0;
    for (DataFile file : files) {
      String fileDirectory = HivePartitions.getDirectory(file.path());
      if (!fileDirectory.equals(directory)) {
        directory = fileDirectory;
        isDirectorySelected =
            partitionFilter.test(HivePartitions.getValues(directory, schema.getPartitionFields()));
      }
      selectedFiles.set(fileIndex++, isDirectorySelected && file.rowCount() > 0);
    }
    return new SplitPlan(uri, files, selectedFiles, targetBytes, combinesFiles);
  }
}
