# A second loss of the store ends the wait for the hosts of the first
Cause: safe. State: fixed.

**Found by.** A developer, while mending [the order of marks](mark-of-an-earlier-loss-ends-the-wait.md).
**How it showed.** An accepted backup waited for a silent host that it lacked. It was lost too, and a backup was accepted again. Nothing was awaited any more, so that host's rack could be called safe.
**What caused it.** The marks of the second store named the hosts that it had, and not those that it was waiting for.
**The fix.** While a store awaits hosts, its marks have a digest that no set of hosts matches.
**Its cost.** After such a second loss only `gangway store accept ID --no-hosts-missing` ends the wait, and a guest that was down needs `gangway vm reboot`.
**The test.** `AcceptedStoreTest.ASecondLossDoesNotEndTheWaitOfTheFirst`
