# Records that are collected

An independent review ran `image prune --older-than 24h` on images that were 4 s old, and they were deleted. The age came
from the move's record, which is removed after 20 more drains, and a missing record counted as old. Maintaining a rack one
host at a time makes 32 drains. It is the mistake of [wrong-store.md](wrong-store.md) again: "not found" was read as an answer.

| remedy | why not |
|---|---|
| count a missing record as young | the oldest images, which are the ones to prune, could never be pruned by age |
| keep a move's record as long as its image | the collector and the reports would both depend on the images |
| **put the time in the image** | chosen. The ledger sets it at the handover, whatever the host sends |

An image of an earlier release has no time. `--older-than` keeps it, and says how many such images it kept.

Every other reader of a record that can be removed was then read.

| record | reader | if the record is gone |
|---|---|---|
| event | a drain's `restored`, `rebooted`, `restarts` and `pages_off_rack` | **wrong**: they fell after 10,000 later events. A drain's events now last as long as its record |
| move | a drain's report | **wrong** for a moment: the moves were removed before their drain. The drain now goes first |
| move | the collector | **leaked**: a move that committed after its drain had gone stayed for ever. It now goes too |
| move, tombstone | `OpenMove`, `AbortMove` | right: a move opens only in a running drain, whose records are all kept |
| move | `AbortMove` of a deleted guest | cautious: the source gets no answer, and leaves its instance paused |
| move | `ReportMoveStats` | the statistics are dropped, and no report could show them |
| drain | hosts that reclaim logs | right: they need the record that says it was retired |
| drain | erasing an image that cannot be restored; aborting a move without a drain | right: both want only to know that the drain is not open |
| drain | the API | right: it answers that there is no such drain |
