package dev.waybill.shuffle.read;

import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;

/** Lets one reader wait for whichever of its sources answers first. */
final class Arrivals {
  private final Runnable cancellationCheck;
  private volatile CompletableFuture<Boolean> signal = new CompletableFuture<>();

  Arrivals(Runnable cancellationCheck) {
    this.cancellationCheck = cancellationCheck;
  }

  /** Makes the completion of {@code arrival} end a wait. */
  void addArrival(CompletableFuture<?> arrival) {
    var _ = arrival.whenComplete((_, _) -> signal.complete(true));
  }

  /** Removes the first of {@code cursors} that is ready, and waits if none is. */
  SourceCursor takeReadyCursor(Deque<SourceCursor> cursors) {
    while (true) {
      // An arrival that the search misses completes this signal.
      if (signal.isDone()) {
        signal = new CompletableFuture<>();
      }
      for (Iterator<SourceCursor> iterator = cursors.iterator(); iterator.hasNext(); ) {
        SourceCursor cursor = iterator.next();
        if (cursor.isReady()) {
          iterator.remove();
          return cursor;
        }
      }
      var _ =
          Futures.awaitResult(
              signal,
              () -> {
                cancellationCheck.run();
                cursors.forEach(SourceCursor::checkWait);
                // A replacement and a due retry have no arrival, so the search is repeated.
                signal.complete(true);
              });
    }
  }
}
