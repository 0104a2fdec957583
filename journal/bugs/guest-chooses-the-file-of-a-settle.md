# A guest chooses the file in `vm settle`'s advice
Cause: disks. State: fixed.

**Found by.** An independent review of the guards of `67402373`.
**How it showed.** A guest wrote a qcow2 header to its raw disk. After the advised command it read a neighbour's disk, or a file of root's. It could also keep a neighbour down.
**What caused it.** The search for overlays believed every header in the disk's directory, and a named file got its format from its header.
**The fix.** The search is gone, and the advice has only the saved files. A named file's header counts only if it leads to the domain's own disk. Otherwise the administrator gives the format. Named files are checked against the host's other domains.
**The test.** `tests/defects/settle/settle_gives_a_guest_its_neighbours_disk.py`, `tests/defects/settle/settle_gives_a_guest_any_file_of_its_host.py`, `tests/defects/settle/guest_keeps_a_neighbour_down_and_names_its_disk.py`
