# Sessions, reattachment and caches of Spark Connect

**Problem.** Spark's server keeps a session and the unacknowledged responses of each operation in memory. Here a coordinator can
die at any time. A lost session is worse than an error: without its time zone or its temporary view, the next query returns other rows.

## No state in the coordinator

| State | Where it is | Rejected |
|---|---|---|
| Properties, views, caches | One record in the store, read by every request; views are immutable objects beside it | A cache in memory, which is stale behind a load balancer that returns to an earlier coordinator. The log, which would hold uploaded rows |
| Whether a write has run | The log. Its request id derives from the session and the operation id | |
| Whether a view was replaced | The last 100 operation ids in the record. Repeating `v = v + 1` would apply it twice | |
| The position in a result | The response id itself: the query id, the column names and the row offset | A buffer of responses. An operation record, which costs a write per action |

A client that reattaches without any response is told that the operation is unknown, and repeats it. A write looks for its statement
before it translates its plan, because a committed `DROP` or overwrite can invalidate that plan. The price is one read of the store per
request, and that an interruption must reach the coordinator that waits for the statement.

The fault test cuts connections inside results and before every acknowledgement, moves each connection to the next of three coordinators,
and kills a leader and a worker during a read and during a write. It passed 20 of 20 runs. 100 concurrent sessions that each fetched
12,000 rows raised the coordinator's peak RSS from 359 to 473 MiB.

One wrong guess: the response to `Interrupt` had no server session id. If it was a client's first response, the client stored the empty
id and closed itself at the next one.

Two runs of the client tests hung, one of them at exit. 438 further processes did not reproduce it, and neither did 710 that kept their
sessions referenced. The cause is in the client. `SparkSession.__del__` closes the channel and joins a shared thread pool, and the garbage
collector can run it in a thread that holds one of their locks. At exit, the client sends one more request per session, to clear its ML cache.
With unreferenced sessions and a random collection threshold, 8 of 46 processes hung during a request and 6 of 112 at exit. Against
Spark's own server, 7 of 36 and 6 of 106 did. No response can prevent it, so the tests keep their sessions referenced, and exit normally again.

## One port

Spark Connect is a second gRPC service on the Flight port. A port of its own would default to 15002, which breaks every installation with
two coordinators on a host, needs a new firewall rule and a new format of `cluster.json`, and starts a second server. The service and
its 382 generated source files are loaded by the first call.

## Caches and local data

`cache` creates a temporary table whose name contains an id of the principal, so it needs no grant, has statistics, uses the workers' caches,
survives failures and expires like other temporary tables. The first key was a digest of the generated SQL. That text changes when an inner
cache is dropped, so the usual loop of `new.cache(); new.count(); old.unpersist()` computed everything again. The key is now the plan's
bytes, the views that it expanded and the settings. A sorted DataFrame saves an ordinal. Whether the table can replace its input is decided
when the SQL is written, because a later filter may still read a column that the cached projection dropped.

`VALUES` ends near 100,000 values, at the limit on tokens. Local data above 16 KiB becomes one Parquet file of the session instead.

## Concurrent actions

Submitting them as one run was rejected. A repeated write must find its statement by the operation's id, so its membership in that run would have
to be durable first, and a run orders its statements by the tables that they name. Instead, each action remains a run of its own, and those of one
`reuse.group` wait briefly for each other and choose their shuffles together. Nothing new is logged.

Four concurrent aggregations of windows over 10 million events took 4.5, 4.0 and 3.7 CPU-seconds on the worker, and 7.3, 6.8 and 6.0 with reuse off,
alternately, each on a fresh copy of the table and with equal rows.

## A client that hung at exit

One run of the test suite hung after `IsolationTest` had sent its last request. The client had one Python thread left, in `SparkSession.__del__`, which waited for a lock in gRPC's `Channel._close`.
The coordinator had no request in progress. The lock's holder was probably a daemon thread that the interpreter had stopped, so keeping references to the sessions does not help at exit.
The tests now remove that finalizer in an `atexit` handler. The hang was seen once and was not reproduced.
