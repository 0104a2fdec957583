# `vm settle` takes libvirt's dead entry for the guest
Cause: deleting. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** It said that the domain ran. The source later undefined the only definition.
**What caused it.** Any active entry counted as the running guest, with or without a QEMU or a definition.
**The fix.** The keeper checks both before the verdict.
**The test.** `tests/defects/settle/settle_gives_a_domain_to_a_dead_entry.py`
