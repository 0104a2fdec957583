# A domain's small RAM blocks cross with each domain
Cause: resends. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `bdc3d83` first describes it.
**How it showed.** By reading. The BIOS, option ROMs and ACPI tables are part of the device state, so equal pages of them cross once for each domain. They were in no count.
**What caused it.** The engine moves only RAM blocks of over 2 MiB. It pairs them by size and name, and loading a device state may change the size of a small one.
**The fix.** A domain's pages are followed by an annex of 4 MiB, in a sparse file of the instance. The source copies the small blocks' pages there as a move begins, so they are offered, shared and checked like any others. The device state refers to them, and carries only the pages that have changed since. QEMU still loads the whole stream, so no block needs a name or a fixed size. In a drain of eight Linux domains the pages in the device states fell from 408 to 0.
**What was tried.** At first they were only counted. Then the engine was made to move every block but those named `/rom@...`, which loading may resize. For two plain domains the pages in the device states fell from 100 to 8, and three tests of ordinary domains passed.
It was not kept. The ACPI tables still cross, so the promise would still have this exception. And every domain could then be taken up only if the names of all its blocks are found in QEMU's heap, where now only blocks of equal size need that. It saves 190 kB for each domain, and was not run with other versions of QEMU, or with hosts whose ROMs differ.
A second transfer for those pages, with a connection of its own, was rejected on paper: it would repeat the plumbing of a move. An annex in the daemon's memory would not do, since a restarted daemon compares a paused arrival with its root.
The annex is filled again in the pause. [Pages beyond 4 MiB](large-option-roms-cross-with-each-domain.md) go with the device state, and are counted as `with_device_state`.
**The test.** `tests/e2e/test_domains.py::test_the_firmware_of_two_domains_crosses_once_and_the_report_adds_up`, and `tests/unit/libvirt/domain_memory_test.cc`.
