# After `store accept`, the domains of rebooted hosts stay down
Cause: down. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `02284c2` first describes it.
**How it showed.** A site lost its power and its store. Every host returned, and the empty store was accepted. A domain with autostart stayed shut off, and lost its autostart.
**What caused it.** Its host cannot know that a domain which the store does not know runs nowhere else. An empty store does not even know which hosts there are.
**The fix.** The host gives the domain a `stopped` record, and the gate decides. Each mark now has a digest of the store's hosts. The domain starts on its own host once the new store has exactly the hosts that every former mark names,
all have answered, and no other has a definition of it. Otherwise it waits for `gangway vm reboot`, and keeps its autostart. It costs 9 bytes in each call to the ledger, and in each reply.
**The test.** `tests/e2e/test_restart_unobserved.py::test_after_a_new_store_domains_start_once_all_hosts_of_the_old_one_have_answered`
