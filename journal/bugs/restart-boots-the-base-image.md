# A restart boots a domain on its base image
Cause: boot. State: gone with its feature.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** An overlay was put on a disk, and the power failed a second later, or while the daemon was down. The domain was booted elsewhere on the base image, for writing.
**What caused it.** A domain's XML was read every 5 s, and the store's copy was trusted however long its host had run without reporting.
**The fix.** The host looks at libvirt's directories every 100 ms, and publishes at once; that took 152 ms at most, at a load of 85. If that fails, the record is marked. The domains of a host that is known to have outlived its daemon's last word
wait for that host or for `gangway vm reboot`; that costs the automatic restart after a host has hung with its power on.
A host that cannot publish a change leaves a mark beside the domain's disks, which it may still reach. No host boots the store's definition if there is such a mark, or if a disk has a newer overlay. The search for one goes outwards from the disk, through its file system.
That costs up to 2 s for each disk in a restart elsewhere. A domain whose host is lost just after it has published a change may wait until somebody removes the mark.
What remains is a change that leaves no trace on any other host or near the disk: [unobserved-hosts.md](../unobserved-hosts.md) has the signs, the windows and the proof.
**The test.** `tests/e2e/test_restart_unobserved.py::test_domains_wait_for_a_host_that_outlived_its_daemon`, and the two after it; `tests/e2e/test_restart_traces.py::test_a_change_on_a_host_that_is_cut_off_is_marked_beside_the_disks`, `tests/defects/boot/unpublished_change_is_not_booted.py`; for what remains, `tests/defects/boot/change_without_a_trace_is_not_booted.py`
**How it ended.** Gangway no longer restarts domains.
