# Whose TPM does a settled domain get?

**The problem.** A TPM's state and UEFI variables lie on a host's own disk. `vm settle` had four checks of them, in the coordinator, the agent and the libvirt layer.
Each inferred something: that a definition was the administrator's consent, that its date told who had made it, or that a move's source ran the guest last. Each review found a case for which one was wrong.

| option | outcome |
|---|---|
| one more check for each case | Tried twice. Three cases were left |
| a generation number beside the state | `virsh migrate` and `virsh start` would not raise it, and a restored store would not know the latest. Not built |
| a mark in the XML that `vm definition` prints | It stays in the definition for ever, and printing XML is no consent. Not built |
| **evidence, or the administrator's word** | Chosen |

**The rule.** State on the keeper's own disk counts only if the guest ran there last. `Settlement::last_host_after()` reads that from the verdict and the two move files.
Without a verdict, only a destination that knows that it never ran the guest is evidence. In every other case the state must be on shared storage, or the request must have `--accept-state`.

A return is a verdict too. The guest may have written to its TPM on the lost destination, but `confirm-off` has given that host up, and a domain without disks is free at once.
So the source's state counts, unless the destination is back.

**What it costs.** A script that defines such a domain by hand, and then settles it, needs the new option. After a restore, so does nearly every such domain that is shut off, even on the right host.
In return no definition by hand is needed, and two needs and the comparison of clocks are gone.
