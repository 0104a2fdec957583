# A hostile host's domain names any size for its next boot
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `d3dbad8` first describes it.
**How it showed.** A domain of 32 MiB was defined on its destination with 1 TiB and autostart.
**What caused it.** Only a running QEMU was compared with the host's room. libvirt starts a domain with autostart by itself, once that has stopped and so has no record.
**The fix.** A definition that is larger than the domain's size and the host's room together loses its autostart, with an event. To refuse it would leave an honest domain without a definition. Gangway's own restarts check the size, so only `virsh start` does not.
**The test.** `tests/e2e/test_hostile_claims.py::test_a_domain_gets_neither_what_another_has_left_nor_any_size_that_it_names`
