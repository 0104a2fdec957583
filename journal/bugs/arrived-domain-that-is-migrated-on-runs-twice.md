# A domain that is migrated on just after it has arrived runs twice
Cause: doubled. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** The destination's daemon died, or lost the store, as the domain resumed, and an administrator took it on with `virsh migrate`. The daemon then defined it there all the same. It rebooted the domain as one that had died on arrival, or the host's next boot autostarted it.
**What caused it.** libvirt's hook noted a migration only of a domain with a permit, and an arrived domain has none until it is defined.
**The fix.** The hook notes it for an arrival too. Such a domain is not defined, counts as resumed, and is reported as migrated.
**The test.** `tests/defects/doubled/arrived_domain_that_is_migrated_on_is_rebooted.py` and `arrived_domain_that_is_migrated_on_keeps_autostart.py`. The second does not force the race between the two hosts, so it can miss the bug
