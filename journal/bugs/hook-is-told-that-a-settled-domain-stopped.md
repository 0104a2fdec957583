# A hook is told `stopped` of a domain that runs on a third host
Cause: answers. State: fixed.

**Found by.** A reading of the code.
**How it showed.** The destination was lost. The domain was started on a third host, and settled there.
**What caused it.** The verdict's `is_shut_off` tells the ends to give their copies up. The hook took it for the state of the guest.
**The fix.** [The keeper is asked](late-hook-misses-a-virsh-migrate.md).
**The test.** `tests/defects/answers/hook_is_told_that_a_settled_domain_stopped.py`
