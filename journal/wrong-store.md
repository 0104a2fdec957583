# Silence is not evidence

An independent review started the control hosts once on empty disks. Within 10 s every host had deleted
every committed image, and logged nothing. The same review doubled a guest by renaming `run_dir`, and was
told "safe to switch off" of a rack that had guests again. All three had one cause: a conclusion was drawn
from something that was absent or old.

## Recognising the store

| option | verdict |
|---|---|
| An id for the store | Finds an empty or foreign store, but a backup has the same id |
| That, and the highest revision that a host has seen | The coordinator's heartbeat writes four revisions a second, so a backup passes any mark: one that is an hour old, in an hour |
| The highest epoch of each guest (what we had) | Says nothing of a guest that the store does not list, which is what deletes images. It stays, as the guard for guests after `store accept` |
| A counter for each host, in the store and on the host | Cannot be overtaken. But it costs a write for each call that matters, and an idle host would still boot a second copy of a guest for the backup |
| **Eras: an id for each part of the history, and a mark of (store, era, revision)** | Chosen. It is how PostgreSQL's timelines work. It costs one write for each start of a control host, and no round trip in a pause |

The mark travels as the payload of each call and reply. So the check is in one function at each end
(`Client::call`, `Service::answer`), and a call that is added later cannot forget it. The control host
checks *before* it carries out the call, so a wrong store is not changed by hosts either. To a caller, a
wrong store is one that does not answer, a case that all callers handled already.

Control hosts needed the same care. One that kept running went on watching the other store from its old
revision, and mixed two histories in its replica. Now each transaction expects the present era's key.

## A host without a mark

It cannot tell, so the others speak for it: two disputes stop all restarts. One does not, or a single hostile
host could stop recovery in the whole cluster. The wiped host is often the first to call, so it is given
neither a guest nor a mark for 8 s after a control host has found a store: one check-in and one timeout.
We chose not to wait for a majority of hosts, because after a blackout that would keep guests down.

Deleting does not rest on the mark alone. The host names the drains of which it has logs, and the store
must know each as finished. That needs one empty key for each drain whose record has been tidied away.

## Wrong guesses

- Expecting the *revision* of the history's record is not enough. Three control hosts that found a store write
  it at revisions 2, 3 and 4, in every store. The era's id is therefore in a key's name.
- The first version took another control host's new era for another store, when the watch gave it the era's key
  before the history. Control hosts then began new eras in turn, about ten a second. 300 simulated runs
  passed all the same, since it only costs time. We found it by reading the log of a run that failed for
  another reason.
- The simulator first raised the backup's revision before any control host had seen it, and hosts
  then obeyed it. Only another tool can do that to a store. docs/store.md lists it as not covered.

## The other places

| was taken for | now |
|---|---|
| no folder in `run_dir`: the process is dead | The kernel is asked for a process that holds that instance's memory. A record of the process in `data_dir` was the other option, but that folder can be lost as well |
| a finished drain's summary: still safe | One function works it out for each answer. It can only take "safe" away, since only the closing transaction shuts out late writes |
| a refusal by the ledger: no answer yet | An order fails, and a commit becomes an abort |
| a bad record in etcd's log: its end | Only if a sector of it is all zeros, in the last segment, which is etcd's own test for a torn write. Otherwise the disk counts as lost |
| any etcd: the one that was tested | The keeper refuses to start another. To refuse only at a revival would be found out during a blackout |

## The waits after an acceptance

A host's dispute keeps it from being called safe until it has named the guests that the store does not manage. A daemon that restarts looks for them before it registers.

- The store may have such a guest on another host. Nothing is restarted until the accepted hosts have said what they run,
  and a guest that one of them runs is not restarted at all. Emulated guests also wait for each host that was silent at the acceptance, unless it is known to be off.
- An emulated guest whose host has not been heard from in the boot that the backup knows may have left it. It waits while the store has other hosts than the lost one had.
  Not even its own host starts it while a host is silent. `gangway vm reboot` ends the wait.
- A host that only the lost store knew may stand in any rack. So no place is called safe until this store has the same hosts: start their daemons, and forget those that had been forgotten.
  If that cannot be, make sure that `gangway host list` has every host that may run a guest, and run `gangway store accept ID --no-hosts-missing`.
  Meanwhile `gangway status` says `OTHER HOSTS`. A repeated acceptance goes by the latest that any host has seen of the store that was lost last.
  If a store is lost while it still waits for such hosts, only `--no-hosts-missing` ends the next one's wait. The same holds if hosts bring marks of different losses or restores, and one of those had hosts that neither the last one nor this store has.
  It also holds for such a mark of the same loss, unless two hosts have brought later ones in the same acceptance: one host alone may lie.

A supervisor notes every 2 s, in `store/etcd/history`, which store its log belongs to. No store is started from logs of which one has decisions that the others lack.
