# An unknown label takes a domain out of its group
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes to cordons, rolls, stagings and the API.
**How it showed.** A drain put two domains of a `--separate-hosts` group on one host, and exited with 0.
**What caused it.** `read_labels()` drops a valid `group` if anything else in the element is flawed.
**The fix.** A valid group counts beside an unknown label.
**The test.** `tests/defects/guards/unknown_label_takes_a_domain_out_of_its_group.py`
