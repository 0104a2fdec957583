# The dry run does not ask about all disks of a domain that has many
Cause: answers. State: fixed.

**Found by.** A developer, while going through [the refusals that are not foretold](../refusals.md).
**How it showed.** A domain had 26 disks with long paths, and one was also a disk of a domain of the destination. The dry run passed it, and each move was refused.
**What caused it.** That question names each disk once more in the domain's record, and was left out when the record had 6 KiB.
**The fix.** Such a record has one need for all files that the domain writes, and the coordinator spells it out. The other needs of that kind get 2 KiB more.
**Its cost.** The questions about such a domain are up to twice as long. They include its data files, so it is not sent to a host that has one of those as another domain's disk.
**The test.** `tests/defects/answers/dry_run_misses_a_disk_among_many.py`, `Domains.AWildcardIsAskedForEachFileThatIsWritten`
