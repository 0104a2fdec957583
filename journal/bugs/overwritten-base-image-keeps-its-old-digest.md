# A base image that was overwritten passes for a copy of the other host's
Cause: disks. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `429b39f` first describes it.
**How it showed.** A host's base image got other content of the same size, and its old time of change, as Gangway itself advises for copies. A domain on it was moved to a host with the old content.
**What caused it.** The daemon kept each file's digest by its size and its time of change.
**The fix.** A digest that has been used lapses when the file's `ctime` changes. One that no attempt has used yet is kept, since libvirt may label the file for each attempt, and a long reading would never be of use.
So a change of a copy's owner or label now costs another reading of it.
**The test.** `tests/e2e/test_domain_disks.py::test_a_copy_that_is_overwritten_and_keeps_its_time_is_read_again`
