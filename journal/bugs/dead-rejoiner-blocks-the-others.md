# Of five members, one that died while it was rejoining blocks the others
Cause: store. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `6297232` first describes it.
**How it showed.** After that, no member that rebooted got its vote back. Two reboots stopped the store.
**What caused it.** Members take turns to rejoin, and only its holder could end a turn.
**The fix.** A turn is taken from a supervisor that has been silent for 20 s. Its learner is replaced by a voter that has never run, so that a write still needs three disks. A supervisor removes its own member only within 7 s of renewing its turn. After a blackout two members may now say that they have no vote, and the plan allows for that.
**The test.** `tests/integration/etcd/rejoin_test.cc::AMemberThatDiedWhileRejoiningDoesNotBlockTheOthers`, `Revival.OfFiveOneMayBeRejoiningBesideOneThatHasLostItsTurn`
