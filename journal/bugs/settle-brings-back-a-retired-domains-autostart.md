# `vm settle` brings back a retired domain's autostart
Cause: boot. State: open.

**Found by.** An independent review of `vm settle` and of the recovery from a lost host or store.
**How it showed.** After a committed move, a domain was stopped, and its autostart and a checkpoint were removed. The store was restored, and the source came back with its move file. `vm settle` on the destination put both back, and the domain booted with its host.
**What caused it.** `check_keeper()` takes each startable definition for one that was made by hand, even that of the move's own destination.
**The test.** `tests/defects/settle/settle_brings_back_a_retired_domains_autostart.py`
