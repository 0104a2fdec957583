# A return takes a guest from its home once a record has been dropped
Cause: answers. State: fixed.

**Found by.** An independent review of the changes to cordons, rolls and returns since `873581be`.
**How it showed.** A guest went from r01 to r02 to r03, and returned to r01. After 20 other moves, `uncordon r02 --return` took it to r02, and exited with 0.
**What caused it.** `trails()` in `src/control/places/route_request.cc` needs the record of the return. `retire_oldest_drain()` drops that, but keeps the drain that it has undone.
**The fix.** A drain is kept while it shows that another kept drain's move was undone.
**The test.** `tests/defects/routes/return_takes_a_guest_from_home_once_a_record_is_dropped.py`, and `ParkedGuestTest.OnceItIsHomeItStaysThereHoweverManyDrainsFollow`
