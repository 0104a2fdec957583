# A command waits for minutes on a coordinator that has lost power
Cause: answers. State: fixed.

**Found by.** An independent check of the promises.
**How it showed.** In the check of the promises, the coordinator lost power during `gangway doctor --trial`. Another took over in seconds, but the command said nothing until it was ended 5 minutes later, whatever its `--timeout`. `vm export-image` stood still for 2 minutes in the same way.
**What caused it.** A host that loses power does not hang up. The command only waited for the reply, which may rightly take 15 minutes, and sent nothing that could fail.
**The fix.** The command's connection has TCP keepalives. It is given up as soon as the rebooted host resets it, or after 20 s without an answer from that host's kernel. The request then goes to the next control host. So a partition of over 20 s begins an export or a trial again. A daemon that is stopped on a live host is still waited for, and so is one behind a proxy without keepalives, such as the lab's relays.
**The test.** `tests/e2e/test_doctor.py::test_the_command_notices_that_its_coordinator_has_lost_power`
