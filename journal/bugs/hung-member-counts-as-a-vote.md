# A member of the store that cannot vote is counted on
Cause: safe. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A member whose disk hung was shown as healthy, and another member's machine was called safe. So was one of five members, after two had only been removed from the configuration. Switching it off stopped the store.

**What caused it.** etcd answers a request for its status from memory. The voters were counted in the configuration.

**The fix.** `Client::roll_call` counts a member only if it serves a linearizable read, and adds the voters that etcd has and the configuration lacks. `status` can take 3 s with such a member.

**The test.** `tests/defects/safe/hung_member_counts_as_a_vote.py` and `five_members_cut_to_three_are_still_five.py`
