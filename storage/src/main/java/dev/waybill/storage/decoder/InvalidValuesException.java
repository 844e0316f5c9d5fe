package dev.waybill.storage.decoder;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.vector.Vector;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Some of the requested rows have a value that the column's type cannot hold. The reader stays
 * usable, so a caller whose filter rejects those rows can continue with {@link #getValues}.
 */
public final class InvalidValuesException extends WaybillException {
  private static final long serialVersionUID = 1;

  private final transient Vector values;
  private final BitSet invalidRows;
  private final transient @Nullable Vector comparableValues;

  InvalidValuesException(
      WaybillException error,
      Vector values,
      BitSet invalidRows,
      @Nullable Vector comparableValues) {
    super(error.getCode(), error.getMessage());
    this.values = values;
    this.invalidRows = invalidRows;
    this.comparableValues = comparableValues;
  }

  /** Returns the requested rows, in which the invalid ones have arbitrary values. */
  public Vector getValues() {
    return values;
  }

  /** Returns indexes of {@link #getValues}. */
  public BitSet getInvalidRows() {
    return invalidRows;
  }

  /**
   * Returns the rows with their stored order, or null if that is lost. Only comparisons and tests
   * for NULL may read them.
   */
  public @Nullable Vector getComparableValues() {
    return comparableValues;
  }
}
