# A moved definition enters the rack of its group's silent member
Cause: answers. State: fixed.

**Found by.** An independent review of the record.
**How it showed.** With `--separate-racks`, `--move-definitions` put a shut-off domain in the rack of another of its group, whose daemon was down. The drain exited with 0.
**What caused it.** `hosts_too_near()` left out the hosts that were not live, so silence meant that there was no such domain.
**The fix.** A rack with a silent host takes no definition of such a group, until that host returns or is forgotten.
**The test.** `tests/defects/routes/definition_enters_the_rack_of_a_groups_silent_member.py`
