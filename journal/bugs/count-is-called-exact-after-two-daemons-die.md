# A count of resends is too low, and is called exact, after a source and its receiver die
Cause: resends. State: open.

**Found by.** An independent review of the record of `8446fa29`.
**How it showed.** The daemons of a source and of its receiver were killed in mid-move, and restarted. 576 pages crossed again. The report had 544, none lost in flight, and no `uncounted_racks`. The known issues say of this case: "The report then says so."
**What caused it.** `RecordWriter` tells the mirror of a crossing up to 100 ms later. `may_have_lost_record()` takes the rack's record for whole if fewer than `copies` hosts were out, and all are back.
**The fix.** None yet. Any receiver that was out may have lost the end of its record.
**The test.** `tests/defects/resends/count_is_called_exact_after_two_daemons_die.py`
