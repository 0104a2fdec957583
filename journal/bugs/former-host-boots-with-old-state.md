# A domain is booted on its former host, with a new TPM
Cause: boot. State: fixed.

**Found by.** A developer, who reproduced a suspicion from an independent review.
**How it showed.** A destination lost power just after the resume, and the source was uncordoned. The domain was booted on the source, and its TPM had other keys.
**What caused it.** Until the destination describes a domain, its record has the source's needs. Those name the source's own directories for the TPM and the firmware variables, so the source alone met them.
**The fix.** The host that described a domain is no candidate once it has left, if that state was on its own storage (`restart_host.cc`).
**Its cost.** Such a domain waits for its destination, as it would have a moment later.
**The test.** `tests/defects/boot/former_host_boots_with_old_state.py`
**Later.** `tests/e2e/test_domain_firmware.py` has replaced `former_host_boots_with_old_state.py`.
