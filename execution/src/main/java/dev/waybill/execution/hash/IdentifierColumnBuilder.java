package dev.waybill.execution.hash;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.IdentifierCodes;
import dev.waybill.common.vector.IdentifierFormat;
import dev.waybill.common.vector.IdentifierParser;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.StringVector;
import java.util.Arrays;

/** Builds a string column as the codes of one {@link IdentifierFormat}. */
final class IdentifierColumnBuilder {
  private final IdentifierFormat format;
  private final LongVectorBuilder codes = new LongVectorBuilder();
  private final IdentifierParser parser = new IdentifierParser();

  IdentifierColumnBuilder(IdentifierFormat format) {
    this.format = format;
  }

  /** Appends the first {@code count} rows. After a failure, only the earlier rows are valid. */
  boolean tryAppendRows(StringVector source, int count) {
    boolean[] nulls = source.nulls();
    IdentifierCodes identifiers = IdentifierCodes.find(source);
    if (identifiers != null && identifiers.format().equals(format)) {
      codes.appendRange(new LongVector(identifiers.codes(), nulls), 0, count);
      return true;
    }
    for (int start = 0; start < count; start += Batch.MAX_ROW_COUNT) {
      int length = Math.min(Batch.MAX_ROW_COUNT, count - start);
      if (!parser.parseStrings(format, source, start, length)) {
        return false;
      }
      boolean[] rangeNulls =
          nulls == null || start == 0 ? nulls : Arrays.copyOfRange(nulls, start, start + length);
      codes.appendRange(new LongVector(parser.getCodes(), rangeNulls), 0, length);
    }
    return true;
  }

  /** Returns a view of the current rows, valid until {@link #reset}. */
  BytesVector build() {
    LongVector values = codes.build();
    return new IdentifierCodes(format, values.values(), codes.getRowCount())
        .toVector(values.nulls());
  }

  void reset() {
    codes.reset();
  }

  /** Includes the bytes and offsets that a reader of the strings would allocate. */
  long getRetainedBytes() {
    return codes.getRetainedBytes()
        + (long) codes.getRowCount() * (format.getMaxLength() + Integer.BYTES);
  }
}
