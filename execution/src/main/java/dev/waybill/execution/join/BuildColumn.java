package dev.waybill.execution.join;

import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.execution.hash.DictionaryColumnBuilder;
import org.jspecify.annotations.Nullable;

/**
 * One column of the build rows. Strings are dictionary-encoded while they have few distinct values,
 * so that the join copies ids and later operators work per entry.
 */
final class BuildColumn {
  private static final int MAX_ENTRY_COUNT = 1024;
  private static final int MAX_ENTRY_BYTES = 64 << 10;

  private final VectorBuilder flatValues;
  private @Nullable DictionaryColumnBuilder encodedValues;

  BuildColumn(Type type) {
    flatValues = VectorBuilder.create(type);
    if (type.getPhysicalType() == PhysicalType.BYTES) {
      encodedValues = new DictionaryColumnBuilder();
    }
  }

  /** Appends {@code count} rows, which makes {@code totalRowCount}. */
  void appendRows(Vector source, int count, int totalRowCount) {
    if (encodedValues == null) {
      flatValues.appendRange(source, 0, count);
      return;
    }
    encodedValues.appendRows((StringVector) source, count);
    if (encodedValues.getEntryCount() > MAX_ENTRY_COUNT
        || encodedValues.getEntryBytes() > MAX_ENTRY_BYTES) {
      flatValues.appendRange(encodedValues.build(), 0, totalRowCount);
      encodedValues = null;
    }
  }

  Vector build() {
    return encodedValues == null ? flatValues.build() : encodedValues.build();
  }

  void reset() {
    flatValues.reset();
    if (encodedValues != null) {
      encodedValues.reset();
    }
  }

  long getRetainedBytes() {
    return encodedValues == null ? flatValues.getRetainedBytes() : encodedValues.getRetainedBytes();
  }
}
