# A domain's metadata makes the daemon copy a file of its choice
Cause: hostile. State: fixed.

**Found by.** An independent review of the clients.
**How it showed.** After `virsh metadata` on a UEFI domain, a drain wrote a file that only root may read into that domain's variables at the destination. An innocent copy of a domain's XML in CDATA made every attempt abort.
**What caused it.** To ignore the balloon, the source cut the XML as text, from the first `<currentMemory` to the end of that line. In metadata, that cut could remove the start of a CDATA section. The rest was then parsed as the domain's own `<nvram>`.
**The fix.** The parser removes the element, and [seals the owner's text](../owners-text.md) so that no query sees it.
**The test.** `test_metadata_names_no_file_and_keeps_no_neighbour_out` in `tests/e2e/test_domain_tenants.py`, and `tests/unit/libvirt/owners_text_test.cc`
