# A restart puts a guest on a cordoned host
Cause: down. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** After 10 s without room, a lost guest was started on a host that had been cordoned.
**What caused it.** The wait for a better host ended by ignoring all cordons.
**The fix.** Only the guest's own host may be cordoned. Otherwise the guest stays `stopped` until a host is uncordoned.
**The test.** `tests/integration/control/recovery_test.cc::ALostGuestIsStoppedAtOnceAndOutlastsTheCoordinatorAndACordon`
