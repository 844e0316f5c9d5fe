# `write.object-storage.enabled` uses 16 prefixes

A statement put all its files below one new prefix, which S3 limits to about 3,500 writes per second until it has partitioned it.

| Layout | Problem |
|---|---|
| Iceberg's `LocationProvider`: 20 bits of a hash, then the name | The cleanup of a failed attempt would have to list the whole table, and no directory would belong to one statement |
| `data/WRITE_ID/HASH/name` | The cleanup stays as it is, but each statement still starts on a new prefix |
| `data/HASH/WRITE_ID/name` with 4 bits (chosen) | 16 more listings per cleanup, and at most 16 times the rate |

The 4 bits are spelled like the first level of Iceberg's layout, so the prefixes are shared with other engines. The gain on S3 is not measured.
