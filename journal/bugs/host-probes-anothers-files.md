# A host asks which files another host has
Cause: hostile. State: partly fixed.

**How it showed.** The answers to the needs `file`, `copy`, `base` and `storage` differed for `/etc/passwd` and `/etc/absent`.
**What caused it.** Any path was looked at, though no domain could have used it.
**The fix.** A path that no domain may use gets one answer, whatever is there.
**What is left.** Files on a network file system and libvirt's volumes can still be asked about, since the placement needs those answers, and a leader may ask in any domain's name.
**The test.** `tests/e2e/test_hostile_claims.py::test_a_host_cannot_ask_which_files_another_has`. For what is left, `tests/defects/hostile/leader_probes_files_on_network_storage.py`.
