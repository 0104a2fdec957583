# A domain's small RAM blocks cross with each domain
Cause: resends. State: partly fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `bdc3d83` first describes it.
**How it showed.** By reading. The BIOS, option ROMs and ACPI tables are part of the device state, so equal pages of them cross once for each domain. They were in no count.
**What caused it.** The engine moves only RAM blocks of over 2 MiB. It pairs them by size and name, and loading a device state may change the size of a small one.
**The fix.** They are counted as `with_device_state`, and the report names them.
**What was tried.** The engine was made to move every block but those named `/rom@...`, which loading may resize. For two plain domains the pages in the device states fell from 100 to 8, and three tests of ordinary domains passed.
It was not kept. The ACPI tables still cross, so the promise would still have this exception. And every domain could then be taken up only if the names of all its blocks are found in QEMU's heap, where now only blocks of equal size need that. It saves 190 kB for each domain, and was not run with other versions of QEMU, or with hosts whose ROMs differ.
**What is left.** They still cross. To share them all, the device state would have to be offered page by page, which adds round trips to every pause. That has not been built.
**The test.** `tests/unit/guest/stream_test.cc::CountsTheSmallPagesThatAreNotZero`. `tests/defects/resends/small_ram_blocks_cross_with_each_domain.py` shows what is left.
