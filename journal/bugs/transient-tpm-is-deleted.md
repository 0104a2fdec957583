# A transient domain's TPM is deleted with its source's copy
Cause: deleting. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** After a return, `vm settle` gave the guest a new TPM. No host had the real one.
**What caused it.** libvirt deletes that state when a transient domain ends. A copy was kept only before an undefine.
**The fix.** The source keeps a copy before it ends its paused QEMU, and `vm settle` at the source puts that back.
**The test.** `tests/defects/belongings/returned_transient_domain_loses_its_tpm.py`, `tests/defects/belongings/source_keeps_no_copy_of_a_transient_tpm.py`
