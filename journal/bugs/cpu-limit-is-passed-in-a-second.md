# `--cpu` holds on average, and not in each second
Cause: cap. State: fixed.

**Found by.** The independent tester who made the eighth check of the promises.
**How it showed.** With `--cpu 0.25` and guests of 256 MiB, a destination's daemon used 0.42 to 0.52 cores in its worst second, in four runs on a busy machine. No guest was paused, and none ran on that host. Its average over 20 s was 0.256. Higher limits were not tried.
**What caused it.** By reading: a job waits only for the time that has been used already (`base/pool.cc`), so the jobs under way and the loop overdraw the bucket, which is paid back afterwards. The bucket also saves up 100 ms, which alone allows 1.1 times the limit.
**What was tried.** Under a limit of one core or less, the pools ran one delayed job at a time, each after the last was paid for, and the bucket was filled more slowly than the limit. On a busy machine, where the script showed 0.435 cores without that:

| the bucket's rate | the worst second of each run, in cores |
|---|---|
| 80% of the limit | 0.272, 0.282, 0.293 |
| 60% of the limit | 0.224, 0.222, 0.210, 0.233 |

It was not kept. The second rate passes the script, but gives a drain 40% less than it was allowed, and is a margin and no bound: nothing delays the loop, and a job's cost is not known before it runs. Worse, by reading, one job that blocks in the kernel would hold up every other delayed job of that host, and with them any pause that waits for one.

**The fix.** Under `--cpu` the daemon runs in a control group with a quota, which is lifted while a guest stands still: see [the journal](../cpu-quota.md).
**The test.** `tests/e2e/test_cpu_limit.py`
