# A restart puts a guest on a cordoned host
Cause: down. State: fixed.

**How it showed.** After 10 s without room, a lost guest was started on a host that had been cordoned.
**What caused it.** The wait for a better host ended by ignoring all cordons.
**The fix.** Only the guest's own host may be cordoned. Otherwise the guest stays `stopped` until a host is uncordoned.
**The test.** `tests/integration/control/recovery_test.cc::ALostGuestIsStoppedAtOnceAndOutlastsTheCoordinatorAndACordon`
