# A control host that is replaced at another address never joins the store
Cause: safe. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** Its supervisor complained of an unknown member, and kept the turn to rejoin.
**What caused it.** It removed only a member at its own address.
**The fix.** It also removes the member of its name. It checks the other members before it takes the turn.
**The test.** `tests/defects/safe/member_with_a_new_address_blocks_the_store.py`
