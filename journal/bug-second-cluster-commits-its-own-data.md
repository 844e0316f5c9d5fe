# A second cluster committed its own data to the first one's store

Found by the independent tester of the operator's tools (a model). Script: none.

**Symptom.** `cluster start` with another cluster's `--store` became its standby, and later ran a queued `INSERT` on its
own `--data`.

**Cause.** Only temporary clusters checked for another leader.

**Fix.** Every local cluster checks, and stops its processes. It is still a standby for the three lease timeouts that
the check takes, and a cluster that starts while the other is stopped is not detected.

**Cost.** None.

**Test.** `ClusterDirectoryTest.refusesAStoreThatAnotherClusterLeads`.
