package dev.waybill.storage.avro;

import com.google.gson.Gson;
import dev.waybill.common.io.FileSplit;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.storage.container.ContainerFile;
import dev.waybill.storage.container.ContainerFormat;
import dev.waybill.storage.scan.RowBlockReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/** Avro object container files. The first block starts after the header. */
public final class AvroFormat extends ContainerFormat {
  private static final Gson GSON = new Gson();

  @Override
  public String getName() {
    return "avro";
  }

  @Override
  protected ContainerFormat.Description describeFile(ContainerFile file) {
    return new AvroFile(file).describeFile();
  }

  @Override
  protected Map<String, Optional<Type>> parseSchema(ContainerFile file, String schema) {
    try {
      Map<String, Optional<Type>> columns = new LinkedHashMap<>();
      new Schema.Parser(NameValidator.NO_VALIDATION)
          .setValidateDefaults(false)
          .parse(schema)
          .getFields()
          .forEach(field -> columns.put(field.name(), AvroTypes.findSqlType(field.schema())));
      return columns;
    } catch (AvroRuntimeException e) {
      throw file.translateFailure(e);
    }
  }

  @Override
  protected RowBlockReader.BlockSource openBlock(
      FileSplit split,
      long startOffset,
      long endOffset,
      List<Field> fields,
      List<List<String>> paths) {
    long headerEnd =
        GSON.fromJson(split.attributes().getFirst(), RowBlockReader.Layout.class)
            .blockOffsets()
            .getFirst();
    return new AvroFile(ContainerFile.of(split))
        .openBlocks(headerEnd, startOffset, endOffset, fields, paths);
  }
}
