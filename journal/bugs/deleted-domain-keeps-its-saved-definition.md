# The store keeps the definition of a deleted domain
Cause: store. State: open.

**Found by.** A reading of the code.
**How it showed.** A domain was moved, and then deleted. Its XML, with any password in it, stays in the store. So the store grows with each domain that has ever moved.
**What caused it.** Nothing removes a saved definition.
**What was tried.** No fix was built. To remove what no host lists would also remove the definitions of a host that was forgotten or has an empty disk, and `vm definition` exists for just those.
A fix needs a host's own report that it has deleted the domain, and that must be told from `virsh migrate --undefinesource`.
**The test.** `test_the_store_drops_the_definition_of_a_deleted_domain` in `tests/e2e/test_domain_definitions.py`
