# Two drains put the definitions of a group that is to be kept apart on one host
Cause: answers. State: fixed.

**Found by.** An independent review of the record of `5a4d5427`.
**How it showed.** Two hosts were drained together by two commands, with `--move-definitions` and no fault. Each had a shut-off member of one group. Both went to one host, and both commands exited with 0: six times of six, with `--separate-hosts` or `--separate-racks`.
**What caused it.** `place_on()` knows the members that a host has by now, and those that its own drain is sending. Nothing checks the rule again when the move opens.
**The fix.** All drains share one list of the definitions that are on their way.
**The test.** `tests/defects/routes/two_drains_put_a_groups_definitions_on_one_host.py`
