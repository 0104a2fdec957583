# The dry run passes a domain that every attempt to move it fails on
Cause: answers. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `f418cb7` first describes it.
**How it showed.** The dry run and the doctor exited with 0, and the drain then tried for minutes. The domain had a disk of another domain of the destination, the distribution's firmware as a disk,
a base image with other content, a data file that was not shared, an unread `pty` channel, or something that libvirt does not migrate, such as a block job.
**What caused it.** Those refusals were decided only inside a move: by the destination's check of the XML, the comparison of open files, the device state, and libvirt's Begin.
**The fix.** The first two kinds are needs now, which call the move's own checks (`guest/libvirt/definition/foresight.h`). For the others the dry run looks at the terminal, and calls Begin. [The list of refusals](../refusals.md) says what is left, and why.
It costs each host a list of its domains when it is asked, and 5 MiB of reading for each version of a base image. The dry run takes each domain's migration job for some milliseconds.
**The test.** `tests/e2e/test_domain_refusals.py::test_what_a_destination_or_libvirt_would_refuse_is_foretold`
