# An arriving domain takes a renamed neighbour's firmware variables
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `4be10ab` first describes it.
**How it showed.** A stopped domain had been renamed, and had kept its file of variables. A domain with its old name arrived, and ran on that file.
**What caused it.** A file that is named for the arriving domain counted as its own.
**The fix.** Files of variables count among the disks that belong to the host's other domains, and such a domain is refused. The dry run does not foresee it.
**The test.** `tests/e2e/test_hostile_domains.py::test_a_domain_takes_neither_a_stopped_neighbours_local_disk_nor_its_variables`
