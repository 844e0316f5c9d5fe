# Checks and replanning ignored cancellation

- **Found by** a developer (a model), by reading the code.
- **Symptom.** `POST /v1/check` and `/v1/runs/check` ignored `query.timeout`, and a plan revision kept its planner thread after its query had ended.
- **Cause.** Only the first planning of a query ran under a `Cancellation`.
- **Fix.** A revision is canceled when its query ends. `CheckTimeout` ends the check or description of a statement with QUERY_TIMEOUT. A client's disconnection does not end a check.
- **Failed attempts.** None.
- **Cost.** A check reads the clock at each cancellation point.
- **Test.** `CoordinatorStatementTest.endsChecksAtTheQueryTimeout`. The cancellation of a revision has none.
