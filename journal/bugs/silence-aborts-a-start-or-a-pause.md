# A silence aborts a move that is starting, or a small guest's pause
Cause: stalls. State: fixed.

**How it showed.** By reading, and then in 9 of 90 simulated silences in a move's first 250 ms.

**What caused it.** The source dialled once, and the destination asked the ledger once for the move, the vault's key and the definition. A short move was aborted at its first late pause before anybody could know why it was late. A pause with a limit over `failure_timeout` ended only with its connection.

**The fix.** The source dials again once it has the ledger's answer and a grant, and the destination asks again. A short move is kept if its destination has not answered the cancellation. A pause is cancelled as soon as the silence is noticed.

**Test.** The simulator's `SilenceAtTheStart` and `SilenceInAPause`.
