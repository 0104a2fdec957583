# The mark of a store that was given up outranks those of the real one
Cause: safe. State: fixed.

**Found by.** An independent review of the fixes to the store.
**How it showed.** One host followed an accepted backup, and was switched off. The real store was put back, got another host, and was lost. At the next acceptance that host was unknown and silent, and its rack was called safe.
**What caused it.** [A fix](mark-of-an-earlier-loss-ends-the-wait.md) ordered marks by their count of losses. But history can fork, so the mark that counts more may be the older one.
**The fix.** A mark with another count is no longer ignored, and does not end a wait that stands. If it names hosts that neither the leading mark nor this store has, Gangway cannot tell which are missing, and waits for the administrator.
That also covers a hostile mark with the highest count, after which the count wraps to 0. Every later mark used to be ignored then.
**Its cost.** If a host was off through two losses and the hosts have changed, it can take `gangway store accept ID --no-hosts-missing`, and `gangway vm reboot` for a guest that was down.
**The test.** `AcceptedStoreTest.AMarkOfAStoreThatWasGivenUp*`, `AcceptedStoreTest.AMarkWithTheHighestCountDoesNotHideTheNextLoss`, `tests/defects/safe/mark_of_a_store_given_up_ends_the_wait.py`
