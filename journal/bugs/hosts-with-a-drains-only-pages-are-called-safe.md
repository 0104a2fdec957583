# Hosts that hold an open drain's only pages are called safe to switch off
Cause: safe. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** The writer and the mirror of a paused drain's log were drained and switched off. Its pages crossed again.
**What caused it.** "Safe" looked at guests and images, and not at the logs of open drains.
**The fix.** While another drain is open, the rack's hosts are asked for their logs, and each writer says where its log is whole, once no move can add to it. A host is safe only if each of its logs is whole on a live host that is not cordoned. A drain waits up to 60 s for that. If the writer has gone or has restarted, nobody copies the log, and its holder is not safe until that other drain ends. A rack that is cordoned as a whole is exempt, since no page can enter it, and so is a host that has been unreachable for 10 s.
**The test.** `tests/defects/safe/switching_off_safe_hosts_resends_pages.py`
