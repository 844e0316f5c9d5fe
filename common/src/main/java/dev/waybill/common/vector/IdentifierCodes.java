package dev.waybill.common.vector;

import org.jspecify.annotations.Nullable;

/** The first {@code rowCount} elements of {@code codes} are strings of {@code format}. */
public record IdentifierCodes(IdentifierFormat format, long[] codes, int rowCount) {
  /** Returns the codes that {@code vector} consists of, or null if it has another form. */
  public static @Nullable IdentifierCodes find(Vector vector) {
    return vector instanceof BytesVector bytes ? bytes.getIdentifiers() : null;
  }

  /** Returns a vector of these strings, whose bytes are written only when they are read. */
  public BytesVector toVector(boolean @Nullable [] nulls) {
    return new BytesVector(this, nulls);
  }

  BytesVector formatStrings() {
    byte[] data =
        new byte
            [Math.toIntExact((long) rowCount * format.getMaxLength())
                + IdentifierFormat.MAX_LENGTH];
    int[] offsets = new int[rowCount + 1];
    format.writeStrings(codes, rowCount, data, offsets, 0);
    return new BytesVector(data, offsets, null);
  }
}
