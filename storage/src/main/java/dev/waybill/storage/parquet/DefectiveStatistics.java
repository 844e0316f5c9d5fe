package dev.waybill.storage.parquet;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Type;

/** Removes the statistics that a writer's version is known to compute incorrectly. */
final class DefectiveStatistics {
  private static final Pattern WRITER =
      Pattern.compile("((?:fast)?parquet-[a-z-]+)(?: version (\\d{1,9})\\.(\\d{1,9}))?");

  private DefectiveStatistics() {}

  /** A writer that states no version counts as its oldest one. */
  static void removeFrom(FileMetaData metadata) {
    Matcher writer = WRITER.matcher(metadata.isSetCreated_by() ? metadata.getCreated_by() : "");
    if (!writer.lookingAt()) {
      return;
    }
    String name = writer.group(1);
    int majorVersion = writer.group(2) == null ? 0 : Integer.parseInt(writer.group(2));
    int minorVersion = writer.group(3) == null ? 0 : Integer.parseInt(writer.group(3));
    if (name.equals("parquet-mr") && majorVersion <= 1 && minorVersion < 10) {
      // PARQUET-1217: an unknown null count is indistinguishable from 0.
      streamChunks(metadata)
          .forEach(chunk -> chunk.getStatistics().setNull_count(0).unsetNull_count());
    } else if (name.equals("parquet-cpp")
        || (name.equals("parquet-cpp-arrow") && majorVersion < 12)) {
      // Arrow's GH-15042, GH-34106 and ARROW-12513: the statistics of a dictionary array of strings
      // omit later batches and NULLs. A file need not record which columns were such arrays.
      streamChunks(metadata)
          .filter(chunk -> chunk.getType() == Type.BYTE_ARRAY)
          .forEach(ColumnMetaData::unsetStatistics);
    } else if (name.equals("fastparquet-python")) {
      // Only a categorical column has a dictionary. Its bounds follow the order of the categories.
      streamChunks(metadata)
          .filter(chunk ->
              chunk.getEncodings().contains(Encoding.PLAIN_DICTIONARY)
                  || chunk.getEncodings().contains(Encoding.RLE_DICTIONARY))
          .forEach(ColumnMetaData::unsetStatistics);
    }
  }

  private static Stream<ColumnMetaData> streamChunks(FileMetaData metadata) {
    return metadata.getRow_groups().stream()
        .flatMap(rowGroup -> rowGroup.getColumns().stream())
        .map(ColumnChunk::getMeta_data)
        .filter(chunk -> chunk != null && chunk.isSetStatistics());
  }
}
