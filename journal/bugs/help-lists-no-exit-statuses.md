# Three commands' helps list no exit statuses
Cause: answers. State: fixed.

**Found by.** An independent review of the record of `8446fa29`, and of `67402373` before it.
**How it showed.** docs/README.md says that each command's `--help` lists its exit statuses. Those of `status`, `drains watch` and `drains report` list none.
**What caused it.** Those commands have no footer.
**The fix.** Each has one now.
**The test.** `tests/defects/answers/help_lists_no_exit_statuses.py`
