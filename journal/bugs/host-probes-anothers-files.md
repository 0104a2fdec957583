# A host asks which files another host has
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `d3dbad8` first describes it.
**How it showed.** The answers to the needs `file`, `copy`, `base` and `storage` differed for `/etc/passwd` and `/etc/absent`.
**What caused it.** Any path was looked at, though no domain could have used it.
**The fix.** A path that no domain may use gets one answer, whatever is there.
Files on a network file system and libvirt's volumes could still be asked about, by any leader and at any time. Now the coordinator signs each question for each host (`ledger/rules/questions.h`), and a host answers needs only if they are signed, and only once.
**What remains.** The coordinator asks what a host's domains need when it has to place them: for a drain, a dry run or a restart. The host chooses those needs, and its leader sees the answers. The source of a `virsh migrate` learns as much of its destination.
**The cost.** 8 bytes for each host in each question. A daemon that has just restarted gives no answer until the coordinator has seen its registration.
**The test.** `tests/e2e/test_hostile_claims.py::test_a_host_cannot_ask_which_files_another_has`, and `tests/defects/hostile/leader_probes_files_on_network_storage.py`.
