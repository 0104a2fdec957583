# `vm settle` gives a domain to a host without its secret
Cause: down. State: fixed.

**Found by.** An independent review of `vm settle` and of the recovery from a lost host or store.
**How it showed.** A domain with a LUKS disk was settled on a third host. The command exited with 0, but `virsh start` found no secret. `vm settle` then refused the move's destination, which had it.
**What caused it.** A verdict keeps only the needs `storage` and `volume`, so `check_storage()` asks for no other.
**The fix.** A host that is to get the saved definition checks the needs that its XML names, with the code that a move uses.
**The test.** `tests/defects/settle/settle_gives_a_domain_to_a_host_without_its_secret.py`
