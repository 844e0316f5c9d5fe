package dev.waybill.common.vector;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Row {@code i} is {@code data[offsets[i], offsets[i + 1])}. {@code offsets[0]} need not be 0.
 *
 * <p>A scan provides nested values as {@link NestedColumns}, which are encoded only when their
 * bytes are first read. {@link ListReader} and {@link StructReader} use the columns directly.
 * Likewise, pages and operators pass identifiers as {@link IdentifierCodes}.
 */
public final class BytesVector implements StringVector {
  private final boolean @Nullable [] nulls;
  private final @Nullable NestedColumns columns;
  private final @Nullable IdentifierCodes identifiers;
  private byte @Nullable [] data;
  private int @Nullable [] offsets;

  public BytesVector(byte[] data, int[] offsets, boolean @Nullable [] nulls) {
    this.data = data;
    this.offsets = offsets;
    this.nulls = nulls;
    columns = null;
    identifiers = null;
  }

  /** Creates a vector that is encoded on demand, and is therefore not thread-safe. */
  public BytesVector(NestedColumns columns, boolean @Nullable [] nulls) {
    this.columns = columns;
    this.nulls = nulls;
    identifiers = null;
  }

  BytesVector(IdentifierCodes identifiers, boolean @Nullable [] nulls) {
    this.identifiers = identifiers;
    this.nulls = nulls;
    columns = null;
  }

  @Nullable IdentifierCodes getIdentifiers() {
    return identifiers;
  }

  /** Returns the columnar form of {@code vector}, or null if it has none. */
  public static @Nullable NestedColumns findColumns(Vector vector) {
    return vector instanceof BytesVector bytes ? bytes.columns : null;
  }

  @Override
  public byte[] data() {
    return data != null ? data : encodeColumns().data();
  }

  public int[] offsets() {
    return offsets != null ? offsets : encodeColumns().offsets();
  }

  @Override
  public boolean @Nullable [] nulls() {
    return nulls;
  }

  @Override
  public int getStart(int rowIndex) {
    return offsets()[rowIndex];
  }

  @Override
  public int getEnd(int rowIndex) {
    return offsets()[rowIndex + 1];
  }

  private BytesVector encodeColumns() {
    BytesVector encoded =
        identifiers != null
            ? identifiers.formatStrings()
            : switch (Objects.requireNonNull(columns)) {
              case NestedColumns.Structs structs ->
                  new StructWriter(structs.type())
                      .writeStructs(structs.fields(), structs.rowCount(), nulls);
              case NestedColumns.Lists lists ->
                  new NestedElementCodec(lists.type()).encodePayloads(this, lists.rowCount());
            };
    data = encoded.data;
    offsets = encoded.offsets;
    return encoded;
  }
}
