# A domain is given back to a host that cannot reach libvirt
Cause: down. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The event said `rebooted`, and the domain stayed `booting` with no reason.
**What caused it.** Nothing asked the domain's own host whether it could run it.
**The fix.** Its own host must have answered. Otherwise the domain is `stopped`, and names `gangway vm reboot`, which starts it elsewhere.
**The test.** `tests/e2e/test_restart_gate.py::test_on_a_hosts_own_word_its_domains_start_only_there`
