package dev.waybill.worker;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.NativeFunctions;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/**
 * Lowers the scheduling priority of task threads on Linux. Every reader of a shuffle waits for the
 * slowest source, so a busy host must serve its outputs, and send its heartbeats, before it
 * computes. A thread inherits the priority of the thread that starts it.
 */
public final class TaskPriority {
  /** The system property with the niceness of task threads, relative to that of their process. */
  public static final String NICENESS_PROPERTY = "waybill.task.niceness";

  private static final int NICENESS =
      System.getProperty("os.name").equals("Linux") ? Integer.getInteger(NICENESS_PROPERTY, 0) : 0;

  private static final int PRIO_PROCESS = 0;

  private static final int CURRENT_THREAD = 0;

  private TaskPriority() {}

  /** Returns a factory whose threads lower their priority before they run. */
  static ThreadFactory wrapFactory(ThreadFactory factory) {
    return NICENESS == 0
        ? factory
        : runnable ->
            factory.newThread(() -> {
              lowerPriority();
              runnable.run();
            });
  }

  private static void lowerPriority() {
    try {
      // The process id names the main thread. The priority is optional, so an error number is
      // ignored.
      int processNiceness =
          (int) Libc.GET_PRIORITY.invokeExact(PRIO_PROCESS, (int) ProcessHandle.current().pid());
      var _ =
          (int)
              Libc.SET_PRIORITY.invokeExact(
                  PRIO_PROCESS, CURRENT_THREAD, processNiceness + NICENESS);
    } catch (Throwable e) {
      throw WaybillException.from(e);
    }
  }

  /** The functions of the C library, which are linked at their first use. */
  private static final class Libc {
    static final MethodHandle GET_PRIORITY =
        NativeFunctions.linkFunction(
            "getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    static final MethodHandle SET_PRIORITY =
        NativeFunctions.linkFunction(
            "setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  }
}
