# A backup's file keeps a domain from being restarted
Cause: down. State: gone with its feature.

**Found by.** A developer, who reproduced a suspicion from an independent review. An independent tester of the fixes for domains found it too.
**How it showed.** A host lost power during a pull backup, or after a backup had committed its overlay and left the file. No other host would boot the domain until its disk was touched.
**What caused it.** Both files have the disk as their backing file, and are as new as it is. So they look like [a snapshot that the store has not heard of](restart-boots-the-base-image.md).
**The fix.** The domain's host lists them with its definition, and the search passes over them (`overlays.cc`). A committed overlay counts again once it is written to. Times alone would not do: a scratch file looks like an overlay that is being committed.
**Its cost.** A pull backup's start and end each cause a write to the store. The host lists a scratch file within 5 s, and [again once it has data](snapshot-in-a-scratch-files-place-is-passed-over.md), and forgets a committed overlay if its daemon restarts or the domain moves. A file that is not listed still makes the restart wait, with its reason.
**The test.** `tests/defects/down/idle_overlay_keeps_a_domain_down.py`, also with `committed` and `reused`; for what is left, `pull_backup_keeps_a_domain_down.py` beside it
**How it ended.** Gangway no longer restarts domains.
