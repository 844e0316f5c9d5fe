package dev.waybill.storage.text;

import dev.waybill.common.io.FileSplit;
import dev.waybill.common.type.Field;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.storage.scan.RowBlockReader;
import java.io.CharConversionException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens the blocks of text files for one scan. */
final class TextBlocks implements RowBlockReader.BlockOpener {
  private final List<TextColumn> columns;

  TextBlocks(List<TextColumn> columns) {
    this.columns = columns;
  }

  List<String> getColumnNames() {
    return columns.stream().map(TextColumn::name).toList();
  }

  @Override
  public RowBlockReader.BlockSource openBlock(
      FileSplit split, long startOffset, long endOffset, List<Field> storedFields)
      throws IOException {
    TextSyntax syntax = FileLayout.parseLayout(split).syntax();
    List<String> names = getColumnNames();
    List<ScannedField> fields = new ArrayList<>();
    for (Field field : storedFields) {
      List<String> path = RowBlockReader.splitName(names, field.name());
      fields.add(
          new ScannedField(
              columns.get(names.indexOf(path.getFirst())),
              path.subList(1, path.size()),
              field.type()));
    }
    var file = new TextFile(split.uri(), split.fileSize(), split.version(), syntax.getOptions());
    InputStream input = file.openRange(startOffset, endOffset);
    return new RowBlockReader.BlockSource() {
      private @Nullable RecordScanner records;

      @Override
      public Vector[] readVectors(int rowCount, VectorBuilder[] builders) throws IOException {
        try {
          if (records == null) {
            records = syntax.openScanner(input, startOffset == syntax.markLength(), fields);
          }
          for (int remainingCount = rowCount; remainingCount > 0; ) {
            int count = records.appendRecords(builders, remainingCount);
            if (count == 0) {
              throw new EOFException("A file has fewer rows than when it was listed");
            }
            remainingCount -= count;
          }
          return Stream.of(builders).map(VectorBuilder::build).toArray(Vector[]::new);
        } catch (CharConversionException e) {
          throw file.translateFailure(e);
        }
      }

      @Override
      public void close() throws IOException {
        input.close();
      }
    };
  }
}
