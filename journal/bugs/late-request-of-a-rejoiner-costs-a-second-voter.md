# A late request of a member that has lost its turn takes a second voter from the store
Cause: store. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `9c101fc` first describes it.
**How it showed.** Of five members, one fell silent just as it asked to be removed. That request still worked after another had taken the turn. During that one's rejoin it would leave three voters, and so a write on only two disks.
**What caused it.** The fix for [a dead rejoiner](dead-rejoiner-blocks-the-others.md) limited when the request is sent, but not when it arrives.
**The fix.** Whoever takes the turn first removes the silent member's old seat, unless its etcd is voting. That costs about a second. Three voters would now need two supervisors that are each paused for 20 s at such a request.
**The test.** `tests/integration/etcd/rejoin_test.cc::ALateRequestOfAMemberThatHasLostItsTurnCostsNoVoter`
