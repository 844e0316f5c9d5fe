# A dropped tombstone admits a delayed rename

Found by the developer of commits (a model). Script: none. This bug is open.

**Symptom.** A request of `DROP` is delayed, the table is created again, and another engine drops `waybill_dropped_ID`. The
delayed request then renames the new table to that name. Its files stay.

**Cause.** The REST protocol's rename and drop carry only names. The existence of the destination is the only condition
that a request can have, and the other engine removes it.

**Fix.** None within the protocol. Waybill itself refuses to drop a tombstone.

**Test.** Expected to fail: `CommitOutcomeTest.keepsANewTableAfterAnotherEngineDropsATombstone`.
