package dev.waybill.server.flight;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;

/** Converts the bound parameters of a prepared statement to the text values of a request. */
final class ArrowParameters {
  private ArrowParameters() {}

  /** Reads at most one row, whose columns correspond to {@code names}. */
  static Map<String, String> readParameters(FlightStream stream, List<String> names) {
    Map<String, String> parameters = new HashMap<>();
    int rowCount = 0;
    while (stream.next()) {
      VectorSchemaRoot root = stream.getRoot();
      rowCount += root.getRowCount();
      if (rowCount > 1 || root.getFieldVectors().size() != names.size()) {
        throw new WaybillException(
            ErrorCode.INVALID_ARGUMENT,
            "Expected one row of %d parameters, but found %d rows of %d"
                .formatted(names.size(), rowCount, root.getFieldVectors().size()));
      }
      for (int index = 0; root.getRowCount() == 1 && index < names.size(); index++) {
        FieldVector vector = root.getVector(index);
        parameters.put(
            names.get(index),
            vector.isNull(0) ? refuseNull(names.get(index)) : formatValue(vector));
      }
    }
    return parameters;
  }

  private static String refuseNull(String name) {
    throw new WaybillException(
        ErrorCode.UNSUPPORTED_FEATURE,
        "Parameter %s is NULL; write NULL in the statement instead".formatted(name));
  }

  private static String formatValue(FieldVector vector) {
    return switch (vector) {
      case DateDayVector dates -> Values.decodeLong(Type.DATE, dates.get(0)).toString();
      case TimeMicroVector times ->
          DateTimeFormatter.ISO_LOCAL_TIME.format(
              (LocalTime) Values.decodeLong(Type.TIME, times.get(0)));
      case TimeStampVector timestamps -> {
        TimeUnit unit =
            TimeUnit.valueOf(((ArrowType.Timestamp) vector.getField().getType()).getUnit() + "S");
        yield DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
            LocalDate.EPOCH.atStartOfDay().plus(timestamps.get(0), unit.toChronoUnit()));
      }
      default ->
          switch (vector.getObject(0)) {
            case byte[] bytes -> HexFormat.of().withPrefix("\\x").formatHex(bytes);
            case BigDecimal decimal -> decimal.toPlainString();
            case Object value -> value.toString();
          };
    };
  }
}
