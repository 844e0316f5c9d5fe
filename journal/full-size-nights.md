# The night at full size

## Questions for many machines

One host of 32 cores cannot answer these, because its disk holds neither the lake nor four times the lake, and its links cost nothing.

1. With [suspicion](suspicion.md) and disk space handled without discarding work, does the loaded night (79 GB, 32 workers on 16 hosts) still
   repeat any, and where does its time go then? The smallest cluster with the full load per host has 16 hosts.
2. Does the terabyte night (987 GB, 400 workers on 200 hosts) finish, and which costs grow with the number of workers?
