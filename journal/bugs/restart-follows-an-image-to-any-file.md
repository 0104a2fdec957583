# A restarted domain's image opens any file of its new host
Cause: hostile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A qcow2 image on shared storage named a file of the victim as its backing file or data file, and the guest read it.
**What caused it.** The XML that was checked does not show those files.
**The fix.** A domain that another host defined is started paused. Its backing files and every image that its QEMU has open are then checked as if the XML had named them, and it is ended if one is not allowed.
So a base image on a host's own disk now needs `guests.allow` for a restart too. libvirt has by then given a backing file to QEMU's user, as it does when any such domain is started without Gangway.
`gangway doctor` warns of a QEMU that is not confined.
**The test.** `tests/e2e/test_hostile_domains.py::test_a_restart_follows_an_image_only_to_files_that_are_allowed`
