# An empty terabyte of qcow2 passes the dry run, and stalls its drain
Cause: stalls. State: fixed.

**Found by.** An independent test of the clients and of local disks.
**How it showed.** An idle domain had an empty image of 1 TiB, with preallocated tables as virt-install makes them. The drain tried for four minutes and blamed slow disks. The source's daemon passed `daemon_memory`.
**What caused it.** Each round reads and hashes all 160 MiB of its metadata, and kept two copies of its L2 tables. The forecast of a pause knew nothing of disks.
**The fix.** The source times a sample of the tables if there are over 16 MiB, and adds two rounds to the forecast. So the dry run and the move refuse it, name the tables, and give a limit. Entries that follow each other are kept as runs, and unchanged tables once. Reading only the tables under a guest's writes would have let it move, but QEMU may write out a table that it changed before tracking began, or in a block job.
**What it cost.** Such a domain still needs a longer `--max-pause`. The forecast is a lower bound, so under a limit just above it the drain still finds out by trying. A survey reads up to 24 MiB of each such image.
**The test.** `tests/e2e/test_large_qcow2_tables.py`, and `Qcow2Table` in `tests/unit/disks`
