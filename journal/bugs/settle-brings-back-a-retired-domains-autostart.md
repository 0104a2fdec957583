# `vm settle` brings back a retired domain's autostart
Cause: boot. State: fixed.

**Found by.** An independent review of `vm settle` and of the recovery from a lost host or store.
**How it showed.** After a committed move, a domain was stopped, and its autostart and a checkpoint were removed. The store was restored, and the source came back with its move file. `vm settle` on the destination put both back, and the domain booted with its host.
**What caused it.** `check_keeper()` takes each startable definition for one that was made by hand, even that of the move's own destination.
**The fix.** For a move that the store does not know, nothing is added to the definition of a host that may have run the domain last. One that was made by hand there must get its autostart by hand too.
**The test.** `tests/defects/settle/settle_brings_back_a_retired_domains_autostart.py`
