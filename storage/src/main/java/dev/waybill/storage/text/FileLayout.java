package dev.waybill.storage.text;

import com.google.gson.Gson;
import dev.waybill.common.io.FileSplit;
import java.util.List;

/**
 * What a worker requires to read a part of a file. Its JSON form is the file's only attribute. It
 * extends {@code RowBlockReader.Layout}.
 */
record FileLayout(
    TextSyntax syntax, List<Long> blockOffsets, List<Long> rowIndexes, long sampleRowCount) {
  private static final Gson GSON = new Gson();

  static FileLayout parseLayout(FileSplit split) {
    return GSON.fromJson(split.attributes().getFirst(), FileLayout.class);
  }

  List<String> toAttributes() {
    return List.of(GSON.toJson(this));
  }

  int getBlockCount() {
    return blockOffsets.size() - 1;
  }
}
