# A domain that QEMU cannot migrate is tried for two minutes
Cause: answers. State: fixed.

**Found by.** An independent review.
**How it showed.** With a VMDK image, 13 attempts failed. The drain then advised to bring hosts back, or to free their disks.
**What caused it.** A refusal by QEMU counted as a fault of the destination.
**The fix.** The source notes it as an obstacle, so the drain gives the domain up with QEMU's reason. It goes by libvirt's English words.
**The test.** `tests/defects/answers/vmdk_domain_is_retried_in_vain.py`
