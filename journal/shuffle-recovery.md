# Shuffles under sustained worker loss

## The scale of the acceptance run

Chosen before any run with faults: scale **48** for 12 single-thread workers on 32 cores. The loaded night took 35 CPU-seconds of tasks per unit of scale, so
that is at least 100 s even if tasks become a third faster. Smaller scales serve only for iteration.
