# The source's check of the disks that it has left

After the handover a source reads its local disks again, which takes about half an hour for each TB. The commit waits for that. Two bugs came from so long a wait.

## A daemon that restarts

The digests of what was sent [ended with the daemon](bugs/restarted-source-never-checks-its-disks.md).

| option | why not, or why |
|---|---|
| Save only each disk's root | A qcow2 image may differ in its free clusters, and a root cannot say where it differs |
| Ask the destination for its table | Its daemon may have restarted too, and the guest has changed its copy |
| Save the table after the handover | The daemon may die first |
| Save it beside the disk, and sync it | It would outlast a loss of power. But the pause would wait for that disk once more, and a full disk is a usual reason for a drain |
| **Each seal writes the digests that have changed into `run_dir`** | The note is whole before the handover can happen, and the pause waits for no disk. Chosen |

The note has 8 bytes of each digest, so 128 MiB of a tmpfs for each TiB of data. It guards against accidents, and a guest that crafts a collision harms only itself.
A note that cannot be written is removed, and the move goes on. After a restart its check is then `SKIPPED`, as after a loss of power.

**What it costs.** A move commits without a source that is silent for 10 s. That source now reads its disks when it is back, and is not safe to switch off until then. The drain waits only about a minute for that.

## Starting the domain meanwhile

The destination's move file [kept a stopped domain from starting](bugs/arrived-domain-waits-for-its-sources-check.md) until the commit.

| option | why not, or why |
|---|---|
| Commit as soon as the domain stops, and check later | The first plan. But the check is promised before the commit, and a drain waits for a check only until then: an owner's `virsh shutdown` would end it as not safe |
| Abort the move, as for a domain that dies on arrival | The drain would report a guest as lost that its owner has shut down |
| Remove the move file at the arrival | If that host dies, `vm settle --accept-old-disks` may give the domain to the source. The host would then return with a definition, disks and no fence |
| **Keep the file, and let the hook disregard it in this boot** | Chosen |

The permit is a copy of the move file under `/run`, so it counts for no other move and no other boot. It is safe for three reasons:

- Once the ledger has the arrival, no report gives local disks back. `vm settle` does so only if the destination is off, which ends the permit.
- The destination ends the permit as soon as the ledger says anything else, as a restored store may.
- While the permit stands, the host lists no fence. So `vm settle` takes the domain for startable there, and gives it to no other host.

A destination that has rebooted gets a new permit from the ledger's word. Its autostart waits for the commit, since only a verdict can be cleared by a search of all hosts.
