package dev.waybill.function.scalar;

final class MathFunctions {
  private MathFunctions() {}

  static void defineFunctions(FunctionSet functions) {}
}
