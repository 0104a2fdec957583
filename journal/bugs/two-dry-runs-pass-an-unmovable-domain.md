# Of two dry runs at once, one passes an unmovable domain
Cause: answers. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** 16 of 60 dry runs, started in pairs, passed a domain that had a block job.
**What caused it.** A dry run does not ask libvirt while a move is beginning, and took the other dry run for a move.
**The fix.** Dry runs take turns at each domain.
**The test.** `tests/defects/answers/two_dry_runs_pass_an_unmovable_domain.py`
