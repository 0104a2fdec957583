# A planted domain truncates a neighbour's disk, or takes all of its host's memory
Cause: hostile. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A serial port of the type `file` left a running neighbour's disk with 0 bytes. A domain whose record said 32 MiB took 3 GiB on a host of 1 GiB.
**What caused it.** The check of XML allowed every file in an allowed directory, and the agent believed the record's size.
**The fix.** No domain may write to a disk that another domain of that host has, or read one that it writes, unless that disk is `shareable`. A QEMU that is larger than the host's room is ended before it runs.
It costs a look at each local domain's XML for each arrival, and the dry run does not foresee this refusal.
A backing file on the host's own storage may be another domain's disk only if `guests.allow` has that very path, so a local template needs an entry.
The disks of *other* hosts' domains are [another bug](domain-uses-storage-that-its-host-lacks.md).
**The test.** `tests/e2e/test_hostile_domains.py::test_a_domain_takes_neither_the_definition_nor_the_disk_of_another`, and `tests/defects/hostile/planted_domain_takes_more_memory_than_its_host_has.py`.
For backing files, `test_a_domain_takes_neither_a_stopped_neighbours_local_disk_nor_its_variables` in the first file.
