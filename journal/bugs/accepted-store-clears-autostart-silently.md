# After `store accept`, domains lose their autostart and nobody is told
Cause: down. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A site lost its power and its store. After the acceptance no domain started, and only the hosts' logs said why.
**What caused it.** The host cannot know that such a domain runs nowhere else, and had no way to report what it did.
**The fix.** Each gets the event `kept`, which says what to do, and docs/store.md says so. Now [most are started](domains-stay-down-after-store-accept.md), with the event `rebooted`.
**The test.** `tests/e2e/test_lost_guests.py::test_domains_that_an_accepted_store_does_not_know_start_with_an_event`
