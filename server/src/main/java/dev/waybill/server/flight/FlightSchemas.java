package dev.waybill.server.flight;

import dev.waybill.arrow.ArrowTypes;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import java.util.List;
import org.apache.arrow.flight.sql.FlightSqlColumnMetadata;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;

/** The Arrow schemas of results and parameters in Flight SQL. */
final class FlightSchemas {
  private FlightSchemas() {}

  static Schema createSchema(List<Field> fields) {
    return new Schema(
        fields.stream()
            .map(field -> ArrowTypes.createField(field, FlightSchemas::createFieldType))
            .toList());
  }

  /** The JDBC driver reads precision and scale only from the metadata. */
  private static FieldType createFieldType(Type type, boolean isNullable) {
    var metadata = new FlightSqlColumnMetadata.Builder();
    if (type.isDecimal() || type.isInteger()) {
      Type decimal = type.toDecimalType();
      metadata.precision(decimal.precision()).scale(decimal.scale());
    }
    return new FieldType(
        isNullable, ArrowTypes.toArrowType(type), null, metadata.build().getMetadataMap());
  }
}
