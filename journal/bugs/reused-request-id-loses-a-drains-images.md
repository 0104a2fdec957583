# A request id that is used again loses a drain's images
Cause: vault. State: fixed.

**Found by.** An independent review of the clients and the operator's tools.
**How it showed.** `POST /v1/drains` had a `request_id` that had been used over 20 drains ago. The new drain was safe, with 6 moves committed, but no image could be exported, and its report had no moves.
**What caused it.** A drain's id comes from the request's, and only drains that are still kept were compared with it. The moves of an old id are deleted. And, by reading, hosts still had the old drain's key under that id.
**The fix.** The request is refused with 409 if that id has been retired.
**The test.** `RequestIdTest.IsRefusedOnceItsDrainIsNoLongerKept`
