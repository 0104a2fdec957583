# A host takes a neighbour's QEMU for a hostile domain's
Cause: hostile. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A hostile host read 64 of 64 marker pages of an isolated guest, wrote into it, and had it killed. The victim needed only a disk named by a UUID.
**What caused it.** The agent opened `NAME.pid`, and accepted the UUID anywhere on that process's command line. The hostile host chose both, and hid the name behind a NUL or a CDATA section.
**The fix.** The command line must have `-uuid UUID`. The ledger refuses a NUL, and the destination reads a name as libvirt does. It costs nothing.
**The test.** `tests/defects/hostile/hostile_source_overwrites_a_neighbours_memory.py`, and `tests/unit/ledger/domains_test.cc::HaveOnlyNamesAndUuidsThatEveryReaderTakesAlike`
