# An aborted move resumes a domain that was suspended after its pause
Cause: meanwhile. State: fixed.

**Found by.** An independent record of clients' requests under faults.
**How it showed.** After an abort the guest ran again, and its owner suspended it. Gangway then resumed it, with no event.
**What caused it.** Confirm resumes the guest. Gangway then sent a resume of its own, in case Confirm had failed to, and without a look. A later daemon did look, but not if libvirtd had restarted.
**The fix.** [The hold says whose a pause is](../who-resumes.md). Where nothing can tell, the guest is resumed, and an event says so.
**Its cost.** One write to a tmpfs in each pause.
**The test.** `test_a_guest_is_as_its_owner_last_asked_after_an_abort` in `tests/e2e/test_domain_stops.py`. `make campaigns ONLY=slow-tests` holds each call in turn.
