# A rack's identity

**The problem.** A rack is known only by the name in its hosts' certificates. Four bugs in a row came from `r1` beside `r01`, and each fix added one more comparison in one more place:
in the verdict, at a drain's start, for control hosts. There were two functions for it, `rack_key()` and the looser `may_be_one_rack()`. The cordon itself still went by the exact name.
So a safe rack got guests [if all its hosts were respelt](bugs/safe-rack-that-is-respelt-in-full-gets-guests.md), or [if a drain was open already](bugs/open-drain-fills-a-respelt-host.md).

**The decision.** `rack_identity()` is the only function that compares names. The ledger indexes the spellings in use, as hosts register and places are written. A cordon or a cap of any spelling holds for all.
`Records::cordons_of()` gives a host's cordons to the planner, `vm settle`, Nova and the store's quorum, and the handover's transaction reads the same records. The check at a drain's start is gone.

A host that registers in a rack of another identity takes its old rack's cordon along, in the transaction of that registration. Gangway cannot tell a machine that was carried to another rack from a rack that was renamed.
The first costs one `gangway uncordon HOST`. The second, without this, costs guests.

## Options

None of these has figures. They were judged by which cases they leave wrong.

| option | why not |
|---|---|
| Refuse a second spelling at registration | This was the first plan. A refused host still runs domains, and Gangway then does not know that it stands in that rack. `drain r01` would call it safe, which is [an older bug](bugs/host-in-a-misspelt-rack-is-overlooked.md). And no rack could be respelt, since its first host would meet the old name of all the others |
| Rewrite a host's rack to the first spelling | The certificate's name is what leaders, grants and vault keys go by, on every connection. Hosts would have to agree on the rewriting before they can reach the ledger |
| Key the records of places by identity | It is the cleanest. But stored cordons of two spellings would have to be merged, with their histories. That belongs to a migration of that record, and `cordons_of()` hides which way it is stored |
| Let `drain r01` empty `r1` too | If the likeness is chance, it moves guests that nobody named. The drain is refused instead, with the command that names both |
| Keep the looser guess for control hosts | It took `1` and `ro1` for `row1`. Such a name is now unknown, and a control host with an unknown rack already counts as if it could be in any |

## What the index can miss

A control host whose cache is behind may not know a spelling yet. That cannot let a guest into a safe rack. A rack is called safe only if every spelling that has a host is cordoned under its own name, which the handover always reads.
A host that registers later has no open move, and only the coordinator, whose cache has that registration and so the older cordon too, can order one.

While a rack has hosts under two spellings it has two leaders, which [divide its cap](bugs/each-spelling-of-a-rack-has-a-whole-cap.md). `gangway doctor` says so.

## The stored "safe"

A drain's stored summary has a `safe_to_switch_off` that is weaker than `why_not_safe()`: it says only that the hosts were found empty. It has two readers. `final_progress()` uses it only to turn a yes into a no.
`last_emptied()` asks just that weaker question. So no answer is wrong, and the stored field keeps its name.
