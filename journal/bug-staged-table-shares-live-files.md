# Purging an abandoned staging table deleted live files

Found by the independent tester of caveats (a model). Script: `bugs/caveats/staged_table_shares_live_files.py`.

**Symptom.** Spark's purge of `waybill_staged_ID` deleted the data of the table that the statement then created.

**Cause.** Every staging table of a statement had the same data files.

**Fix.** After an abandoned staging request, the statement runs again in new directories.

**Cost.** One more execution after such a lost request. Both tables still have one location, which matters for a catalog
that purges whole locations.

**Test.** `CommitOutcomeTest.sharesNoFileWithAnAbandonedStagingTable`.
