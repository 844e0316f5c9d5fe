package dev.waybill.common.thread;

/** What the thread of a task does. Stored records index times by ordinal, so only append. */
public enum TaskState {
  /** The thread uses a core. {@link TaskTimer} subtracts this time from every other state. */
  CPU,
  /** The thread is runnable, but its core runs something else or its process is paused. */
  CPU_WAIT,
  /** It waits for data of another worker. */
  NETWORK,
  /** It waits for a local disk. */
  DISK,
  /** It waits for a source table or the store. */
  STORE,
  /** It waits for an input or a hash table that another task of its worker prepares. */
  OTHER_TASK,
  /** It waits until disk space is released. */
  DISK_SPACE
}
