package dev.waybill.testing;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.storage.scan.ParquetFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads saved results. */
public final class ResultFiles {
  private ResultFiles() {}

  /** Returns the boxed rows in file order. Boxed doubles are equal only if their bits are. */
  public static List<List<Object>> readRows(List<Path> files) {
    List<String> uris = files.stream().map(Path::toString).toList();
    List<Type> types = ParquetFiles.readFields(uris.getFirst()).stream().map(Field::type).toList();
    List<List<Object>> rows = new ArrayList<>();
    ParquetFiles.readBatches(uris, batch -> rows.addAll(Values.getRows(types, batch)));
    return rows;
  }
}
