# A repeated return has forgotten its guests
Cause: answers. State: fixed.

**Found by.** The independent check of the record of release 0.2.0.
**How it showed.** A return lacked room, after 20 other drains. Its repeat said that no drain was kept. If the host had been drained twice, it exited with 0 and moved nothing.
**What caused it.** A drain was kept only while its cordon lasted, and the first return had lifted that. The drains of one cordon were also dropped one by one.
**The fix.** A failed return keeps its drains, and itself, until a return succeeds or a new cordon begins. A drain with guests away is dropped only together with the others of its cordon. A host's later drain no longer stands for its rack's.
**The test.** `tests/defects/routes/repeated_return_has_forgotten_its_guests.py`, and `tests/integration/control/sightings_test.cc`
