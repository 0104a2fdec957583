# After `store accept`, the domains of rebooted hosts stay down
Cause: down. State: open.

**How it showed.** A site lost its power and its store. Every host returned, and the empty store was accepted. A domain with autostart stayed shut off, and lost its autostart.
**What caused it.** Its host cannot know that a domain which the store does not know runs nowhere else.
**What was tried.** [An event now says so](accepted-store-clears-autostart-silently.md), but the domain must still be started by hand.
**The test.** `tests/defects/down/domains_stay_down_after_store_accept.py`
