package dev.waybill.common.type;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The serialized form of a {@link Type}, in plans, table snapshots and the log.
 *
 * <p>A type is one tag byte for the kind, and then the parameters. A new kind gets a new tag, so a
 * container needs no new version.
 */
public final class TypeCodec {
  /** The maximum number of nested types that enclose a type. Bounds the recursion. */
  public static final int MAX_NESTING_DEPTH = 100;

  private static final int FIRST_TAG = 32;

  /** The tags of the types that have no kind of their own. */
  private static final Map<Type, Integer> TAGS_BY_VARIANT =
      Map.of(Type.JSON, 127, Type.VOID, 124, Type.NUMBER_KEY, 123);

  /** The tag of an {@link IntervalType}, whose kind is that of the calendar interval. */
  private static final int INTERVAL_FIELDS_TAG = 125;

  /** Replaces the precision and the scale after the tag of DECIMAL. */
  private static final int HUGEINT_PRECISION_MARKER = 0;

  /** The kinds in the order of their tags. Tags are stored, so only append to this list. */
  private static final List<TypeKind> TAGGED_KINDS =
      List.of(
          TypeKind.BOOLEAN,
          TypeKind.TINYINT,
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.REAL,
          TypeKind.DOUBLE,
          TypeKind.DECIMAL,
          TypeKind.VARCHAR,
          TypeKind.VARBINARY,
          TypeKind.DATE,
          TypeKind.TIME,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ,
          TypeKind.INTERVAL,
          TypeKind.TIMESTAMP_NS,
          TypeKind.LIST,
          TypeKind.STRUCT,
          TypeKind.MAP);

  private TypeCodec() {}

  public static byte[] encodeType(Type type) {
    var output = new ByteOutput();
    writeType(type, output);
    return output.toByteArray();
  }

  public static Type decodeType(byte[] bytes) {
    var input = new ByteReader(bytes);
    Type type = readType(input);
    if (input.getRemainingBytes() > 0) {
      throw new IllegalArgumentException(
          "%d bytes follow the encoded type %s".formatted(input.getRemainingBytes(), type));
    }
    return type;
  }

  /** Writes {@code type} in the current format version. */
  public static void writeType(Type type, ByteOutput output) {
    writeType(type, output, 0);
  }

  private static void writeType(Type type, ByteOutput output, int depth) {
    checkDepth(depth);
    output.writeByte(
        type instanceof IntervalType
            ? INTERVAL_FIELDS_TAG
            : TAGS_BY_VARIANT.getOrDefault(type, FIRST_TAG + TAGGED_KINDS.indexOf(type.kind())));
    switch (type) {
      case ScalarType _ -> {}
      case IntervalType(var start, var end) -> {
        output.writeString(start.name());
        output.writeString(end.name());
      }
      case DecimalType(int precision, int scale) -> {
        output.writeByte(precision);
        output.writeByte(scale);
      }
      case HugeIntType _ -> output.writeByte(HUGEINT_PRECISION_MARKER);
      case ListType(Type elementType) -> writeType(elementType, output, depth + 1);
      case StructType(List<Field> fields) -> {
        output.writeVarLong(fields.size());
        for (Field field : fields) {
          output.writeString(field.name());
          writeType(field.type(), output, depth + 1);
        }
      }
      case MapType(Type keyType, Type valueType) -> {
        writeType(keyType, output, depth + 1);
        writeType(valueType, output, depth + 1);
      }
    }
  }

  /** Throws UNSUPPORTED_FEATURE for a tag of a newer build. */
  public static Type readType(ByteReader input) {
    return readType(input, 0);
  }

  private static Type readType(ByteReader input, int depth) {
    checkDepth(depth);
    int tag = input.readUnsignedByte();
    if (tag == INTERVAL_FIELDS_TAG) {
      return new IntervalType(
          IntervalType.Unit.valueOf(input.readString()),
          IntervalType.Unit.valueOf(input.readString()));
    }
    if (tag < FIRST_TAG || tag >= FIRST_TAG + TAGGED_KINDS.size()) {
      for (Map.Entry<Type, Integer> variant : TAGS_BY_VARIANT.entrySet()) {
        if (variant.getValue() == tag) {
          return variant.getKey();
        }
      }
      throw new WaybillException(
          ErrorCode.UNSUPPORTED_FEATURE,
          "A stored type has the unknown tag " + tag + "; it requires a newer version of Waybill");
    }
    TypeKind kind = TAGGED_KINDS.get(tag - FIRST_TAG);
    return switch (kind) {
      case BOOLEAN,
          TINYINT,
          SMALLINT,
          INTEGER,
          BIGINT,
          REAL,
          DOUBLE,
          VARCHAR,
          VARBINARY,
          DATE,
          TIME,
          TIMESTAMP,
          TIMESTAMPTZ,
          INTERVAL,
          TIMESTAMP_NS ->
          Type.of(kind);
      case DECIMAL -> {
        int precision = input.readUnsignedByte();
        yield precision == HUGEINT_PRECISION_MARKER
            ? Type.HUGEINT
            : new DecimalType(precision, input.readUnsignedByte());
      }
      case LIST -> new ListType(readType(input, depth + 1));
      case STRUCT -> {
        List<Field> fields = new ArrayList<>();
        for (int remaining = input.readVarInt(); remaining > 0; remaining--) {
          fields.add(new Field(input.readString(), readType(input, depth + 1)));
        }
        yield new StructType(fields);
      }
      case MAP -> new MapType(readType(input, depth + 1), readType(input, depth + 1));
    };
  }

  private static void checkDepth(int depth) {
    if (depth > MAX_NESTING_DEPTH) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED,
          "A type is nested more than " + MAX_NESTING_DEPTH + " levels deep");
    }
  }
}
