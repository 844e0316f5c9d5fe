package dev.waybill.storage.orc;

import dev.waybill.common.io.FileSplit;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.storage.container.ContainerFile;
import dev.waybill.storage.container.ContainerFormat;
import dev.waybill.storage.scan.RowBlockReader;
import dev.waybill.storage.store.ObjectReader;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.orc.OrcProto;

/** ORC files. A schema is the Base64 form of a footer that has only types. */
public final class OrcFormat extends ContainerFormat {
  @Override
  public String getName() {
    return "orc";
  }

  @Override
  protected ContainerFormat.Description describeFile(ContainerFile file) {
    try (ObjectReader reader = file.openReader()) {
      var tail = OrcTail.readTail(reader, file.size());
      reader.verifyUnchanged();
      var types = OrcProto.Footer.newBuilder().addAllTypes(tail.footer().getTypesList()).build();
      return new ContainerFormat.Description(
          Base64.getEncoder().encodeToString(types.toByteArray()), tail.createLayout(file.size()));
    } catch (IOException | RuntimeException e) {
      throw file.translateFailure(e);
    }
  }

  @Override
  protected Map<String, Optional<Type>> parseSchema(ContainerFile file, String schema) {
    try {
      return new OrcTypes(
              OrcProto.Footer.parseFrom(Base64.getDecoder().decode(schema)).getTypesList())
          .listColumns();
    } catch (IOException | RuntimeException e) {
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
    return StripeReader.openStripe(ContainerFile.of(split), startOffset, fields, paths);
  }
}
