# A replica that was ordered before a cordon still enters that rack
Cause: safe. State: fixed.

**Found by.** The independent check of the promises.
**How it showed.** A rack was cordoned while a replica was being copied there under a low cap. It got that replica.
**What caused it.** Only the choice of a host looked at cordons. An order could not simply be dropped, since the ledger listed it just like a damaged replica, whose frames may be needed.
**The fix.** The ledger says which hosts are repairing. A cordon ends any other order while a sound host has a whole replica, and a host stops a copy from another rack that is no longer wanted.
**Its cost.** What had been copied is wasted. A copy that ends in the milliseconds between the cordon and the withdrawal is kept.
**The test.** `CoordinatorTest.ACordonWithdrawsTheOrderForANewReplicaButNotARepair`, `tests/defects/safe/replica_enters_a_rack_after_its_cordon.py`
