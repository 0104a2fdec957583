# A drain whose handovers are all undone gives up late
Cause: stalls. State: open.

**Found by.** An independent tester of the fixes.
**How it showed.** Another process locked a domain's disk in each pause, so no destination could resume it. The drain gave up after 410 s and 53 handovers, each with a pause. The guest ran on at its source.
**What caused it.** Each handover starts the 2 minutes again. That was run for a domain that was started during the drain, for which it is [new](short-lived-domains-keep-a-drain-running.md). By reading, it has always been so for the others.
**What was tried.** Nothing. It was found after the last change of the code.
**The test.** `tests/defects/stalls/undone_handovers_keep_a_drain_running.py`, also with `late`. It runs only with `GANGWAY_SLOW_SCRIPTS=1`.
