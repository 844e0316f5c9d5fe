package dev.waybill.connect.relation;

import com.google.common.collect.Iterables;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.connect.session.Session;
import dev.waybill.connect.type.ArrowValues;
import dev.waybill.connect.type.Constant;
import dev.waybill.connect.type.DataTypes;
import dev.waybill.connect.type.SchemaParser;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.rewrite.Lists;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.spark.connect.proto.ChunkedCachedLocalRelation;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.LocalRelation;

/** Translates the Arrow data of {@code createDataFrame} to VALUES. */
record LocalRows(Translation translation) {
  private static final int MAX_ARROW_BYTES = 64 << 20;

  Frame translateRelation(LocalRelation relation) {
    return createFrame(
        relation.hasData() ? List.of(relation.getData().toByteArray()) : List.of(),
        relation.getSchema());
  }

  Frame translateChunks(ChunkedCachedLocalRelation relation) {
    Session session = translation.getRunner().getSession();
    return createFrame(
        Iterables.transform(relation.getDataHashesList(), session::readObject),
        relation.hasSchemaHash()
            ? new String(session.readObject(relation.getSchemaHash()), StandardCharsets.UTF_8)
            : "");
  }

  private Frame createFrame(Iterable<byte[]> streams, String schemaText) {
    List<DataType.StructField> fields = schemaText.isEmpty() ? List.of() : parseFields(schemaText);
    var rows = new StringJoiner(", ");
    try (var allocator = new RootAllocator(MAX_ARROW_BYTES)) {
      for (byte[] stream : streams) {
        try (var reader = new ArrowStreamReader(new ByteArrayInputStream(stream), allocator)) {
          VectorSchemaRoot root = reader.getVectorSchemaRoot();
          if (schemaText.isEmpty()) {
            fields =
                Lists.map(
                    root.getSchema().getFields(),
                    field ->
                        DataTypes.encodeField(ArrowValues.decodeField(field)).toBuilder()
                            .setNullable(field.isNullable())
                            .build());
          }
          while (reader.loadNextBatch()) {
            addRows(root, rows);
          }
        }
      }
    } catch (IOException e) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The Arrow data of a local DataFrame is malformed: " + e.getMessage(),
          e);
    }
    boolean isEmpty = rows.length() == 0;
    QueryBlock block =
        translation.createBlock(
            QueryBlock.Kind.CLOSED, isEmpty ? "range(0)" : "VALUES " + rows, List.of(), List.of());
    List<Attribute> attributes = new ArrayList<>();
    for (DataType.StructField field : fields) {
      Attribute attribute =
          translation
              .createAttribute(field.getName())
              .withNullability(field.getNullable())
              .withMetadata(field.getMetadata());
      attributes.add(attribute);
      Type type = DataTypes.decodeType(field.getDataType());
      translation.recordType(attribute.column(), type);
      block.addItem(
          new QueryBlock.Item(
              SqlText.formatCast(isEmpty ? "NULL" : "col" + attributes.size(), type),
              List.of(attribute.column()),
              Set.of()));
    }
    return Frame.create(block, attributes, List.of());
  }

  private static List<DataType.StructField> parseFields(String schemaText) {
    DataType schema = SchemaParser.parseSchema(schemaText);
    return schema.hasStruct()
        ? schema.getStruct().getFieldsList()
        : List.of(DataTypes.encodeField(new Field("value", DataTypes.decodeType(schema))));
  }

  private static void addRows(VectorSchemaRoot root, StringJoiner rows) {
    List<Type> types =
        Lists.map(root.getSchema().getFields(), field -> ArrowValues.decodeField(field).type());
    for (int rowIndex = 0; rowIndex < root.getRowCount(); rowIndex++) {
      var row = new StringJoiner(", ", "(", ")").setEmptyValue("(1)");
      for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
        Object value = ArrowValues.readValue(root.getVector(columnIndex), rowIndex);
        row.add(value == null ? "NULL" : new Constant(types.get(columnIndex), value).formatSql());
      }
      rows.add(row.toString());
      SqlLimits.checkLimit(
          "length of a local DataFrame as SQL text", rows.length(), SqlLimits.MAX_TEXT_LENGTH);
    }
  }
}
