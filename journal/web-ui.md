# Web UI: runs, refreshes and sessions

## Problem

With 52 of 300 queries finished, the UI showed 15 running and no total. Statements that never started were invisible.
Each refresh replaced the table, which lost clicks, focus and selection. Basic authentication allowed neither a
sign-out nor a safe cancellation.

## Data of a run

| Option | Result |
|---|---|
| Poll `/v1/runs/ID` | Not built: it has 20 counters for every stage of every statement |
| Poll with `after=N` | Not built: it omits running and queued statements |
| `/v1/runs/ID/summary`, with totals per statement | Chosen. A finished run is fetched once |

One trial in headless Chromium on a shared host, with 36 runs stored. The page showed an unfinished run of 3,001
statements (nearly all `SELECT n`) and a baseline of 3,000:

| Measure | Value |
|---|---|
| Summary | 0.9 MB in 62 to 92 ms |
| Page load | 0.58 s; 0.46 and 0.70 s for finished runs of that size |
| Sorting | 73 to 117 ms; up to 315 ms during a build |
| Main thread, while polling | 25% busy; 8 to 10% for a finished run |

Tables show 100 rows per page, but the timeline draws every statement.

The first summary encoded CPU time as a duration in whole milliseconds. The sum over 300 queries was 52.37 s, where the
report had 52.52 s, so the field is now a fraction.

## Refreshes

Pausing refreshes during a selection would let an accidental double click freeze the page. Instead, `patch.js` updates
keyed nodes in place and never moves the node that has the focus or the selection's anchor. A DOM library was not tried.

## Sessions

A token in a header is enough against CSRF, but a page load cannot send one, so all UI files would be public. A cookie
alone is also sent to other ports of the host. The cookie therefore permits only the UI's files, and API requests need
both. Sessions are not in the log, so a failover requires a new sign-in.

## Hundreds of workers

A heat map of 400 workers and 64 intervals has 25,600 cells. As elements, the page would compare all of them at each refresh. It
draws one path per shade instead, and one transparent row per worker for the tooltip. A slow worker in a row of under one pixel
cannot be found, so slow and lost workers come first, in labeled rows.

The page was then drawn from the report and events of a terabyte night with 300 queries, 492 workers and 92 losses. The report has no series per worker, so those were synthetic.

| Unreadable | Now |
|---|---|
| Beyond the 8 labeled rows, lost and slow workers were scattered in rows of 0.65 pixels, pink on orange | Lost workers are gray and sorted by time, the others by slowdown, in rows of a pixel. The map has a time axis |
| 132 event markers hid the timeline | More than five are drawn on the axis |
| 210 concurrent queries shared 180 pixels, in no order | A row has 2 pixels, and rows are sorted by their first query's end |
| "8565.0 min" of slot time | Hours |

Screenshots of the API responses of two later real nights, on 130 and 400 workers, needed no further change.

## Tests without timers

The browser tests waited for real refresh timers, and one moved the lease with SIGSTOP, so a loaded machine changed what they saw.
The test browser now replaces `setTimeout`, and a test fires the timers while it waits. A page cannot change between two steps,
a refused page provably schedules no refresh, and the notice of a slow coordinator appears only when a test asks for it. The former leader
is a coordinator in the test's JVM that has released its lease. `WebUiUsersTest` then passed 20 of 20 times on a loaded machine,
in about 10 s.
