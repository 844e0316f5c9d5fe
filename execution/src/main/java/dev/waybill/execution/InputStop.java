package dev.waybill.execution;

/** Thrown by a sink that requires no more rows, and caught where its input was started. */
public final class InputStop extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InputStop() {
    super("The consumer requires no more rows", null, false, false);
  }

  /** Runs {@code producer}, and returns false if this instance stopped it. */
  @SuppressWarnings("ReferenceEquality") // Each consumer has its own instance.
  public boolean runProducer(Runnable producer) {
    try {
      producer.run();
      return true;
    } catch (InputStop stop) {
      if (stop != this) {
        throw stop;
      }
      return false;
    }
  }
}
