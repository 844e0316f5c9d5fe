package dev.waybill.storage.parquet;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;

/**
 * A readable top-level column of one file.
 *
 * @param leafIndex the index of the column's chunk in a row group
 * @param valueWidth the bytes of a PLAIN value, or 0 for BYTE_ARRAY. For BOOLEAN, the width in
 *     statistics
 */
public record ParquetColumn(
    String name, Type type, ValueLayout layout, int valueWidth, boolean isOptional, int leafIndex) {
  public Field toField() {
    return new Field(name, type);
  }
}
