# A reader downloads a stored chunk again for each slice

**Symptom.** With 12 workers and a drain every 3.7 s, 186 of 300 queries had ended after three fault-free makespans, although almost no output was lost. Tasks that read large shuffles took longer than their workers lived.
Threads that the profile did not classify used 3,540 CPU-seconds, more than the tasks. No answer was wrong.

**Cause,** found by reading the code. A source in the store answered with one slice at a time, and relied on a cache of 8 MB for the chunks of up to 2 MB that hold many slices.
A reader takes each slice from all sources in turn, so a few stored sources evicted each other's chunks. Tests and the simulation had few such sources, or no slices.

**Fix.** A response has as many slices as fit. With more than three stored sources, a task copies its input first, which reads each chunk once. The profile counts these threads with the store's.

**Test.** `SourceReplacementTest` checks the rows of narrow slices. No test counts the downloads.
