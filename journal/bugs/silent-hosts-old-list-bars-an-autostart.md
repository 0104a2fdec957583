# A silent host's old list keeps a domain from autostarting, and the advice deletes its only definition
Cause: down. State: fixed.

**Found by.** An independent review of the check of autostarts.
**How it showed.** A domain had left a host that then went silent, and ran on another. That one rebooted, and did not start it. The event said that another host ran it, and advised `virsh undefine`.
**What caused it.** The first [check of autostarts](../autostart-check.md) believed a silent host's list however old it was, and did not tell it from an answer. Its advice also lacked the options that keep a TPM's state.
**The fix.** The coordinator notes which host has listed the domain since. If that is the caller, the old list does not count. If only a silent host stands against a start, no text advises to undefine anything.
**The test.** `test_a_silent_hosts_old_list_bars_nothing_that_has_run_here_since` in `tests/e2e/test_second_copies.py`
