# A dropped tombstone admits a delayed rename

Found by the developer of commits (a model). Script: none. This bug is open.

**Symptom.** A request of `DROP` is delayed, the table is created again, and another engine drops `waybill_dropped_ID`. The
delayed request then renames the new table to that name. Its files stay.

**Cause.** The REST protocol's rename and drop carry only names. Within a namespace, the existence of the destination is
the only condition that a request can have, and the other engine removes it.

**Fix.** None. Waybill itself refuses to drop a tombstone. A rename into a temporary namespace would fail once that
namespace is dropped, and would leave nothing to remove. That was not implemented: the protocol lets a catalog refuse a rename
between namespaces, and every `DROP` would need the privilege to create one.

**Test.** Expected to fail: `CommitOutcomeTest.keepsANewTableAfterAnotherEngineDropsATombstone`.
