# Fencing the coordinator log

## Problem

Put-if-absent on numbered entries orders writers, but garbage collection frees keys. A leader that
pauses before creating entry N can resume after its successor has written, compacted and deleted N,
create N again and acknowledge a record that recovery ignores.

## Options

These were compared by reasoning, not by measurement.

1. One boundary object that advances before each deletion. It must be monotonic under a paused old
   leader, which needs compare-and-swap. A directory has none.
2. The highest snapshot number as the boundary. That costs a listing per commit, and a directory
   listing is not atomic: it can miss both a new snapshot and the deleted old one.
3. One empty object per epoch that is never deleted. A leader claims its epoch before it reads, and
   checks for the next epoch after each write and before each deletion. That costs one lookup per
   commit, needs only put-if-absent, and leaves one object per change of leader.

## Choice

Option 3. It also closes a second race, in which an old leader's compaction deletes entries while its
successor is replaying them. `FencedLogTest` pauses a leader before and after every store operation,
runs a successor or the old compaction at that point, and checks every acknowledged state.

The lease is separate and affects only liveness. Taking over at once from an earlier process at the
same address spares a restart the 4 s timeout. Only a process that has never tried to hold the lease
may do so; otherwise two coordinators that advertise one address would depose each other forever.

A put-if-absent in a directory took 6 to 16 ms on a busy disk. Synchronizing every ancestor up to the
root made no difference above the noise (5.8 ms at depth 3, 6.5 ms at depth 1), so the store does not
track which directories are already durable.
