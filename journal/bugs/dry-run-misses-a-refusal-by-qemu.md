# The first dry run misses a refusal by the destination's QEMU
Cause: answers. State: open.

**Found by.** An independent review of the tests, which saw that this known limit had lost its script.
**How it showed.** The dry run passes a domain with a device that no destination's QEMU has. The drain then refuses it, and it runs on at its source.
**What caused it.** Only a started QEMU shows that. It would open the domain's disks and take its memory, which a dry run must not.
**The fix.** None yet. A destination remembers its QEMU's refusal for a minute, so a dry run [in that time](../refusals.md) names it.
**The test.** `tests/defects/answers/dry_run_misses_a_refusal_by_qemu.py`
