package dev.waybill.coordinator;

/** Decides whether a coordinator may lead the log that it has just recovered. It may block. */
@FunctionalInterface
public interface TakeoverCheck {
  TakeoverCheck NONE = _ -> true;

  /**
   * Runs in each term, after the previous leader is fenced and before any statement is accepted or
   * resumed. The term ends if it returns false.
   */
  boolean tryTakeOver(boolean hasUnfinishedStatements);
}
