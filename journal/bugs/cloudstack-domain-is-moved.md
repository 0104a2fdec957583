# A domain of CloudStack's is moved behind its back
Cause: answers. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** It was drained, if its cloud had set a product name of its own.
**What caused it.** Only that name was looked at.
**The fix.** CloudStack's metadata and its SMBIOS manufacturer count too.
**The test.** `tests/defects/belongings/cloudstack_domain_is_moved.py`
