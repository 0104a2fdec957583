# A restart boots a domain on its base image
Cause: boot. State: partly fixed.

**How it showed.** An overlay was put on a disk, and the power failed a second later, or while the daemon was down. The domain was booted elsewhere on the base image, for writing.
**What caused it.** A domain's XML was read every 5 s, and the store's copy was trusted however long its host had run without reporting.
**The fix.** The host looks at libvirt's directories every 100 ms, and publishes at once; that took 152 ms at most, at a load of 85. If that fails, the record is marked. The domains of a host that is known to have outlived its daemon's last word
wait for that host or for `gangway vm reboot`; that costs the automatic restart after a host has hung with its power on. And no host boots a disk that has a newer overlay beside it.
What remains is a change that leaves no trace on any other host or beside the disk: [unobserved-hosts.md](../unobserved-hosts.md) has the signs, the windows and the proof.
**The test.** `tests/e2e/test_restart_unobserved.py::test_domains_wait_for_a_host_that_outlived_its_daemon`, and the two after it; for what remains, `tests/defects/boot/unpublished_change_is_not_booted.py`
