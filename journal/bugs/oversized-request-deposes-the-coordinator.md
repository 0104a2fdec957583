# One large request deposes the coordinator
Cause: stalls. State: fixed.

**Found by.** An independent review of the clients.
**How it showed.** A body of 480,000 names, or of four million `[`, took over 1.4 s of the loop, and the coordinator lost its term.
**What caused it.** The body was parsed on the loop, and each handler worked through its lists before any limit of its own.
**The fix.** Every route reads its body in one place. That refuses over 50,000 list entries or 32 levels before it parses, and reads any body of over 16 KiB on another thread. A longer list of names to delete, forget or prune must now be sent in parts.
**The test.** `tests/defects/bounds/one_oversized_request_deposes_the_coordinator.py`, and `Routes.*`
