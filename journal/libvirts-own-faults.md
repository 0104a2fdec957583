# Five faults that `virsh migrate` has too

## The problem

Five open bugs were blamed on libvirt, but no test showed that. Any that `virsh migrate` lacked would be Gangway's to fix.

## What plain libvirt does

`tests/e2e/test_virsh_migrate.py` kills Gangway's daemons and removes its hook before it makes a domain. The lab's probe holds the destination's QEMU
just before the guest's first instruction; a socket that nobody reads holds the first round. libvirt 9.0 and 11.3 behave alike, and the first four rows
are the same with `--p2p`.

| bug | under `virsh migrate` | what Gangway adds |
|---|---|---|
| [suspend in the pause](bugs/suspend-in-the-pause-is-lost.md) | it succeeds, and the guest runs | nothing: libvirt shows no trace |
| [destroy of the spare copy](bugs/destroy-of-the-spare-copy-is-lost.md) | it succeeds, and the guest runs | the event `destroyed` |
| [a change after libvirtd restarts](bugs/command-succeeds-on-the-spare-copy.md) | it succeeds on the paused copy, which is left behind | a new job, and an event |
| [suspend before a failure](bugs/restart-of-libvirtd-undoes-a-suspend.md) | the guest runs again, also if only the stream breaks | the suspend is made again, with an event |
| [an old system disk](bugs/old-disk-autostarts-a-second-copy.md) | two copies run on one block device | the event `doubled`, and a warning of `doctor` |

So all five stay. The rest of this entry is about their windows. The machine had 32 cores and a load of 50 to 100, and the domains had 32 MiB.

## The gap after a restart of libvirtd

`IdleJob` asked libvirtd once a second whether the spare copy had a job. It now also reads libvirt's status file every 10 ms, and asks at once if that shows none.
To ask libvirtd that often would put calls into every handover.

| time without a job in the status file, in seven restarts | ms |
|---|---|
| asking once a second | 417, 915, 685, 659, 55, 108, 289 |
| reading the file too | 17, 30, 19, 57, 26, 18, 36 |

The two rows were taken one after the other. A command that already waits at libvirtd's socket still wins.

The event says that the copy was open to commands, not that one came. To compare the live XML would need a copy of it that outlasts the daemon,
and would miss commands that leave the XML alone.

## A suspend that libvirt undoes

The watch kept a suspend only in memory. So the daemon's death lost one from any time in the last rounds. We had thought that this also needed a restart
of libvirtd, but a test failed without that: the daemon's death breaks the stream, and libvirt then resumes the guest.

The watch now writes "to be suspended" into the hold, a state that the hold had already. What is left is the 50 ms between two looks, or a stall of the daemon.

The cost: the guest runs until the daemon is back, and is then suspended, however late that is. A `virsh resume` meanwhile fails, since the guest runs, and
leaves no trace. The last command that succeeded was the suspend, so that counts, and the event says how to end it.

## The life of the spare copy

By libvirt's events, in seven moves of each kind, taken in turn:

| ms | `virsh migrate --p2p` | Gangway |
|---|---|---|
| from the source's stop to the destination's resume | 20 to 43 | 90 to 146 |
| from then until the source's copy has ended | 241 to 256 | 328 to 445 |

So our window for a suspend or a destroy is about twice as long. In four more moves a relay timed the calls: Confirm came 100 to 214 ms after the resume.
Of that, 60 to 110 ms went until the commit, 10 to 80 until the source acted on it, and 10 to 25 on keeping a copy of its definition.

| option | would gain | why not |
|---|---|---|
| end the copy before the resume | the whole window after the pause | it adds Confirm to each pause, and loses a guest that its destination cannot resume |
| end it before the commit | 40 ms or so | the definition must stay until the commit, and commands that wait for the job would then succeed on it |
| keep the definition's copy before the pause | 10 to 25 ms | each aborted move would leave a copy, and a late edit or a TPM's write needs another |

None was built.
