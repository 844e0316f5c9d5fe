package dev.waybill.common.thread;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Ends the computation of a task or of a statement's planning from another thread. Thread-safe. */
public final class Cancellation {
  private static final ScopedValue<Cancellation> CURRENT = ScopedValue.newInstance();
  private static final Cancellation NEVER = new Cancellation(() -> false);

  private final BooleanSupplier isCanceled;

  private Cancellation(BooleanSupplier isCanceled) {
    this.isCanceled = isCanceled;
  }

  /**
   * Runs {@code computation}, whose checks on this thread throw once {@code isCanceled} is true.
   */
  public static <T> T runCancelable(BooleanSupplier isCanceled, Supplier<T> computation) {
    return ScopedValue.where(CURRENT, new Cancellation(isCanceled)).call(computation::get);
  }

  /** Returns the cancellation of this thread's computation, so that a loop looks it up once. */
  public static Cancellation getCurrent() {
    return CURRENT.orElse(NEVER);
  }

  public static void checkCurrent() {
    getCurrent().checkCanceled();
  }

  /**
   * Throws an exception that {@link WaybillException#from} translates to CANCELED. It is no
   * WaybillException itself, because speculative evaluations suppress those.
   */
  public void checkCanceled() {
    if (isCanceled.getAsBoolean()) {
      var exception = new CancellationException();
      exception.initCause(new WaybillException(ErrorCode.CANCELED, "The computation was canceled"));
      throw exception;
    }
  }
}
