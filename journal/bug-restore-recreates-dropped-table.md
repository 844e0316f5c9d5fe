# A restored CREATE creates a dropped REST table again

- **Found by** the independent tester of operations (a model). Script: none.
- **Symptom.** The backup has an unfinished `CREATE`, whose table was dropped before the restore. This bug is open.
- **Cause.** A dropped table leaves nothing in a REST catalog.
- **Fix.** None. The store and the catalog equal those after an ordinary failover, in which the statement must succeed.
- **Failed attempts.** None.
- **Cost.** None.
- **Test.** Expected to fail: `StoreCopyTest.keepsATableDroppedWhoseCreationIsInTheBackup`.
