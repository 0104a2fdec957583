# A drain that has finished as safe is not safe for a moment
Cause: answers. State: fixed.

**Found by.** A developer, while running the end-to-end tests with the daemons' calls to libvirt delayed at random.
**How it showed.** `gangway drain` exited with 3, since the source "is still tidying up after" a domain. The drain's own event said "safe to switch off", and so did the next command. It happened in 3 of about 240 such tests.
**What caused it.** A source's definition goes in one step with its copy, and the host then has nothing to report. As the daemon settles its note afterwards, it undefines the domain once more, and reported it as unsettled for that call and its sync.
If libvirtd had ended the copy late, it did the same as it tried to end that again. A drain could close just before either, and the command asks afresh.
**The fix.** Those steps are reported only if the copy or its definition is still there.
**Its cost.** A drain no longer happens to wait for that sync. A definition that a loss of power brings back still has its note, which is erased only after the sync.
**The test.** `tests/e2e/test_latch.py::test_a_source_stays_safe_while_it_looks_for_what_has_gone`
