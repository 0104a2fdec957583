# A rebooted host starts a domain that runs on a silent host
Cause: doubled. State: fixed.

**Found by.** A reading of the code.
**How it showed.** Its source was not confirmed off, and the domain was started by hand on a host without a daemon. It ran twice.
**What caused it.** Such a source does not wait for silent hosts.
**The fix.** It waits for them. The control hosts hear the same whether a silent host runs the domain or not, so there is no other cure.
**Its cost.** While any host with libvirt is silent, a domain whose host has rebooted in its move stays down, until that host answers or is confirmed off, or somebody runs the `vm settle` that `vm list` gives.
In a large fleet that is the usual case, which is why [this was first rejected](../recovery-without-guesses.md). Domains that were not moving start as before.
**The test.** `tests/defects/doubled/rebooted_host_starts_a_copy_beside_a_silent_host.py`
