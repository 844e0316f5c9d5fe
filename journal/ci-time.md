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
| **C1 only for the cluster tests** | Built. They run much code briefly.  |
| The parallel collector everywhere | `ScarceMemoryScanTest` fails, because that collector's `maxMemory()` changes. Only the cluster tests use it |

With the tests that were added since, a run took 7:03 at a load average of about 100. The longest classes were split, because a class is the unit
that forks share. `FlightLongCallTest` still sleeps for 125 s, and `WorkerChurnTest` is one heap measurement.

## The last minute

In a run of 5:15, 24 forks were busy until 200 s after the build. Then only two jobs remained: `FlightLongCallTest`, which had started after 141 s and waits for
125 s, and the static checks, whose first modules had taken three times their usual time beside the tests. Both now start first. On a host that other work also loaded,
the checks still ended last, so the tests now have a lower priority.

| A batch of one query on two workers | CPU-seconds, two runs |
|---|---|
| Class directories, C2 | 12.7, 12.8 |
| **C1 only** (now the default of `CommandProcess`) | 8.7, 9.8 |
| The distribution's jars with its AOT caches, C2 | 8.1, 8.1 |
| The same, C1 only | 5.9, 6.5. Not adopted: training takes 24 s and 60 CPU-seconds before the first test |
| C1 only, without bytecode verification | 9.4 (one run) |

With these changes and 16 more cluster classes, a run used 69 CPU-minutes instead of 77, without the detached servers. It took 7:40 beside other work, at a load
average of 75 to 100. The time on an idle host has not been measured.

Two classes of the module `testing` matched no job's pattern, and had not run since the jobs were divided. The script now fails unless each class has a report.

## One JVM for the simulations

The simulations had grown to 24 of the suite's 110 CPU-minutes. Their profile is flat, and about half of that time was the JIT compiler, which each of six forks ran on the same scheduler.

| Eight costly classes on a loaded host, one run each | CPU-seconds |
|---|---|
| Four forks, with the profiler | 855 |
| Four forks, C1 only | 789, and no shorter |
| **Four threads of one JVM,** without `WorkerChurnTest`, which measures the heap and took 113 s | 350 |

In the whole suite, the coordinator's tests fell from 24.4 to 14.0 CPU-minutes. The static checks remain the longest job, because they are one chain of modules.
