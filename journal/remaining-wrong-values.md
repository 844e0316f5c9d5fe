# The wrong values that remain, and why

A case has no fix if two histories that require different answers give the server the same inputs. Refusing both is possible,
but then refuses the ordinary one, which the second column names.

| Known issue | The ordinary case with equal inputs | Details |
|---|---|---|
| A first start on an empty mount point, which no worker reveals | The first start of a cluster. Only an explicit initialization command would separate them, and every documented deployment would then fail to start | [Record of the mount](bugs/coordinator-restarts-before-mount.md) |
| JDBC numbers | `setDouble(0.1)`, `setInt(2)`. The driver has converted the value before it sends it | [Converters](bugs/jdbc-parameters-change-silently.md) |
| An empty JDBC batch | A second batch with an equal row | [Requests](bugs/jdbc-empty-batch-repeats-row.md) |
| An earlier release's view over a replaced source | A view that was created after the replacement. Its text has no source columns. Recording them at the upgrade would cover only later replacements | [Column lists](bugs/view-column-list-shifts-after-add-columns.md) |
| An expired append of `9b8502f` | A new run id. The tombstone has no run key | [Tombstone](bugs/expired-version-1-append-repeats.md) |
| A dropped fence table | A valid request for the new table. The catalog, not Waybill, applies the delayed request | [Tombstones](bugs/dropped-tombstone-admits-a-delayed-rename.md) |
| A lost run id after a restore | A new run id. Neither the store nor the table has the lost ones, so whatever event lets new ids write again admits them too. That event is now any write; a stricter one would only delay it | [History gaps](bugs/idle-backup-repeats-later-runs.md) |
| A restored `CREATE` of a dropped REST table | The same statement after a failover | [Rejected designs](bugs/restore-recreates-dropped-table.md) |

## Fixed

- **A retried rerun appended again after its input was rewritten with equal rows.** It was the one case that more stored data could decide, and [row digests](row-digests.md) now do.
- **With `basePath`, the path `k=1` also read `k=01`,** because it became a condition on the partition value. The paths now filter the listing of the base
  directory, so types are also inferred from only their files. A union of one read per path was rejected: each would infer its own partition types. `SparkConnectTest`.
- **The metrics of `observe` could describe other rows than the action,** because they were a statement with its own seed, time and snapshot. Both now read
  one saved copy of the input, which every `observe` pays for (not measured). Computing the metrics within the action needs a plan with two results.
  The copy also has the dropped columns and the file names that a later operator mentions. Saving every dropped column would copy a wide table for a narrow `select`. `SparkConnectTest`.
- **`repair` lost the rows that a write had moved,** if another lost write had read the table before it and could not be restored, as when it only deleted rows.
  The table would need the earlier version for the reader and the later one for the write. The wrong guess was that the repair must choose: the later version
  has the earlier one in its history. It now restores the write if its source is gone, and names the version on which to execute the reader, whose repetition is refused.
  Restoring always was rejected, because a run that creates its own staging table can repeat both without help. `MovedWriteRepairTest`.
- **A coordinator that restarted while its directory store was renamed** created a new cluster and acknowledged writes. The record of the mount
  did not apply, because the mount was present. Recording the cluster id had been rejected, because it refuses a store that was deleted on purpose.
  A hard link to `cluster-id` separates the two: after a deletion its link count is 1. Cost: one hidden file beside the store. A store that is
  copied to another file system and then deleted counts as deleted. `ClusterRestartTest`.
- **An added standby got no workers,** because each worker had its coordinators only on its command line. Workers now read a file every second, and
  `--cluster` clients read `cluster.json` when no coordinator answers. Discovery through the store was rejected: an advertised address need not
  equal the configured one, so a worker could connect to one leader twice, or bypass a proxy. `ClusterRestartTest`.
  In a night of 300 queries, a standby was added after 5 s and the leader killed at 103 results. The standby kept all three workers, and all 300 digests were right.
- **A late upload outlived its dropped table.** The sweep could not delete the subdirectories of a table that is merely absent from the catalog,
  because a paused former leader lacks live tables too. The log now keeps the last 1,000 deleted tables, and a second cleanup and each leader's next sweep
  cover them. `StoreOutageTest`.
- **Counters dropped to 0** while a leader refused clients, although it kept its epoch. Only the gauges do now. `StoreOutageTest`.
- **A view was missing or stale** after a repair that had its `RENAME` but not its `CREATE`. The rename now fails too, so the run repeats both. `LostCommitRepairTest`.
