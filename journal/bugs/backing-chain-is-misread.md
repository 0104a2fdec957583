# A backing chain ends too early, or goes on below a raw file
Cause: disks. State: fixed.

**Found by.** An independent review of the design, by reading.
**How it showed.** For a next boot and for `vm settle --disk`, a backing file's name beyond the first 64 KiB counted as none. And a header that a guest had written into a raw backing file was followed.
**What caused it.** `chain_of()` heeded neither fact. The copy of local disks has its own reader, which heeds both.
**The fix.** It refuses the first, and stops at a file that is declared raw. That cost nothing.
**The test.** `Qcow2Chain.*` in `tests/unit/libvirt/qcow2_test.cc`
