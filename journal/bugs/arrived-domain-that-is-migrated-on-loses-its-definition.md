# A domain that is migrated on just after it has arrived is left with no definition
Cause: arrival. State: open.

**Found by.** An independent tester of the fixes, by reading.
**How it showed.** The destination's daemon died as a persistent domain resumed there, and an administrator took the domain on with `virsh migrate --live`, without `--persistent`. The drain ended as safe. The guest ran on, but no host had its definition, so libvirt would forget the domain at its next stop.
If the daemon dies only after the drain, the same command leaves the definition at that destination.
**What caused it.** An arrived domain is transient until its daemon defines it. The daemon [does not define one that has been migrated on](arrived-domain-that-is-migrated-on-runs-twice.md), since it takes it to have its definition with it (`has_left` in `agent/domains/reconciler.cc`). The first source undefines its own all the same.
**What was tried.** The destination defined such a domain without autostart (`397fe9a`). An independent tester showed that this was worse, and it was undone. That definition had no guard, so `virsh start` ran the domain twice. It kept that host from restarting the domain, and a definition that libvirt refused hung the drain.
Left to try: give that definition a note, or have the first source keep its own.
**What to do.** The first source keeps a copy under `/var/lib/libvirt/gangway/UUID/`, and its `undefined` event names the folder. Give that to `virsh define` where the guest runs.
**The test.** `tests/defects/arrival/arrived_domain_that_is_migrated_on_loses_its_definition.py`
