# A request that arrives late undoes a drain
Cause: safe. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** An `uncordon` was delayed, given up and repeated. The first one arrived after the rack had been called safe, and was obeyed.

**What caused it.** The server could not tell a late request from a new one.

**The fix.** A request was sent after its connection was accepted, or after the reply before it. If another change or term has begun since then, and that is over a second ago, it gets 503. A client that still waits sends it again. This needs no ids, and so covers every client. A client with an idle connection may have to ask twice.

**The test.** `tests/e2e/test_safe.py::test_a_late_request_does_not_undo_a_later_one`
