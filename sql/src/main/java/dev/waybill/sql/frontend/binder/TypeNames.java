package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeCodec;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.frontend.parser.SqlParser.CastContext;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.MapTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.ScalarTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.StructTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.TimeZoneContext;
import dev.waybill.sql.frontend.parser.SqlParser.TypeNameContext;
import dev.waybill.sql.frontend.parser.StatementParser;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Resolves the names of data types. */
final class TypeNames {
  private static final int MAX_REAL_PRECISION_BITS = 24;
  private static final int FRACTIONAL_SECOND_DIGITS = 6;
  private static final Map<String, Type> TYPES = new HashMap<>();
  private static final Set<String> UNSUPPORTED_NAMES =
      Set.of(
          "array",
          "bit",
          "enum",
          "jsonb",
          "money",
          "timestamp_ms",
          "timestamp_s",
          "timetz",
          "ubigint",
          "uhugeint",
          "uinteger",
          "usmallint",
          "utinyint",
          "uuid");

  static {
    defineType(Type.BOOLEAN, "boolean", "bool", "logical");
    defineType(Type.TINYINT, "tinyint", "int1");
    defineType(Type.SMALLINT, "smallint", "int2", "int16", "short");
    defineType(Type.INTEGER, "integer", "int", "int4", "int32", "signed");
    defineType(Type.BIGINT, "bigint", "int8", "int64", "long");
    defineType(Type.HUGEINT, "hugeint", "int128");
    defineType(Type.REAL, "real", "float", "float4");
    defineType(Type.DOUBLE, "double", "float8");
    defineType(Type.ofDecimal(18, 3), "decimal", "dec", "numeric");
    defineType(
        Type.VARCHAR, "varchar", "text", "string", "char", "character", "bpchar", "nvarchar");
    defineType(Type.VARBINARY, "varbinary", "binary", "blob", "bytea");
    defineType(Type.JSON, "json");
    defineType(Type.DATE, "date");
    defineType(Type.TIME, "time");
    defineType(Type.TIMESTAMP, "timestamp", "datetime", "timestamp_us");
    defineType(Type.TIMESTAMP_NS, "timestamp_ns");
    defineType(Type.TIMESTAMPTZ, "timestamptz");
    defineType(Type.INTERVAL, "interval");
  }

  private TypeNames() {}

  /** Reverses {@code toString} of a scalar type. */
  static Type parseScalarType(String name) {
    String[] parts = Syntax.foldCase(name).split("[(,)]", -1);
    return parts.length == 1
        ? Objects.requireNonNull(TYPES.get(parts[0]), name)
        : Type.ofDecimal(Integer.parseInt(parts[1]), Integer.parseInt(parts[2]));
  }

  static Type resolveTypeName(TypeNameContext syntax) {
    return findType(syntax, syntax.timeZone());
  }

  static Type resolveDataType(DataTypeContext syntax) {
    Type type;
    StructTypeContext struct = syntax.structType();
    MapTypeContext map = syntax.mapType();
    if (struct != null) {
      type =
          createStructType(
              IntStream.range(0, struct.label().size())
                  .mapToObj(index ->
                      new Field(
                          Syntax.getIdentifier(struct.label(index)),
                          resolveDataType(struct.dataType(index))))
                  .toList());
    } else if (map != null) {
      type = new MapType(resolveDataType(map.dataType(0)), resolveDataType(map.dataType(1)));
    } else {
      type = resolveScalarType(syntax.scalarType());
    }
    for (int count = syntax.listSuffix().size(); count > 0; count--) {
      type = checkDepth(new ListType(type));
    }
    return checkDepth(type);
  }

