# Domains that were started by hand after a reboot are started again elsewhere
Cause: doubled. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A cordoned host rebooted without its daemon, and its domains were started by hand. When the daemon returned, 4 to 7 of 8 were also booted on other hosts.
**What caused it.** The new boot id counted as proof that the domains ran nowhere. A hostile host could use the same word to have any XML started elsewhere.
**The fix.** The gate asks the host first. On a host's own word its domains start only there, even if it is cordoned. If it cannot start one, that waits for `gangway vm reboot`.
A boot that is proven to have ended can take up no domain, so a host cannot use an old proof for new domains.
**The test.** `tests/e2e/test_restart_gate.py::test_on_a_hosts_own_word_its_domains_start_only_there`
