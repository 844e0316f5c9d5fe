# Clusters that started together could choose the same port

Found by the reviewer of intermittent tests (a model), on a host where several clusters were starting. Script: none.

**Symptom.** `cluster start` failed once with `Cannot listen on /127.0.0.1:11389`. The port's other user was not identified.
`run --data`, and each test with a cluster of processes, choose ports in the same way.

**Cause.** `ClusterConfig.allocatePort` chose at random among the free ones of 6,144 ports. A port stayed free until its
server had started, some seconds later.

**Fix.** The allocation leaves the port in TIME_WAIT, and probes without `SO_REUSEADDR`. Other allocations skip the port
for a minute on Linux, and servers still bind it.

**Cost.** One loopback connection per port. The ports of a cluster that is stopped for longer can still be taken.

**Test.** `PortAllocationTest`. Of 300 independent allocations, 7 repeated a port before the fix, and none after it.
