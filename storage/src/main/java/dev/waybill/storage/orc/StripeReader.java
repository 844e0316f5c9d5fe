package dev.waybill.storage.orc;

import com.google.common.primitives.Booleans;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.NestedColumns;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.storage.container.ContainerFile;
import dev.waybill.storage.scan.RowBlockReader;
import dev.waybill.storage.store.ObjectReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.apache.orc.OrcProto;
import org.apache.orc.OrcProto.Stream.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Reads the selected fields of one stripe as vectors of the table's types. Fields correspond by
 * name. A column stores nothing for a row in which it or its parent is NULL.
 */
final class StripeReader implements RowBlockReader.BlockSource {
  /** Reads the next rows of one column. Its result is valid until the next call. */
  interface ColumnDecoder {
    /** {@code nulls} has the rows for which no value is stored. */
    Vector readVector(int rowCount, boolean @Nullable [] nulls) throws IOException;
  }

  private static final int MAX_ELEMENT_COUNT = 1 << 24;

  private final ContainerFile file;
  private final ObjectReader reader;
  private final OrcTypes types;
  private final Stripe stripe;
  private final List<ColumnDecoder> columns = new ArrayList<>();

  private StripeReader(ContainerFile file, ObjectReader reader, long startOffset)
      throws IOException {
    this.file = file;
    this.reader = reader;
    var tail = OrcTail.readTail(reader, file.size());
    types = new OrcTypes(tail.footer().getTypesList());
    stripe = new Stripe(reader, tail, startOffset);
  }

  static StripeReader openStripe(
      ContainerFile file, long startOffset, List<Field> fields, List<List<String>> paths) {
    ObjectReader reader = file.openReader();
    try {
      var rows = new StripeReader(file, reader, startOffset);
      for (int index = 0; index < fields.size(); index++) {
        rows.columns.add(rows.openColumn(0, paths.get(index), fields.get(index).type()));
      }
      return rows;
    } catch (IOException | RuntimeException e) {
      try (reader) {
        reader.verifyUnchanged();
        throw file.translateFailure(e);
      }
    }
  }

  @Override
  public Vector[] readVectors(int rowCount, VectorBuilder[] builders) {
    try {
      return readColumns(columns, rowCount, null);
    } catch (IOException | RuntimeException e) {
      throw file.translateFailure(e);
    }
  }

  @Override
  public long getRowBytes() {
    return stripe.getRowBytes();
  }

  @Override
  public long getRetainedBytes() {
    return stripe.getRetainedBytes();
  }

  @Override
  public void close() {
    try (reader) {
      reader.verifyUnchanged();
    }
  }

  /** Opens the part at {@code path} of the column {@code id}, which is -1 if the file lacks it. */
  private ColumnDecoder openColumn(int id, List<String> path, Type type) throws IOException {
    if (id < 0) {
      Vector onlyNull = Values.createVector(type, Collections.singletonList(null));
      VectorBuilder builder = VectorBuilder.create(type);
      return (rowCount, _) -> {
        builder.reset();
        builder.appendSelected(onlyNull, new int[rowCount], 0, rowCount);
        return builder.build();
      };
    }
    ColumnDecoder values = openValues(id, path, type);
    if (!stripe.hasStream(id, Kind.PRESENT)) {
      return values;
    }
    var presence = new LongBuffer(stripe, LongDecoder.ofBits(stripe.openStream(id, Kind.PRESENT)));
    return (rowCount, parentNulls) -> {
      long[] flags = presence.readRows(rowCount, parentNulls);
      var nulls = new boolean[rowCount];
      for (int row = 0; row < rowCount; row++) {
        nulls[row] = flags[row] == 0;
      }
      return values.readVector(rowCount, Booleans.contains(nulls, true) ? nulls : null);
    };
  }

  private ColumnDecoder openValues(int id, List<String> path, Type type) throws IOException {
    OrcProto.Type node = types.nodes().get(id);
    if (node.getKind() == OrcProto.Type.Kind.LIST) {
      return openLists(
          id, type, openColumn(node.getSubtypes(0), path, ListType.getElementType(type)));
    } else if (!path.isEmpty()) {
      return openColumn(types.findField(id, path.getFirst()), path.subList(1, path.size()), type);
    } else if (type instanceof StructType struct) {
      List<ColumnDecoder> members = new ArrayList<>();
      for (Field field : struct.fields()) {
        members.add(openColumn(types.findField(id, field.name()), List.of(), field.type()));
      }
      return combineMembers(struct, members);
    } else if (type instanceof MapType) {
      List<Type> entryTypes = type.getChildTypes();
      return openLists(
          id,
          type,
          combineMembers(
              (StructType) ListType.getElementType(type),
              List.of(
                  openColumn(node.getSubtypes(0), List.of(), entryTypes.getFirst()),
                  openColumn(node.getSubtypes(1), List.of(), entryTypes.getLast()))));
    }
    return ScalarDecoders.openDecoder(stripe, id, node.getKind(), type);
  }

  private static ColumnDecoder combineMembers(StructType type, List<ColumnDecoder> members) {
    return (rowCount, nulls) ->
        new BytesVector(
            new NestedColumns.Structs(type, rowCount, readColumns(members, rowCount, nulls)),
            nulls);
  }

  private ColumnDecoder openLists(int id, Type type, ColumnDecoder elements) throws IOException {
    var lengths =
        new LongBuffer(stripe, stripe.openIntegers(id, Kind.LENGTH, /* isSigned= */ false));
    return (rowCount, nulls) -> {
      int[] starts =
          ScalarDecoders.sumLengths(lengths.readRows(rowCount, nulls), rowCount, MAX_ELEMENT_COUNT);
      var counts = new int[rowCount];
      Arrays.setAll(counts, row -> starts[row + 1] - starts[row]);
      return new BytesVector(
          new NestedColumns.Lists(
              type, rowCount, starts, counts, elements.readVector(starts[rowCount], null)),
          nulls);
    };
  }

  private static Vector[] readColumns(
      List<ColumnDecoder> decoders, int rowCount, boolean @Nullable [] nulls) throws IOException {
    var vectors = new Vector[decoders.size()];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = decoders.get(index).readVector(rowCount, nulls);
    }
    return vectors;
  }
}
