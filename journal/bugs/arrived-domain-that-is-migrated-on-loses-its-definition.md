# A domain that is migrated on just after it has arrived is left with no definition
Cause: arrival. State: fixed.

**Found by.** An independent review of the fixes, by reading.
**How it showed.** The destination's daemon died as a persistent domain resumed there, and an administrator took the domain on with `virsh migrate --live`, without `--persistent`. The drain ended as safe. The guest ran on, but no host had its definition, so libvirt would forget the domain at its next stop.
If the daemon dies only after the drain, the same command leaves the definition at that destination.
**What caused it.** An arrived domain is transient until its daemon defines it. The daemon [does not define one that has been migrated on](arrived-domain-that-is-migrated-on-runs-twice.md), since it takes it to have its definition with it (`has_left` in `agent/domains/reconciler.cc`). The first source undefines its own all the same.
**What was tried.** The destination defined such a domain without autostart (`397fe9a`). An independent tester showed that this was worse, and it was undone. That definition had no guard, so `virsh start` ran the domain twice. It kept that host from restarting the domain, and a definition that libvirt refused hung the drain.
**The fix.** The first source keeps its definition, with its note, so libvirt refuses to start it there. A destination that has never defined the domain reports it as gone, and not as arrived. The ledger then holds back
that source's `Leftover`, and names it in the guest's next records (`only_definition`). It writes it once the guest's host reports a definition of its own, and the source then undefines as usual.
If the guest stops first, the source drops the guard and the autostart, and keeps the definition. If the record goes for another reason, as when the domain has left the cluster, the guard stays (`id_of_lost_track`).
**What it costs.** A field in the record, and one in the note. The move is listed as aborted. Until the guest is defined or stops, or you undefine it on its first source, it cannot go back there, and `gangwayd leave` refuses there.
**The test.** `tests/defects/arrival/arrived_domain_that_is_migrated_on_loses_its_definition.py`
**Later.** `tests/e2e/test_domain_unsettled.py` has replaced `arrived_domain_that_is_migrated_on_loses_its_definition.py`.
