package dev.waybill.protocol;

/** The threads of a worker by purpose. Stored records index times by ordinal, so only append. */
public enum ThreadKind {
  TASK,
  /** They send and receive shuffles and buckets, including their disk reads and TLS. */
  NETWORK,
  /** They merge and write shuffle outputs. */
  MERGE,
  /** They download from remote tables. */
  STORE,
  COLLECTOR,
  COMPILER,
  OTHER
}
