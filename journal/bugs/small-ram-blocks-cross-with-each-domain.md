# A domain's small RAM blocks cross with each domain
Cause: resends. State: partly fixed.

**How it showed.** By reading. The BIOS, option ROMs and ACPI tables are part of the device state, so equal pages of them cross once for each domain. They were in no count.
**What caused it.** The engine moves only RAM blocks of over 2 MiB. It pairs them by size and name, and loading a device state may change the size of a small one.
**The fix.** They are counted as `with_device_state`, and the report names them.
**What is left.** They still cross. To share them, the device state would have to be offered page by page, which adds round trips to every pause. That has not been built.
**The test.** `tests/unit/guest/stream_test.cc::CountsTheSmallPagesThatAreNotZero`. `tests/defects/resends/small_ram_blocks_cross_with_each_domain.py` shows what is left.
