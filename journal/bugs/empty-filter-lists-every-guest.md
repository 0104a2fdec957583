# `vm list` with an empty group or tenant lists every guest
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** `gangway vm list --tenant "$UNSET"` listed the guests of all tenants, and exited with 0.
**What caused it.** [The refusal of empty arguments](empty-id-names-the-latest-drain.md) spares `--group` and `--tenant` in every command, and `vm list` drops an empty filter.
**The fix.** Only `vm label` takes an empty value for them.
**The test.** `tests/defects/answers/empty_filter_lists_every_guest.py`
