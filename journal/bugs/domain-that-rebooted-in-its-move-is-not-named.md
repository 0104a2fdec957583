# A drain does not name a domain that went down with its source in a move
Cause: answers. State: fixed.

**How it showed.** The judge of `bench/machines/rehearse` objected after a loss of power. Two domains had rebooted, and the drain named one.

**What caused it.** A domain that is lost while it moves is not named if that move has taken it. Any of the drain's moves counted, so also the retry after the reboot. It became common once moves waited for a silent host, and so were still open as it returned.

**The fix.** A domain is named if one of its moves from that host has failed since the loss.

**Test.** The simulator's `RebootedSource`.
