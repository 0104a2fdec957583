# A domain that is migrated on just after it has arrived is left with no definition
Cause: arrival. State: fixed.

**Found by.** An independent tester of the fixes, by reading.
**How it showed.** The destination's daemon died as a persistent domain resumed there, and an administrator took the domain on with `virsh migrate --live`, without `--persistent`. The drain ended as safe. The guest ran on, but no host had its definition, so libvirt would forget the domain at its next stop.
If the daemon dies only after the drain, the same command leaves the definition at that destination.
**What caused it.** An arrived domain is transient until its daemon defines it. The daemon [did not define one that has been migrated on](arrived-domain-that-is-migrated-on-runs-twice.md), since it took it to have its definition with it (`has_left` in `agent/domains/reconciler.cc`). The first source undefines its own all the same.
**The fix.** The destination defines it without autostart, and says so in a `kept` event. That definition also stays if the domain did take one along.
**The test.** `tests/defects/arrival/arrived_domain_that_is_migrated_on_loses_its_definition.py`
