# Stages that belong to the scheduler

[Waves](bucket-waves.md) have since replaced shared stages, so a stage has one consumer.

## Problem

Each query owned its stages, so two queries could not share one, and a stage ended with the query that had
started it. Its state was spread over flags (`isNeeded`, `isReplanning`, `isStopped`, a nullable seal) that
three classes wrote.

## Options

| Design | Consequence |
|---|---|
| One global pass that recomputes which stages are needed (not built) | Visits every live stage at each of a night's several thousand stage events |
| A log of stages apart from queries (not built) | Outputs retained for queued queries would survive a failover. But a stage must then log its own fragment and file selection, and the log needs reference counts |
| **Each consumer binds the whole lineage of a shared stage to its own plan** | The existing rule for needed stages stays per query, and a stage runs while any consumer needs it. Each consumer logs its own seal records, and recovery merges them by stage id |

The chosen design asks more of a content key: equal keys must be interchangeable task by task, because after a
failover any consumer's fragment may recompute one lost output. The layout of the tasks is therefore in the seal
record, and not derived from the consumer's plan.

## Details that the first sketch lacked

- A failure is not a state of the stage. If it were, a full disk during one query would fail a later query that
  needed a recomputation. The error goes to the queries that need the stage now, and the failure counts are
  cleared when it is suspended.
- A task has 255 attempt numbers per leader, and every consumer may recompute a released stage. A stage takes
  no more consumers after 32, and an equal one starts under a new id. A query therefore checks that all of a
  lineage consists of the executions that it has already bound.
- Stages are suspended after all queries have been updated. Otherwise the first restored query releases what
  the second needs.
- While a query is being replanned, a released input is not recomputed: the revision may share its reader.

## Removed

A seal request without a reply asked workers to merge outputs after a recomputation, but workers merge when a
reader asks. A fetch failure could list single lost maps, but only the simulated worker did. A corrupt output now
costs that worker's outputs of one stage, as it always did in production.
