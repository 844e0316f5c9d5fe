package dev.waybill.function.dialect;

import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;

/** How the fields of a struct correspond to those of the column that stores it. */
public enum FieldMatching {
  BY_INDEX,
  BY_NAME,
  /**
   * By name inside arrays and maps, and otherwise by index: Spark's rule for INSERT with a column
   * list.
   */
  BY_NAME_IN_COLLECTIONS;

  /** Returns the matching for the children of a value of {@code type}. */
  public FieldMatching enterType(Type type) {
    return this == BY_NAME_IN_COLLECTIONS && !(type instanceof StructType) ? BY_NAME : this;
  }
}
