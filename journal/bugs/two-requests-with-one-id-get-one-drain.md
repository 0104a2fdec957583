# Two requests with one id, sent at once for different places, get the same drain
Cause: answers. State: fixed.

**Found by.** An independent review of the last fixes.
**How it showed.** Both had a deadline, so both were planned first. Both got 200, and one answer was about the other's places.
**What caused it.** The places were compared as a request arrived, and not again in the transaction that starts or joins the drain.
**The fix.** One function finds the drain of a request's id and compares the places, and is called at both points. The later request gets 409.
**Its cost.** None.
**The test.** `RequestIdTest`, in `tests/integration/control/request_id_test.cc`.
