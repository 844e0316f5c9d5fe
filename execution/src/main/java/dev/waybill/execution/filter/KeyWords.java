package dev.waybill.execution.filter;

import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.execution.hash.RowHasher;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reduces keys to 64-bit words: the value if the type orders like a long, otherwise a hash. */
final class KeyWords {
  private final @Nullable RowHasher hasher;

  KeyWords(Type type) {
    hasher = isOrdered(type) ? null : new RowHasher(List.of(type), RowHasher.RUNTIME_FILTER_SEED);
  }

  static boolean isOrdered(Type type) {
    return type.getPhysicalType() == PhysicalType.LONG && !type.isFloatingPoint();
  }

  long[] computeWords(Batch keys) {
    return hasher == null
        ? ((LongVector) keys.getColumn(0)).values()
        : hasher.hashRows(keys.columns(), keys.rowCount());
  }
}
