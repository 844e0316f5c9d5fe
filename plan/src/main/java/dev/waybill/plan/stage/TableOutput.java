package dev.waybill.plan.stage;

import dev.waybill.common.io.DelimitedFormat;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.FileSchema;
import dev.waybill.common.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The destination of a stage that writes the files of a table. The stage's result describes those
 * files, so that the commit takes exactly the files of the accepted attempts.
 *
 * @param directory a URI, or if {@code isInResultDirectory}, a path below that of the query
 * @param hashesDirectory whether the files are in the {@link HashedDirectories} of {@code
 *     directory}
 * @param requiredIndexes the columns that are NOT NULL
 * @param textFormat null for Parquet files
 */
public record TableOutput(
    String directory,
    boolean isInResultDirectory,
    boolean hashesDirectory,
    FileSchema schema,
    List<Integer> requiredIndexes,
    TableRows rows,
    long targetFileBytes,
    @Nullable DelimitedFormat textFormat) {
  /**
   * An encoded {@code WrittenFile}, and summands of the numbers of rows that replace others and of
   * deletions, which may repeat a row.
   */
  public static final List<Field> RESULT_FIELDS =
      List.of(
          new Field("file", Type.VARBINARY),
          new Field("updated_row_count", Type.BIGINT),
          new Field("deletion_count", Type.BIGINT));

  public String getDirectory(String fileName) {
    return hashesDirectory ? HashedDirectories.selectDirectory(directory, fileName) : directory;
  }
}
