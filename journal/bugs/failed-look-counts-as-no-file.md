# A look at a file that fails counts as "there is none"
Cause: deleting. State: fixed.

**Found by.** An independent review of the design, by reading. The sweep of failing calls then showed each case below.
**How it showed.** After one `stat` or `open` with EIO, a file was "not local", so a TPM's state was neither synced nor kept. An image had "no backing file", a domain "no job", "no QEMU" or "no autostart", and no other domain used a disk. A torn copy lost its mark, and kept the disk's own name.
**What caused it.** Each place had its own test of a result, and gave one answer for "absent" and for "could not tell".
**The fix.** `base/absent.h` has the one rule: only a name that leads to no file is absent, and any other failure throws. The inventory and the check of needs catch that for each domain. A neighbour's file that fails is ignored only on another mount.
A path that root may not see still has no identity, since file servers that squash root are supported. But a neighbour's qcow2 image there may have any backing file.
**What it cost.** Sick storage gives more refusals. While a neighbour's qcow2 image cannot be read, written local disks stay on that host.
**The test.** `tests/unit/disks/failing_calls_test.cc` and `tests/unit/libvirt/failing_calls_test.cc`. `make campaigns ONLY=failing-calls` does the same to whole moves.
