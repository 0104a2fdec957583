# A guest whose file of UEFI variables was deleted is stopped 48 times
Cause: paused. State: fixed.

**Found by.** An independent review of an operator's work with real domains.
**How it showed.** After `virsh undefine --nvram` and `virsh define`, the dry run passed a running domain. The drain stopped it in each attempt for two minutes, and then blamed the destinations.
**What caused it.** QEMU opens that file again as it gives up its disks. Gangway checked only the disks. And it counted only late pauses, so any other failure in the pause could repeat.
**The fix.** The domain is refused before any stop, also by the dry run. Switchovers that fail for the same reason count towards a domain's three stops.
**The test.** `test_a_domain_whose_variables_were_deleted_is_refused_before_any_stop` in `tests/e2e/test_domain_firmware.py`, and `RetryPolicy.GivesUpOnADomainWhoseSwitchoverFailsThreeTimesAlike`
