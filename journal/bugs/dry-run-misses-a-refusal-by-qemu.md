# The first dry run misses a refusal by the destination's QEMU
Cause: answers. State: fixed.

**Found by.** An independent review of the tests, which saw that this known limit had lost its script.
**How it showed.** The dry run passes a domain with a device that no destination's QEMU has. The drain then refuses it, and it runs on at its source.
**What caused it.** Only a started QEMU shows that. It would open the domain's disks and take its memory, which a dry run must not.
**The fix.** A domain's needs name its QEMU's kinds of device. A destination starts its own QEMU with no machine, no disk and `-incoming defer`, as QEMU's user, and asks it with `qom-list-types`. It keeps the answer for ten minutes, or until the program changes.
libvirt's domain capabilities would not do: they list only some kinds, and know nothing of what a site's wrapper adds.
Only a missing device counts. Any other failure of that QEMU may come from having no machine, and to believe it would refuse domains that can move. A destination still remembers [such a refusal](../refusals.md) for a minute after a move has met it.
**The test.** `tests/e2e/test_domain_refusals.py::test_a_device_that_the_destinations_qemu_lacks_is_foretold`, `tests/defects/answers/dry_run_misses_a_refusal_by_qemu.py`
