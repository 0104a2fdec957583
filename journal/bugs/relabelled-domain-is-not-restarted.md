# A domain that was just started or relabelled is not restarted after a loss of power
Cause: down. State: fixed.

**Found by.** An independent check of the promises.
**How it showed.** In the check of the promises, a host lost power 0.4 s after a domain had been started there. The domain stayed shut off, and left `vm list`.
An event said "it is not restarted, since it had not been taken up yet". The same happens to a domain that has run for long, just after `vm label` gave it a new tenant. It breaks C4 and H4.
**What caused it.** A record is `FOUND` until its host has attached to the domain, and again after a new tenant or size. `Recovery::leave_to_others` gave such a record up, although it had the definition.
**The fix.** It is restarted like any other. One with autostart that its host had not yet guarded starts only on that host.
**The test.** `tests/e2e/test_lost_guests.py::test_a_domain_that_is_lost_while_it_is_taken_up_again_is_restarted`
