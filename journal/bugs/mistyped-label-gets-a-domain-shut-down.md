# A mistyped label gets a domain shut down
Cause: answers. State: fixed.

**Found by.** An independent review of the guards.
**How it showed.** A domain had `Manager=` for `manager=`, and its group had `--shut-down`. A drain shut it down, and exited with 0.
**What caused it.** [A fix](unknown-label-takes-a-domain-out-of-its-group.md) kept such a domain in its group, and the flaw counted as a lasting obstacle.
**The fix.** No domain with invalid labels is shut down.
**The test.** `tests/defects/guards/mistyped_label_gets_a_domain_shut_down.py`
