package dev.waybill.function.kernel;

/**
 * Computes one row for a {@link RowKernel}. It reports overflow with an ArithmeticException or a
 * DateTimeException, and an invalid argument with an IllegalArgumentException.
 */
@FunctionalInterface
public interface RowFunction {
  /** Reads the arguments from {@code row} and calls exactly one of its setters. */
  void computeRow(Row row);
}
