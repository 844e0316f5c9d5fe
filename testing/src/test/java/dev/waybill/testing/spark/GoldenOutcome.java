package dev.waybill.testing.spark;

/**
 * What Waybill did with a statement. {@code detail} is its error message, or its types and rows.
 */
record GoldenOutcome(GoldenCase testCase, Verdict verdict, String detail) {
  enum Verdict {
    EQUAL,
    /** Equal, except that Spark's type is CHAR or VARCHAR. */
    EQUAL_VALUES,
    BOTH_FAIL,
    REFUSED,
    /** Different, and listed in {@code golden-unspecified.txt}. */
    UNSPECIFIED,
    /** Waybill runs a statement that Spark rejects as invalid. */
    ACCEPTED,
    /**
     * Other values, types or order, an answer where Spark raises a runtime error, an internal error
     * or a timeout.
     */
    DIFFERENT
  }
}
