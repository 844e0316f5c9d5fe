package dev.waybill.worker;

import dev.waybill.common.memory.MemoryPool;
import dev.waybill.common.thread.SlotClock;
import dev.waybill.execution.python.PythonRuntime;
import dev.waybill.shuffle.ShuffleService;
import dev.waybill.storage.cache.ContentCache;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.worker.bucket.FrameCache;
import dev.waybill.worker.bucket.HeldEntries;
import dev.waybill.worker.upload.StoreUploader;

/** The services that all tasks of a worker use. */
record TaskEnvironment(
    ObjectStore store,
    StoreUploader uploader,
    ShuffleService shuffle,
    DataDirectories directories,
    ContentCache cache,
    HeldEntries heldEntries,
    FrameCache frameCache,
    MemoryPool memoryPool,
    long resultBufferBytes,
    SlotClock slotClock,
    PythonRuntime python) {}
