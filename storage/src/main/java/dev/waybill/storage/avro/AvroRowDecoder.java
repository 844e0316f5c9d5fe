package dev.waybill.storage.avro;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Ints;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.VectorBuilder;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the records of one file into vector builders. It reads numbers and strings from the bytes
 * of a block, and uses the library, which boxes them, for all other values.
 */
final class AvroRowDecoder {
  private enum Encoding {
    BOOLEAN,
    VARIABLE_INTEGER,
    FLOAT,
    DOUBLE,
    STRING,
    OTHER
  }

  /**
   * One field of the file.
   *
   * @param nullBranch the branch of NULL in a union of two types that is not {@code OTHER}, or -1
   * @param targets the indexes of the builders that receive its value or a part of it
   */
  private record Step(
      Encoding encoding,
      int nullBranch,
      int[] targets,
      long scale,
      Schema schema,
      GenericDatumReader<@Nullable Object> reader) {}

  private final List<Field> fields;
  private final List<List<String>> paths;
  private final Step[] steps;
  private final List<Integer> absentIndexes = new ArrayList<>();
  private @Nullable BinaryDecoder library;
  private byte[] data = new byte[0];
  private int position;
  private int endOffset;

  /** {@code paths} has the column and the members of each of {@code fields}. */
  AvroRowDecoder(Schema schema, List<Field> fields, List<List<String>> paths) {
    this.fields = fields;
    this.paths = paths;
    ListMultimap<Integer, Integer> indexesByPosition = ArrayListMultimap.create();
    for (int index = 0; index < fields.size(); index++) {
      Schema.Field field = AvroTypes.findField(schema, paths.get(index).getFirst());
      (field == null ? absentIndexes : indexesByPosition.get(field.pos())).add(index);
    }
    steps =
        schema.getFields().stream()
            .map(field ->
                createStep(field.schema(), Ints.toArray(indexesByPosition.get(field.pos()))))
            .toArray(Step[]::new);
  }

  /** Starts the decompressed {@code block}, after all records of the previous one. */
  void startBlock(ByteBuffer block) throws IOException {
    if (position != endOffset) {
      throw new IOException("a block has more bytes than its records");
    }
    data = block.array();
    position = block.arrayOffset() + block.position();
    endOffset = position + block.remaining();
  }

  /** Appends the next records of the block. The caller validates the strings. */
  void decodeRows(int rowCount, VectorBuilder[] builders) throws IOException {
    for (int row = 0; row < rowCount; row++) {
      for (Step step : steps) {
        VectorBuilder target = step.targets.length == 0 ? null : builders[step.targets[0]];
        if (step.nullBranch >= 0 && Objects.checkIndex(readLong(), 2) == step.nullBranch) {
          if (target != null) {
            target.appendNull();
          }
          continue;
        }
        switch (step.encoding) {
          case BOOLEAN -> appendLong(target, data[position++] == 1 ? 1 : 0, 1);
          case VARIABLE_INTEGER -> appendLong(target, readLong(), step.scale);
          case FLOAT -> {
            appendLong(
                target,
                Double.doubleToLongBits(Float.intBitsToFloat(LittleEndian.getInt(data, position))),
                1);
            position += Float.BYTES;
          }
          case DOUBLE -> {
            appendLong(
                target,
                Double.doubleToLongBits(
                    Double.longBitsToDouble(LittleEndian.getLong(data, position))),
                1);
            position += Double.BYTES;
          }
          case STRING -> appendText(target);
          case OTHER -> decodeOther(step, builders);
        }
      }
      for (int index : absentIndexes) {
        builders[index].appendNull();
      }
    }
    if (position > endOffset) {
      throw new EOFException("a block has fewer bytes than its records");
    }
  }

  private static Step createStep(Schema schema, int[] targets) {
    Schema value = AvroTypes.removeNull(schema);
    Encoding encoding =
        targets.length > 1 || (schema.isUnion() && schema.getTypes().size() != 2)
            ? Encoding.OTHER
            : switch (value.getType()) {
              case INT, LONG -> Encoding.VARIABLE_INTEGER;
              case FLOAT -> Encoding.FLOAT;
              case DOUBLE -> Encoding.DOUBLE;
              case STRING -> Encoding.STRING;
              case BOOLEAN -> Encoding.BOOLEAN;
              case NULL, BYTES, FIXED, ENUM, ARRAY, MAP, RECORD, UNION -> Encoding.OTHER;
            };
    return new Step(
        encoding,
        schema.isUnion() && encoding != Encoding.OTHER ? 1 - schema.getTypes().indexOf(value) : -1,
        targets,
        AvroTypes.getScale(value),
        schema,
        new GenericDatumReader<>(schema, schema, new OrderedData()));
  }

  /** Reads a zigzag integer of variable length. */
  private long readLong() throws IOException {
    long zigzag = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = data[position++];
      zigzag |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    throw new IOException("an integer has more than 64 bits");
  }

  private static void appendLong(@Nullable VectorBuilder target, long value, long scale) {
    if (target != null) {
      ((LongVectorBuilder) target).appendLong(Math.multiplyExact(value, scale));
    }
  }

  private void appendText(@Nullable VectorBuilder target) throws IOException {
    int length = (int) Objects.checkIndex(readLong(), endOffset - position + 1);
    if (target != null) {
      ((BytesVectorBuilder) target).appendBytes(data, position, length);
    }
    position += length;
  }

  private void decodeOther(Step step, VectorBuilder[] builders) throws IOException {
    library = DecoderFactory.get().binaryDecoder(data, position, endOffset - position, library);
    if (step.targets.length == 0) {
      GenericDatumReader.skip(step.schema, library);
    } else {
      Object value = step.reader.read(null, library);
      for (int index : step.targets) {
        List<String> path = paths.get(index);
        Type type = fields.get(index).type();
        Values.appendValue(
            type,
            builders[index],
            AvroTypes.convertValue(value, step.schema, path.subList(1, path.size()), type));
      }
    }
    position = endOffset - library.inputStream().available();
  }

  /** Keeps the order of a map's entries. */
  private static final class OrderedData extends GenericData {
    @Override
    public Object newMap(Object old, int size) {
      return new LinkedHashMap<>();
    }
  }
}
