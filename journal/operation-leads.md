# Leads of the independent tester of operations (a model)

| Lead | Result |
|---|---|
| `cluster stop` in a directory that was moved while its cluster ran stops nothing, and exits with 0 | Seen twice by the tester, and not changed. A process is identified by its directory, so that a copy cannot stop the original. The manual permits moving only a stopped cluster |
| `repair --apply` ends a live leader's term, even if it is then refused | Seen by the tester, and not changed. From reading: `FencedLog.replaceLog` must fence before it checks for new entries, or it could replace an acknowledged one. The command says to stop the cluster first |
