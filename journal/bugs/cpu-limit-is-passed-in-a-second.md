# `--cpu` holds on average, and not in each second
Cause: cap. State: open.

**Found by.** The independent tester who made the eighth check of the promises.
**How it showed.** With `--cpu 0.25` and guests of 256 MiB, a destination's daemon used 0.42 to 0.52 cores in its worst second, in four runs on a busy machine. No guest was paused, and none ran on that host. Its average over 20 s was 0.256. Higher limits were not tried.
**What caused it.** By reading: a job waits only for the time that has been used already (`base/pool.cc`), so the jobs under way and the loop overdraw the bucket, which is paid back afterwards. The bucket also saves up 100 ms, which alone allows 1.1 times the limit.
**What was tried.** Nothing yet.
**The test.** `tests/defects/cap/cpu_limit_is_passed_in_a_second.py`
