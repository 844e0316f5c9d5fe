package dev.waybill.storage.orc;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the values of a {@link LongDecoder} into a reused array. */
final class LongBuffer {
  private final Stripe stripe;
  private final LongDecoder decoder;
  private long[] values = new long[0];

  LongBuffer(Stripe stripe, LongDecoder decoder) {
    this.stripe = stripe;
    this.decoder = decoder;
  }

  /**
   * Returns the values of {@code rowCount} rows. A row of {@code nulls} consumes none, and has 0.
   */
  long[] readRows(int rowCount, boolean @Nullable [] nulls) throws IOException {
    if (rowCount > values.length) {
      stripe.addBufferBytes((long) (rowCount - values.length) * Long.BYTES);
      values = new long[rowCount];
    }
    int valueCount = rowCount;
    for (int row = 0; nulls != null && row < rowCount; row++) {
      valueCount -= nulls[row] ? 1 : 0;
    }
    decoder.readValues(values, valueCount);
    for (int row = rowCount - 1; nulls != null && row >= valueCount; row--) {
      values[row] = nulls[row] ? 0 : values[--valueCount];
    }
    return values;
  }
}