  /** Resolves a type that is given as a string. */
  static Type parseDataType(String text, BindingState state) {
    try {
      List<CastContext> casts =
          Syntax.findNodes(
              StatementParser.parseStatement(
                  "SELECT CAST(NULL AS " + text + ")", state.getDialect().options()),
              CastContext.class);
      return state.getExpressionRules().resolveDataType(casts.getFirst().dataType());
    } catch (SqlException e) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY, "Invalid or unsupported type '%s'".formatted(text), e);
    }
  }

  static Type createStructType(List<Field> fields) {
    try {
      return new StructType(fields);
    } catch (IllegalArgumentException e) {
      throw new WaybillException(ErrorCode.INVALID_QUERY, String.valueOf(e.getMessage()), e);
    }
  }

  /** Also limits the size of {@code type}, which can be exponential in its depth. */
  static Type checkDepth(Type type) {
    var _ = countComponents(type, 0);
    return type;
  }

  private static int countComponents(Type type, int depth) {
    SqlLimits.checkLimit("nesting depth of a type", depth, TypeCodec.MAX_NESTING_DEPTH);
    int componentCount = 0;
    for (Type child : type.getChildTypes()) {
      componentCount += 1 + countComponents(child, depth + 1);
      SqlLimits.checkLimit(
          "number of nested fields of a type", componentCount, SqlLimits.MAX_TYPE_SIZE);
    }
    return componentCount;
  }

  private static Type resolveScalarType(ScalarTypeContext syntax) {
    if (syntax.NUMBER().isEmpty()) {
      return resolveTypeName(syntax.typeName());
    }
    if (syntax.typeName().timeZone() != null) {
      throw createInvalid(syntax, "The precision of a type must precede its TIME ZONE clause");
    }
    Type type = findType(syntax.typeName(), syntax.timeZone());
    if (syntax.NUMBER().size() > 1 && !type.isDecimal()) {
      throw createInvalid(syntax, "The type " + type + " has no scale");
    }
    try {
      int precision = Integer.parseInt(syntax.NUMBER(0).getText());
      return switch (type.kind()) {
        case DECIMAL ->
            Type.ofDecimal(
                precision,
                syntax.NUMBER(1) == null ? 0 : Integer.parseInt(syntax.NUMBER(1).getText()));
        case REAL -> precision > MAX_REAL_PRECISION_BITS ? Type.DOUBLE : Type.REAL;
        case VARCHAR, VARBINARY -> type;
        case TIME, TIMESTAMP, TIMESTAMPTZ -> {
          if (precision != FRACTIONAL_SECOND_DIGITS) {
            throw createUnsupported(syntax, type + " with a precision other than 6");
          }
          yield type;
        }
        case BOOLEAN,
            TINYINT,
            SMALLINT,
            INTEGER,
            BIGINT,
            DOUBLE,
            DATE,
            INTERVAL,
            TIMESTAMP_NS,
            LIST,
            STRUCT,
            MAP ->
            throw createInvalid(syntax, "The type " + type + " has no parameters");
      };
    } catch (IllegalArgumentException _) {
      throw createInvalid(
          syntax,
          "Invalid type %s; expected integers with 1 <= precision <= 38 and scale <= precision"
              .formatted(Syntax.getSourceText(syntax)));
    }
  }

  private static Type findType(TypeNameContext syntax, @Nullable TimeZoneContext timeZone) {
    String name =
        Syntax.getLowerCaseIdentifier(syntax.identifier())
            + (timeZone != null && timeZone.WITH() != null ? "tz" : "");
    Type type = TYPES.get(name);
    if (type == null) {
      throw UNSUPPORTED_NAMES.contains(name)
          ? createUnsupported(syntax, "The type " + name.toUpperCase(Locale.ROOT))
          : createInvalid(
              syntax, Suggestions.describeUnknownName("Type", name, TYPES.keySet().stream()));
    }
    if ((syntax.PRECISION() != null && !type.equals(Type.DOUBLE))
        || (syntax.VARYING() != null && type.getPhysicalType() != PhysicalType.BYTES)) {
      throw createInvalid(syntax, "Invalid type " + Syntax.getSourceText(syntax));
    }
    return type;
  }

  private static void defineType(Type type, String... names) {
    for (String name : names) {
      TYPES.put(name, type);
    }
  }
}
