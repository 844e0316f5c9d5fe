# A paused client keeps the store in its S3 output (open)

Found by the independent tester of clients (a model). Script: none.

**Symptom.** `run --data --run-id` with an S3 `OUTPUT` gets SIGSTOP. The next run of that id takes over the lock, and then
exits with 2 and "is in use by the cluster". After the paused client is killed, the next run succeeds and reuses its results.

**Cause.** Only the client is paused. Its temporary coordinator still renews the lease of the store in `OUTPUT/_store`.

**Fix.** None was attempted. The holder of the output's lock would have to take over a lease that has not expired.
Ending the cluster of a paused client instead would fail a run that is resumed without a successor.

**Test.** None. It was reproduced once, by hand, on MinIO.
