# A host that was cut off takes up a domain that has long left it, and ends its record
Cause: down. State: fixed.

**Found by.** The simulator, in seeds 8045580 and 8050590 of `--domains`.
**How it showed.** A domain passed through a host that was cut off, by `virsh migrate`. It was later lost with another host. When the first host reached the store again, the domain left the list, and nothing restarted it.
**What caused it.** That host had read the domain before it asked for its record, and the answer took seconds. It then claimed the lost domain, found that it did not run there, and reported it stopped.
**The fix.** A host looks again once it has a record that is down, and claims it only if the domain is still there.
**The test.** The first of those seeds, in `Simulator.Domains.LateTakeUp`. A later change can give a seed another story.
