# Any host holds up the restart of a lost domain, claims its record, or hides a copy of it
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `d3dbad8` first describes it.
**How it showed.** A host that answered "it runs here" kept any lost domain down. The question also told it the UUID, with which it could take the record. An answer that a leader made up for its neighbour was believed.
**What caused it.** The coordinator sent each domain's UUID to all hosts, and took a leader's word for what they had said.
**The fix.** Questions carry an alias of the UUID, and "it runs here" counts only with a proof that the host knows the UUID. Each host signs what it has found, with a key that only the control hosts know.
A host can still hold up a restart by silence, or by a lie about a domain that it has once had, and take that one's record. No rule can tell those from an honest host that has the only copy. `gangway vm list` names it, and once it is revoked `gangway vm reboot` overrides it.
It costs one more list of libvirt's domains for each question. The protocol changes.
**The test.** `tests/e2e/test_hostile_claims.py::test_a_host_can_neither_learn_of_a_lost_domain_nor_answer_for_another`
