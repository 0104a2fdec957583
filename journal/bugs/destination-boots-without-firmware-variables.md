# A destination that loses power boots a moved domain with blank firmware variables
Cause: boot. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** The power went between the handover and the resume, or within 30 s of a committed drain. The domain was booted there with OVMF's template, and no event said so.
**What caused it.** A running guest's variables reached the destination's file only when QEMU first ran, and nothing synced that file. A domain's own host is trusted to have them.
**The fix.** Where each host has a file of its own, the offer carries it, and the destination writes and syncs it before any page crosses. A change since then follows in the pause. The file is kept from the moment that the copy may be the guest.
A qcow2 header that names another file is refused. The TPM's files are synced in the pause too, as a precaution: the script for them passes without that under swtpm 0.7.1.
It costs a few KB for each move, a sync in the pause of a domain with a TPM, and a file that stays on a destination after a late abort.
**The test.** `tests/defects/boot/destination_boots_without_firmware_variables.py`, `variables_are_lost_after_a_committed_drain.py` and `destination_boots_without_its_tpm.py`; `tests/unit/guest/libvirt_variables_test.cc`
**Later.** `tests/e2e/test_domain_firmware.py` has replaced `destination_boots_without_firmware_variables.py`. `tests/e2e/test_domain_firmware.py` has replaced `destination_boots_without_its_tpm.py`. `tests/e2e/test_domain_firmware.py` has replaced `variables_are_lost_after_a_committed_drain.py`.
