package dev.waybill.common.type;

/** The in-memory representation of a type. Kernels that only move values switch on this. */
public enum PhysicalType {
  /** A {@code LongVector}. */
  LONG,
  /** An {@code Int128Vector}. */
  INT128,
  /** A {@code StringVector}. */
  BYTES
}
