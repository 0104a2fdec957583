# `vm list` with an empty group or tenant lists every guest
Cause: answers. State: open.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** `gangway vm list --tenant "$UNSET"` listed the guests of all tenants, and exited with 0.
**What caused it.** [The refusal of empty arguments](empty-id-names-the-latest-drain.md) spares `--group` and `--tenant` in every command, and `vm list` drops an empty filter.
**The fix.** None yet. Only `vm label` needs that exception.
**The test.** `tests/defects/answers/empty_filter_lists_every_guest.py`
