package dev.waybill.plan.bucket;

/** Adjacent buckets, and the id of the worker cache that holds them or is to receive them. */
public record PlacedRange(BucketRange range, long cacheId) {}
