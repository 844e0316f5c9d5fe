package dev.waybill.storage.avro;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.VectorBuilder;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.Decoder;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the records of one file into vector builders. It skips the fields that the scan omits,
 * and boxes only nested values and decimals.
 */
final class AvroRowDecoder implements DatumReader<VectorBuilder[]> {
  private interface Step {
    void decodeValue(Decoder input, VectorBuilder[] builders) throws IOException;
  }

  private final List<Field> fields;
  private final List<List<String>> paths;
  private final Utf8 text = new Utf8();
  private Step[] steps = new Step[0];

  /** {@code paths} has the column and the members of each of {@code fields}. */
  AvroRowDecoder(List<Field> fields, List<List<String>> paths) {
    this.fields = fields;
    this.paths = paths;
  }

  @Override
  public void setSchema(Schema schema) {
    ListMultimap<Integer, Integer> indexesByPosition = ArrayListMultimap.create();
    List<Step> allSteps = new ArrayList<>();
    for (int index = 0; index < fields.size(); index++) {
      Schema.Field field = AvroTypes.findField(schema, paths.get(index).getFirst());
      int builderIndex = index;
      if (field == null) {
        allSteps.add((_, builders) -> builders[builderIndex].appendNull());
      } else {
        indexesByPosition.put(field.pos(), index);
      }
    }
    schema
        .getFields()
        .forEach(
            field -> allSteps.add(createStep(field.schema(), indexesByPosition.get(field.pos()))));
    steps = allSteps.toArray(Step[]::new);
  }

  @Override
  public VectorBuilder[] read(VectorBuilder[] builders, Decoder input) throws IOException {
    for (Step step : steps) {
      step.decodeValue(input, builders);
    }
    return builders;
  }

  private Step createStep(Schema schema, List<Integer> indexes) {
    if (schema.isUnion()) {
      Step[] branches =
          schema.getTypes().stream()
              .map(branch -> createStep(branch, indexes))
              .toArray(Step[]::new);
      return (input, builders) -> branches[input.readIndex()].decodeValue(input, builders);
    } else if (indexes.isEmpty()) {
      return (input, _) -> GenericDatumReader.skip(schema, input);
    } else if (indexes.size() > 1 || schema.getLogicalType() instanceof LogicalTypes.Decimal) {
      return createBoxingStep(schema, indexes);
    }
    int index = indexes.getFirst();
    long scale = AvroTypes.getScale(schema);
    return switch (schema.getType()) {
      case NULL -> (_, builders) -> builders[index].appendNull();
      case BOOLEAN -> (input, builders) -> appendLong(builders[index], input.readBoolean() ? 1 : 0);
      case INT, LONG ->
          (input, builders) ->
              appendLong(builders[index], Math.multiplyExact(input.readLong(), scale));
      case FLOAT ->
          (input, builders) ->
              appendLong(builders[index], Double.doubleToLongBits(input.readFloat()));
      case DOUBLE ->
          (input, builders) ->
              appendLong(builders[index], Double.doubleToLongBits(input.readDouble()));
      case STRING -> (input, builders) -> appendText(input, (BytesVectorBuilder) builders[index]);
      case BYTES, FIXED, ENUM, ARRAY, MAP, RECORD, UNION -> createBoxingStep(schema, indexes);
    };
  }

  private Step createBoxingStep(Schema schema, List<Integer> indexes) {
    var reader = new GenericDatumReader<@Nullable Object>(schema, schema, new OrderedData());
    return (input, builders) -> {
      Object value = reader.read(null, input);
      for (int index : indexes) {
        List<String> path = paths.get(index);
        Type type = fields.get(index).type();
        Values.appendValue(
            type,
            builders[index],
            AvroTypes.convertValue(value, schema, path.subList(1, path.size()), type));
      }
    };
  }

  private void appendText(Decoder input, BytesVectorBuilder builder) throws IOException {
    input.readString(text);
    if (!com.google.common.base.Utf8.isWellFormed(text.getBytes(), 0, text.getByteLength())) {
      throw new CharConversionException("a string is not valid UTF-8");
    }
    builder.appendBytes(text.getBytes(), 0, text.getByteLength());
  }

  private static void appendLong(VectorBuilder builder, long value) {
    ((LongVectorBuilder) builder).appendLong(value);
  }

  /** Keeps the order of a map's entries. */
  private static final class OrderedData extends GenericData {
    @Override
    public Object newMap(Object old, int size) {
      return new LinkedHashMap<>();
    }
  }
}
