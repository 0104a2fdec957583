# Telling the truth about a pause that reads everything

**Problem.** With `--verify full` on 25 separate machines, 6 of 32 guests were refused after 16 aborts and 30 GB sent for nothing. One was
throttled by 96%, and every refusal "predicted" 302 ms. There were four causes.

| cause | now |
|---|---|
| The host timed the *fastest* of eight chunks on one thread, and multiplied by half its cores | It times up to 512 MiB on the pause's own threads, at the pause's priority, one guest at a time |
| A move began if the read fitted the whole limit, but a pause is cancelled at 88% of it | A move begins only if 1.3 times the read fits into that 88%. So some guests are refused that might just have fitted |
| A late read also delayed the final pages. That was taken for a reason to trust their prediction less, and so to throttle | A late read changes nothing about the final pages |
| After four late pauses, the "prediction" was the limit plus 2 ms | After two, it is the time for which the read had run |

The dry run names each guest whose pause will read everything, with the reason and the predicted pause.

**Not covered.** The source cannot know how fast the destination reads. A slower destination is found out only in the pause.

## The figure for slowdown

The command printed the hardest throttle of any moment, such as 91%, where the lab reports the largest share of any five seconds. The
source now keeps its throttles' history, and the command prints the lab's figure. A move's `throttled` is still the hardest throttle.
