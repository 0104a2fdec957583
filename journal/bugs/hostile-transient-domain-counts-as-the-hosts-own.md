# A hostile host's transient domain is restarted unchecked by the host that it has come to
Cause: hostile. State: fixed.

**Found by.** An independent review of the fixes for returning daemons.
**How it showed.** Its image was given a data file, and its new host rebooted. The guest then wrote a local file of that host.
**What caused it.** [The fix for a host's own transient domains](host-refuses-its-own-transient-domain.md) trusted whichever domain the host had last described.
**The fix.** The note says whether the domain was taken up here, and has never had another host's XML. Only then is it trusted.
**The test.** `tests/defects/hostile/transient_domain_counts_as_the_hosts_own.py`
**Later.** `transient_domain_counts_as_the_hosts_own.py` was deleted with the feature that it tested.
