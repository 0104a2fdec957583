# The dry run passes a base image that differs only outside its sample
Cause: answers. State: fixed.

**Found by.** A developer, while going through [the refusals that are not foretold](../refusals.md).
**How it showed.** Each destination had its own copy of a domain's base image, with a few other bytes. The dry run exited with 0, and each move was refused.
**What caused it.** A move compares all of both files. A plan asks every host of the cluster, within seconds, and so compares a sample.
**The fix.** The dry run asks only the sources and the destinations that it has planned, and only about copies, for digests of the whole files (`copy_comparison.h`). They read in the background. A difference rules that host out, and the plan is made again.
What is not known 10 s after the dry run's start is an obstacle, which says to repeat it. The readings go on, and are kept for each version of a file.
A move does not use them: its own may outlive a change of the file's ctime, and that is safe only because they are made for a move.
**Its cost.** Those hosts read each such file once more than a drain alone would. With large local images the first dry run takes 10 s and exits with 3, and the first `gangway doctor` names a problem. `--deadline` waits as long, and then starts. An image of 12 GiB took 49 s on a busy machine, and the next dry run 0.2 s.
For a base image on shared storage, each planned destination is asked one more question.
A file whose need has [no room in the record](../refusals.md) is still not compared.
**The test.** `tests/defects/answers/dry_run_misses_what_it_does_not_read.py`
