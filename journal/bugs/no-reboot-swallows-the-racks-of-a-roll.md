# A roll succeeds without the racks that follow `--no-reboot`
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** `gangway roll --run CMD --no-reboot r01-h01 r01 r02 r03` maintained only r03, and exited with 0.
**What caused it.** The parser gives the option every name but the last, [as it did for `--to`](to-swallows-places.md). The coordinator accepts places that are not in the roll.
**The fix.** The option takes one name, and can be repeated.
**The test.** `tests/defects/routes/no_reboot_swallows_the_racks_of_a_roll.py`
