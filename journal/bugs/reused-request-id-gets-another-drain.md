# A request's id that is used again gets the answer of another drain
Cause: answers. State: fixed.

**Found by.** An independent review of the last fixes.
**How it showed.** By reading: an id that had joined a drain, and was sent again for other places, was answered with the first drain.
**What caused it.** [The lookup](repeated-request-that-joined-reports-nothing.md) did not compare the places.
**The fix.** Such a request gets 409.
**The test.** `test_a_request_id_is_not_answered_with_the_drain_of_other_places`
