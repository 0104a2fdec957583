# Hosts that are renamed delete their replicas
Cause: deleting. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** Both holders of an image got new names. Within seconds their vaults were empty, and the old names did not bring the image back.
**What caused it.** A host deletes each log that no record of its present name needs, and nothing said whose the vault had been.
**The fix.** A host notes its names in `data_dir/names`, and tells the ledger the former ones. It keeps the logs of each drain of which the ledger has an image under such a name. A rename in the very restart that brings this release is not noticed.
**The test.** `test_a_host_is_renamed_only_once_it_holds_no_replica` in `tests/e2e/test_replicas.py`
