package dev.waybill.storage.orc;

import com.google.common.collect.Iterables;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.Type;
import dev.waybill.storage.lake.DeclaredSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.orc.OrcProto;

/** Maps the type tree of an ORC file, whose root has the id 0, to SQL as Spark does. */
record OrcTypes(List<OrcProto.Type> nodes) {
  private static final int MAX_DEPTH = 32;
  private static final String SPARK_TYPE = "spark.sql.catalyst.type";
  private static final Type DEFAULT_DECIMAL = Type.ofDecimal(38, 10);

  /** Requires that each node has at most one parent, which precedes it. */
  OrcTypes {
    var children = new BitSet();
    for (int id = 0; id < nodes.size(); id++) {
      for (int child : nodes.get(id).getSubtypesList()) {
        if (child <= id || child >= nodes.size() || children.get(child)) {
          throw new IllegalArgumentException("the type %d is corrupt".formatted(id));
        }
        children.set(child);
      }
    }
  }

  Map<String, Optional<Type>> listColumns() {
    if (!nodes.isEmpty() && nodes.getFirst().getKind() != OrcProto.Type.Kind.STRUCT) {
      throw new IllegalArgumentException("its rows are no structs");
    }
    return nodes.isEmpty() ? Map.of() : convertFields(nodes.getFirst(), 0);
  }

  /** Returns the id of the field {@code name} of a struct, or -1. */
  int findField(int structId, String name) {
    List<String> names = nodes.get(structId).getFieldNamesList();
    int index =
        names.contains(name)
            ? names.indexOf(name)
            : Iterables.indexOf(names, name::equalsIgnoreCase);
    return index < 0 ? -1 : nodes.get(structId).getSubtypes(index);
  }

  private Map<String, Optional<Type>> convertFields(OrcProto.Type struct, int depth) {
    Map<String, Optional<Type>> fields = new LinkedHashMap<>();
    for (int index = 0; index < struct.getSubtypesCount(); index++) {
      fields.merge(
          struct.getFieldNames(index),
          convertType(struct.getSubtypes(index), depth + 1),
          (_, _) -> Optional.empty());
    }
    return fields;
  }

  private Optional<Type> convertType(int id, int depth) {
    OrcProto.Type node = nodes.get(id);
    String sparkType =
        node.getAttributesList().stream()
            .filter(attribute -> attribute.getKey().equals(SPARK_TYPE))
            .map(OrcProto.StringPair::getValue)
            .findFirst()
            .orElse("");
    if (depth > MAX_DEPTH || !node.hasKind() || sparkType.matches("interval.*|time(\\(.*)?")) {
      return Optional.empty();
    }
    return switch (node.getKind()) {
      case BOOLEAN -> Optional.of(Type.BOOLEAN);
      case BYTE -> Optional.of(Type.TINYINT);
      case SHORT -> Optional.of(Type.SMALLINT);
      case INT -> Optional.of(Type.INTEGER);
      case LONG -> Optional.of(sparkType.equals("timestamp_ntz") ? Type.TIMESTAMP : Type.BIGINT);
      case FLOAT -> Optional.of(Type.REAL);
      case DOUBLE -> Optional.of(Type.DOUBLE);
      case STRING, VARCHAR, CHAR -> Optional.of(Type.VARCHAR);
      case BINARY -> Optional.of(Type.VARBINARY);
      case DATE -> Optional.of(Type.DATE);
      case TIMESTAMP, TIMESTAMP_INSTANT -> Optional.of(Type.TIMESTAMPTZ);
      case DECIMAL ->
          Optional.of(
              node.getPrecision() == 0
                  ? DEFAULT_DECIMAL
                  : Type.ofDecimal(node.getPrecision(), node.getScale()));
      case LIST -> convertType(node.getSubtypes(0), depth + 1).map(ListType::new);
      case MAP ->
          convertType(node.getSubtypes(0), depth + 1)
              .flatMap(key ->
                  convertType(node.getSubtypes(1), depth + 1)
                      .map(value -> new MapType(key, value)));
      case STRUCT -> {
        List<Field> fields = new ArrayList<>();
        convertFields(node, depth)
            .forEach((name, type) -> type.ifPresent(known -> fields.add(new Field(name, known))));
        yield fields.size() < node.getSubtypesCount()
            ? Optional.empty()
            : DeclaredSchema.createStructType(fields).map(Type.class::cast);
      }
      case UNION, GEOMETRY, GEOGRAPHY -> Optional.empty();
    };
  }
}
