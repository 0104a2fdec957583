# A restart boots a domain on its base image
Cause: boot. State: partly fixed.

**How it showed.** An overlay was put on a disk, and the power failed a second later. The domain was booted elsewhere on the base image, for writing.
**What caused it.** A domain's XML was read every 5 s.
**The fix.** The host looks at the times of libvirt's directories every 100 ms, and publishes at once. libvirt's events would not do: a snapshot has none. If publishing fails, the record is marked, and no other host boots from it. The window was 93 ms in the median of 40 edits, and 152 ms at most, at a load of 85 on 32 cores. What remains cannot be known to any other host: a change in that window, or while the daemon is down or cut off. The returning host keeps that definition, with an event.
**The test.** `tests/e2e/test_domain_definitions.py::test_a_domain_waits_for_its_host_unless_the_store_has_all_of_its_state`; for what remains, `tests/defects/boot/unpublished_change_is_not_booted.py`
