# A user that is added again repeats the writes of its run ids

- **Found by** a tester of the fixes of access control (a model). `908b1eba` reuses the write.
- **Symptom.** After a user was removed and added again, the retry of a run id appended a second time.
- **Cause.** A new user with a removed user's name is another principal, so that it cannot read the former one's results.
  Run ids belong to a principal.
- **Open.** No fix was tried, and there is no test. The changelog has the upgrade step.
