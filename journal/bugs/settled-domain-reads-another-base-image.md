# A settled domain reads another base image
Cause: disks. State: open.

**Found by.** An independent review of the checks of next boots and settled definitions.
**How it showed.** A third host's copy of a base image had other content, so a drain refused that host. `vm settle` on it exited with 0, and the guest booted from the other image.
**What caused it.** A verdict keeps only the needs `storage` and `volume`, and `require_named_parts()` looks at no disk.
**The test.** `tests/defects/settle/settled_domain_reads_another_base_image.py`
