# The time of the test suite

## Problem

One Maven run made the 127 classes of cluster tests wait for every other module's tests, and for Error Prone. On 32 cores, shared with other
work, it took 11:11 minutes and 5,500 CPU-seconds. Of those, 3:54 passed before the first cluster test.

## Options

Single runs on that shared host, so compare CPU time first.

| Design | Result |
|---|---|
| One Surefire run that scans the test jars of all modules | Not built. It would pack best, but mixes all test dependencies and resources on one class path |
| **One build without checks, then four Maven runs at once: checks, coordinator, other modules, cluster tests** | Built. The checks compile into `target/checks` |
| Every JVM with C1 only and four visible processors | 5:27 and 3,200 CPU-seconds, but one module's failure ended the unit tests early. Error Prone and the simulations became the longest jobs, at 4:50 and 3:57 |
| **C1 only for the cluster tests** | Built. They run much code briefly. The server processes that they start still use C2 |
| The parallel collector everywhere | `ScarceMemoryScanTest` fails, because that collector's `maxMemory()` changes. Only the cluster tests use it |

With the tests that were added since, a run took 7:03 at a load average of about 100. The longest classes were split, because a class is the unit
that forks share. `FlightLongCallTest` still sleeps for 125 s, and `WorkerChurnTest` is one heap measurement.
