package dev.waybill.function.scalar;

/** Functions that construct, compare and convert dates, times and intervals. */
final class DateTimeFunctions {
  private DateTimeFunctions() {}

  static void defineFunctions(FunctionSet functions) {
    DateFieldFunctions.defineFunctions(functions);
  }
}
