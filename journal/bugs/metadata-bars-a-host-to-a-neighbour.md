# A domain's metadata keeps another domain off its host, or keeps its disks from moving
Cause: hostile. State: fixed.

**Found by.** An independent review of the clients. The test of the fix found the case of local disks.
**How it showed.** An attribute `socket` in one domain's metadata named another's UEFI variables, and its host then refused that other domain. An attribute `file` made a neighbour's local disk count as shared, so that it could not move. Root also read a data file that metadata named.
**What caused it.** Queries that begin with `//` also search `<metadata>`.
**The fix.** [No query sees the owner's text](../owners-text.md).
**The test.** `test_metadata_names_no_file_and_keeps_no_neighbour_out` in `tests/e2e/test_domain_tenants.py`
