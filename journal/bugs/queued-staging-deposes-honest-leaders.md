# A staging that is queued behind another deposes honest leaders
Cause: stalls. State: fixed.

**Found by.** An independent review of [the fix for stalled stagings](leader-stalls-stagings-and-repairs.md), which had caused it.
**How it showed.** Two commands staged two hosts of a rack, and the first filled the cap. After 2 minutes the leaders of both racks were deposed.
**What caused it.** The second staging had started no pass, so its clock allowed no time for any guest's memory.
**The fix.** Its clocks stand while another staging has started passes in one of its racks. That one's clocks still judge the leaders.
**The test.** `tests/defects/stalls/queued_staging_deposes_honest_leaders.py`
