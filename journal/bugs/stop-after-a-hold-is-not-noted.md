# A domain that leaves after its daemon has died in a hold is started again
Cause: doubled. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** A source's daemon died as a domain was paused for a move, and libvirt let the guest run on. The administrator moved it with `virsh migrate` to a host whose daemon was down, and rebooted the source. Gangway started a second copy there. A domain that had been destroyed was started again too.
**What caused it.** libvirt's hook took any domain without a permit for a move's spare copy, and noted no stop of it. A hold withdraws the permit, and only a daemon puts it back. An emptied `run_dir` did the same.
**The fix.** The hook notes the end of every guarded domain that had a process, unless the daemon has said that it is ending a spare copy. It costs one empty file in `/run` for each move.
**The test.** `tests/e2e/test_restart_traces.py::test_a_stop_is_noted_though_the_domain_ran_without_a_permit`, `tests/defects/doubled/domain_that_leaves_after_a_hold_is_started_again.py`
