package dev.waybill.benchmark.fault;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;

/** The measurements and the violations that the checkers find. */
final class CheckReport {
  private final List<String> measurements = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();

  /** A guarantee that must hold under faults. */
  enum Promise {
    /** A successful query returns exactly the reference rows. */
    CORRECT_ROWS,
    /** An acknowledged submission, terminal state or result is never lost or changed. */
    DURABLE_RESULTS,
    /** Only the incarnation that wrote shuffle data serves it. */
    SHUFFLE_IDENTITY,
    /** A query ends, with a result or with an error that a fault explains. */
    TERMINATION,
    /** A coordinator uses at most 4 bytes per location, and 2 GB in total. */
    BOUNDED_MEMORY
  }

  record Violation(Promise promise, String description) {}

  void addMeasurement(String name, Object value) {
    measurements.add(name + " " + value);
  }

  void addViolation(Promise promise, String description) {
    violations.add(new Violation(promise, description));
  }

  List<Violation> getViolations() {
    return List.copyOf(violations);
  }

  void printTo(PrintStream output) {
    violations.forEach(violation ->
        output.printf("VIOLATION %s: %s%n", violation.promise(), violation.description()));
    measurements.forEach(output::println);
    output.println("violations " + violations.size());
  }
}
