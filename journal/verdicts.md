# A domain's record lasts for one move, and its verdict for both ends

**The problem.** Outside a move the store is to have nothing of a domain. But one end of a move can be off for weeks, and must then still learn who won. Meanwhile the domain must be free to move again.

| option | why not |
|---|---|
| One record for each UUID, kept until both ends have answered | An aborted move's dead destination would block every later move of that domain |
| No record after the decision, and a host without an answer keeps its domain | An empty or older store would then double it |
| A new table and new calls for domains' moves | The handover, the redirect and the commit would each be written twice |

These were rejected by reasoning; none was built or measured.

**Chosen.** Opening a move makes an ordinary `GuestRecord`. The deciding transaction replaces it by the `MoveRecord` that it wrote anyway, with a `Verdict`: the keeper, and the ends that have not settled.
A call about a decided move is answered with a record made from the verdict, so `Handover` and `may_run` serve both kinds of guest. A host that has settled is shown nothing, so a restored disk stays fenced.

**A wrong guess.** We took "unsettled" to mean "has its move file", and let `vm settle` overrule any unsettled keeper that was off. But a source has no file just after the opening, nor between removing it and saying so.
It would have started a second copy on its return. `source_is_fenced` now holds only from the destination's first confirmation until the source is shown its win. That costs one more write for each move.

**Another.** Saved definitions were keyed by the guest's name, which changes when a namesake appears. They are now keyed by a name that includes the UUID.
