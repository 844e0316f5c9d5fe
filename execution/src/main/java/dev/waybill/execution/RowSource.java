package dev.waybill.execution;

/** A subtree of a fragment, connected to the sink that receives its rows. */
@FunctionalInterface
public interface RowSource {
  /** Pushes the rows of one slice. {@link Operator#finishSlice} defines {@code mustFlush}. */
  void produceSlice(int sliceIndex, boolean mustFlush);
}
