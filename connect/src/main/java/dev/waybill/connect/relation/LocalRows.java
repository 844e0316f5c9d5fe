package dev.waybill.connect.relation;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.IdDigests;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.connect.session.Session;
import dev.waybill.connect.type.ArrowValues;
import dev.waybill.connect.type.Constant;
import dev.waybill.connect.type.DataTypes;
import dev.waybill.connect.type.SchemaParser;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.writer.ParquetWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ValueVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.spark.connect.proto.ChunkedCachedLocalRelation;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.LocalRelation;

/**
 * Translates the Arrow data of {@code createDataFrame}. A few rows become VALUES. More are written
 * once to a Parquet file of the session, which workers scan.
 */
record LocalRows(Translation translation) {
  private static final String ORDER_OF_UPLOAD = " ORDER BY ordinal)";
  private static final int MAX_INLINE_BYTES = 16 << 10;
  private static final int MAX_ARROW_BYTES = 64 << 20;
  private static final int ROW_GROUP_BYTES = 8 << 20;

  Frame translateRelation(LocalRelation relation) {
    List<byte[]> streams =
        relation.hasData() ? List.of(relation.getData().toByteArray()) : List.of();
    return relation.getData().size() <= MAX_INLINE_BYTES
        ? createInlineFrame(streams, relation.getSchema())
        : createUploadedFrame(
            streams,
            List.of(Hashing.sha256().hashBytes(streams.getFirst()).toString()),
            relation.getSchema());
  }

  Frame translateChunks(ChunkedCachedLocalRelation relation) {
    Session session = translation.getRunner().getSession();
    return createUploadedFrame(
        Iterables.transform(relation.getDataHashesList(), session::readObject),
        relation.getDataHashesList(),
        relation.hasSchemaHash()
            ? new String(session.readObject(relation.getSchemaHash()), StandardCharsets.UTF_8)
            : "");
  }

  private Frame createInlineFrame(List<byte[]> streams, String schemaText) {
    var rows = new StringJoiner(", ");
    readBatches(streams, root -> addRows(root, rows));
    List<DataType.StructField> fields = describeFields(streams, schemaText);
    return rows.length() == 0
        ? createFrame("(SELECT NULL AS col1 FROM range(0))", fields, _ -> "col1")
        : createFrame("VALUES " + rows, fields, LocalRows::getColumnName);
  }

  private Frame createUploadedFrame(
      Iterable<byte[]> streams, List<String> digests, String schemaText) {
    List<DataType.StructField> fields = describeFields(streams, schemaText);
    String table =
        translation
            .getRunner()
            .getSession()
            .uploadTable(IdDigests.deriveId(digests), output -> writeParquet(streams, output));
    return createFrame(
        "(SELECT * FROM " + SqlText.quoteName(table) + ORDER_OF_UPLOAD,
        fields,
        LocalRows::getColumnName);
  }

  private Frame createFrame(
      String source, List<DataType.StructField> fields, IntFunction<String> columnOfIndex) {
    QueryBlock block =
        translation
            .createBlock(QueryBlock.Kind.CLOSED, source, List.of(), List.of())
            .markOrdered()
            .setFewLocalRows(!source.endsWith(ORDER_OF_UPLOAD));
    List<Attribute> attributes = new ArrayList<>();
    for (DataType.StructField field : fields) {
      Attribute attribute =
          translation.createAttribute(field.getName()).withMetadata(field.getMetadata());

      Type type = DataTypes.decodeType(field.getDataType());
      translation.recordType(attribute.column(), type);
      String value =
          type.equals(Type.VOID)
              ? "NULL"
              : SqlText.formatCast(columnOfIndex.apply(attributes.size()), type);
      block.addItem(
          new QueryBlock.Item(
              SqlText.declareNullability(
                  value,
                  DataTypes.decodeNullability(field.getDataType(), field.getNullable())
                      .formatText()),
              List.of(attribute.column()),
              Set.of()));
      attributes.add(attribute);
    }
    return Frame.create(block, attributes, List.of());
  }

  /** The name that VALUES gives. */
  private static String getColumnName(int index) {
    return "col" + (index + 1);
  }

  private static List<DataType.StructField> describeFields(
      Iterable<byte[]> streams, String schemaText) {
    if (schemaText.isEmpty()) {
      return Lists.map(
          readSchema(streams).getFields(),
          field ->
              DataTypes.encodeField(ArrowValues.decodeField(field)).toBuilder()
                  .setNullable(field.isNullable())
                  .build());
    }
    DataType schema = SchemaParser.parseSchema(schemaText);
    return schema.hasStruct()
        ? schema.getStruct().getFieldsList()
        : List.of(DataTypes.encodeField(new Field("value", DataTypes.decodeType(schema))));
  }

  private static void addRows(VectorSchemaRoot root, StringJoiner rows) {
    List<Type> types = decodeTypes(root.getSchema());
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

  private static void writeParquet(Iterable<byte[]> streams, OutputStream output) {
    List<Type> types = decodeTypes(readSchema(streams));
    List<Field> fields =
        IntStream.range(0, types.size())
            .mapToObj(index -> new Field(getColumnName(index), types.get(index)))
            .toList();
    var writer =
        new ParquetWriter(
            concatenate(fields, List.of(new Field("ordinal", Type.BIGINT))),
            output,
            ROW_GROUP_BYTES);
    readBatches(
        streams,
        root -> {
          for (int startRow = 0; startRow < root.getRowCount(); startRow += Batch.MAX_ROW_COUNT) {
            int rowCount = Math.min(Batch.MAX_ROW_COUNT, root.getRowCount() - startRow);
            var columns = new Vector[types.size() + 1];
            for (int index = 0; index < types.size(); index++) {
              ValueVector source = root.getVector(index);
              columns[index] =
                  Values.createVector(
                      types.get(index),
                      IntStream.range(startRow, startRow + rowCount)
                          .mapToObj(row -> ArrowValues.readValue(source, row))
                          .toList());
            }
            columns[types.size()] =
                new LongVector(
                    LongStream.range(writer.getRowCount(), writer.getRowCount() + rowCount)
                        .toArray(),
                    null);
            writer.addBatch(new Batch(rowCount, columns));
          }
        });
    var _ = writer.finishFile();
  }

  private static List<Type> decodeTypes(Schema schema) {
    return Lists.map(schema.getFields(), field -> ArrowValues.decodeField(field).type());
  }

  private static Schema readSchema(Iterable<byte[]> streams) {
    try (var input =
        new ReadChannel(
            Channels.newChannel(
                new ByteArrayInputStream(Iterables.getFirst(streams, new byte[0]))))) {
      return MessageSerializer.deserializeSchema(input);
    } catch (IOException e) {
      throw createMalformedError(e);
    }
  }

  private static void readBatches(Iterable<byte[]> streams, Consumer<VectorSchemaRoot> consumer) {
    for (byte[] stream : streams) {
      try (var allocator = new RootAllocator(MAX_ARROW_BYTES);
          var reader = new ArrowStreamReader(new ByteArrayInputStream(stream), allocator)) {
        while (reader.loadNextBatch()) {
          consumer.accept(reader.getVectorSchemaRoot());
        }
      } catch (IOException e) {
        throw createMalformedError(e);
      }
    }
  }

  private static WaybillException createMalformedError(IOException cause) {
    return new WaybillException(
        ErrorCode.INVALID_ARGUMENT,
        "The Arrow data of a local DataFrame is malformed: " + cause.getMessage(),
        cause);
  }
}
