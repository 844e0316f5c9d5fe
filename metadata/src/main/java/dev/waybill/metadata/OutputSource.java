package dev.waybill.metadata;

/** The map outputs that one worker holds, as parallel arrays in ascending map order. */
public record OutputSource(WorkerEntry worker, int[] mapIndexes, int[] attempts) {}
