# A standby that led soon after a reboot removed all workers

- **Found by** the independent tester of faults between hosts (a model), as a lead. Script:
  `bugs/hosts/rebooted_coordinator_removes_workers.py`.
- **Symptom.** The workers did not attach within 5 s, and lost their outputs.
- **Cause.** A standby sends nothing, so after a reboot without FIN or RST the connections to it stayed half-open for up to
  30 s. A sole leader that rebooted for 14 s removed no worker.
- **Fix.** Workers probe idle control connections with TCP keepalive once a second.
- **Failed attempts.** None.
- **Cost.** One packet per second, worker and standby.
- **Test.** Only the script, because a half-open connection requires network namespaces.
