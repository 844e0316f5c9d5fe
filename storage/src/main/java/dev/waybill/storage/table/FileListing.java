package dev.waybill.storage.table;

import dev.waybill.common.type.Field;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The data and delete files of one snapshot of an Iceberg table. */
public interface FileListing {
  /** The {@link Entry#content} of a data file. Position deletes have 1, and equality deletes 2. */
  int DATA_CONTENT = 0;

  /** {@code partition} has a boxed value for each of {@link #listPartitionFields}. */
  record Entry(
      int content,
      String uri,
      String format,
      int specId,
      List<@Nullable Object> partition,
      long rowCount,
      long sizeBytes) {}

  List<Field> listPartitionFields();

  /** Reads all manifests. It blocks on the store. */
  void visitFiles(Consumer<Entry> visitor);
}
