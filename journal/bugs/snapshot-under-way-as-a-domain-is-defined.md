# A snapshot that is under way as an arrived domain is defined is forgotten at its next boot
Cause: boot. State: gone with its feature.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** With no fault, an external snapshot was begun as soon as a domain ran at its destination. For 1 of 16 domains the definition named the base image afterwards. With the order forced, the next boot lacked 35 to 43 confirmed writes.
**What caused it.** [An earlier fix](snapshot-of-an-arrived-domain-is-forgotten.md) defined the domain, and looked at its running disks once more. But a snapshot chooses the definition that it will change as it begins, and moves the running disks only as it ends. Neither call waits for it.
**The fix.** The definition is finished only by a look that follows both its writing and the end of any snapshot, which libvirt's status file shows (`catch_up` in `kept.cc`). A snapshot that begins later is libvirt's to record.
The daemon also waits before it defines, so a definition that is wrong for a while needs a snapshot that begins in the milliseconds between the two.
The note that the domain has been defined is written only after that look, so a daemon that dies leaves the work to the next. That one mends a disk which is still where the source had it, or is a backing file of the running disk. It leaves any other edit alone.
**What it costs.** A move ends only after such a snapshot has. Each arrival reads the status file three times, and its definition once more.
**What is left.** If the snapshot begins in those milliseconds, and the daemon dies before it ends, the definition is wrong until the daemon is back. A domain that you stop and start in that time boots from the base image. libvirt cannot define a domain on condition that no snapshot is under way.
`tests/defects/boot/domain_is_started_before_its_definition_is_mended.py` shows that, and is expected to fail.
**The test.** `tests/defects/boot/snapshot_under_way_as_a_domain_is_defined_is_forgotten.py`, also with `killed`; `tests/unit/guest/libvirt_moved_disks_test.cc`
**How it ended.** A domain is now defined before its pause, inside libvirt's incoming job, which admits no snapshot.
