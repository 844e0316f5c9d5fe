package dev.waybill.function.window;

import dev.waybill.function.aggregate.FunctionDescription;
import java.util.List;
import java.util.Locale;

/** The functions that are valid only with an OVER clause. */
public enum WindowFunctionKind {
  ROW_NUMBER("", "Number of the row in its partition, starting at 1"),
  RANK("", "Row number of the row's first peer"),
  DENSE_RANK("", "Number of the row's peer group, starting at 1"),
  PERCENT_RANK("", "`(rank - 1) / (partition rows - 1)`, or 0 for a single row"),
  CUME_DIST("", "Fraction of the partition's rows up to the row's last peer"),
  NTILE("bucket_count", "Number of the row's bucket when the partition is divided evenly"),
  LAG("x [, offset [, default]]", "`x` at `offset` rows (default 1) before the row"),
  LEAD("x [, offset [, default]]", "`x` at `offset` rows (default 1) after the row"),
  FIRST_VALUE("x", "`x` at the first row of the frame"),
  LAST_VALUE("x", "`x` at the last row of the frame"),
  NTH_VALUE("x, n", "`x` at row `n` of the frame, starting at 1");

  private final String parameters;
  private final String description;

  WindowFunctionKind(String parameters, String description) {
    this.parameters = parameters;
    this.description = description;
  }

  FunctionDescription getDescription() {
    return new FunctionDescription(
        List.of(name().toLowerCase(Locale.ROOT)), parameters, description);
  }
}
