# Buckets on hosts of different speeds

## Problem

Tasks on buckets, and the loads of a fill, are bound to their owners, and they are 60% of a night's task time. Real hosts differ by
2× or more. `UnevenHostsTest` **simulates** a first night with the task costs of the real one: a fill of 32 groups, 40
queries on buckets and 30 scans. It does not charge a copy to its sender. Figures are the makespan divided by the work per
capacity, on 40 workers. "Alone" omits the scans, which otherwise fill the gaps.

| Change | One host at 1/4 | Alone | Half at 1/2 | Alone |
|---|---|---|---|---|
| Equal shares, stealing by task counts, three waves | Not comparable | 1.27 | Not comparable | 1.11 |
| Shares by measured speed, and stealing by time | 1.05 | 1.14 | 1.06 | 1.10 |
| Five waves instead of three | 1.03 | 1.09 | 1.03 | 1.04 |
| Idle workers take loads after 1 s instead of 5 s | 1.03 | 1.06 | 1.02 | 1.03 |

The first row's scans had forced tasks of 16 s per launch, which was a mistake in the scenario. The last two rows also have
parts of the change below. On 400 workers, with 10 scans and 700,000 tasks, the last row gives 1.06 and 1.04. Copies take about 1% of the work.

## Decisions

- **Speed** is a worker's time for tasks on buckets, relative to the mean of their stages. Hashing makes those tasks equal.
  Waits for other workers do not count, and a task counts as at most 8 times the mean, so that a frequent key does not move
  from worker to worker. A speed changes only by 30% or more. Otherwise the noise of 400 estimates would always move something.
  It [now comes from all tasks](lagging-workers.md).
- **Ownership that follows each steal** needs no estimate, but the end of every pass would move buckets at random. Not built.
- **Replicas are no longer logged.** The owner always has its own copy now. A replica is unpinned, so it cannot fill a disk.
- Stealing used to count every pending task at each tick, 25 million bits a second at 1 TB. It now looks at one bucket per owner,
  and only while a worker is idle. The whole scheduler takes about 26 µs per task on 400 simulated workers.

## Short ranges cost more than uneven shares

The first terabyte night moved buckets at every change of a speed, and after every exclusion of 5 s, of which it had dozens of
false ones. Each move gave single buckets to whichever workers were one below their share, because that was exactly even. After
400 s a wave had 2,595 ranges instead of 400. Every range sends a request to every worker, and fills waited 43% of their time for
the network. The simulation has no cost per request, so it had rewarded the exact shares.

Buckets now move only between the workers at the extremes, in parts of an eighth of a share, and an excluded owner keeps them
for a minute. After 300 random changes of speed and 30 replacements, 400 workers have 828 ranges. The simulated night on 40
workers then takes 1.01 with one host at 1/4, and 1.03 with half at 1/2.
The effect on real hosts has not been measured by itself.

## Every query was short

The simulation showed waves that did not advance for 120 s while scans ran. The first guess, the preference for small stages, was
wrong. With one slot and tasks of a second, every worker counts as stalled, so each query that had used less time than the oldest
attempt's age received an additional launch. Those launches made the queues 30 deep, which raised that age, and so kept all
queries short. Nothing was launched by priority any more. The age is now per worker and divided by its load, which alone changed
nothing. Counting a query's pending tasks ended the starvation after each query's first round of tasks. At 1 TB that
round alone delayed the first task on buckets until 200 s, so an unmeasured stage now counts by its input bytes.

## Full disks

`UnevenHostsTest` reports a layout that is larger than the disks. One of 8 workers at 1/4 speed then cost 1.125 times the limit, above the
test's bound of 1.1, and for a while the test used a layout that fits. The guess was the limit on each owner's share, which lets a fast worker take only 1.05 times
its part of the disks. It was wrong: stealing makes up for that. A timeline showed the slots 25% to 68% busy during the first minute, and full afterwards.
Every worker had reserved its share of all missing buckets, which exceeded its disk, so no scan could start and no task of a fill could be stolen.
That reservation now ends at the usable space. With the original workload, the two cases cost 1.010 and 1.016.

## The price of a stolen bucket

Stealing priced a copy at 60 ns per row. A copy has all columns of the layout, so a row of the events is 38 bytes, and at the 9 core-seconds per GB of a sent byte it costs 340 ns.
In two loaded nights with the old price, the hosts were 15% to 25% idle in some of the last minutes, and the last stages on buckets waited up to 36% of their time for the network.
Steals that cost a slow owner more than they saved are the probable cause. The price is now 25 ns per value. Its effect on real hosts has not been measured by itself.
