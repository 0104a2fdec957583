# What has run on a real cloud

Each cloud had six cores, and each case ran once. `faults.py` had the seed 0.

| what | commit | libvirt | result |
|---|---|---|---|
| `tests/nova/faults.py` | 5a4d5427, before the four repairs of 3203c15f | 9.0 | 43 of 43 passed, in 29 minutes |
| 17 of its cases: `libvirtd-dest-paused`, and the 16 faults of which no earlier run on 11.3 had left a log | a605c45c | 11.3 | all passed. The other 26 were not run again |
| `deletion_reaches_no_host`, `late_request_passes_the_cap`, `lost_record_and_lost_source` | 3203c15f | 11.3 | passed. Only their counterparts in `recovery_cases.py` were seen to fail without the fixes |
| `refusals_stall_a_drain` | 3203c15f | 11.3 | passed, but the plan chose the fitting host for both instances at once. So no real refusal was tried |
| `replies_pass_the_cap` | 3203c15f | 11.3 | [no coordinator lasted](bugs/nova-large-reply-stops-each-coordinator.md) |
| the same | 3203c15f with that fix | 9.0 | replies of 18 MB took at most 0.47 of a cap of 72 Mbps |
| `test_nova.py` | the same | 9.0 | passed. Its branch for a QEMU after 7.2 has not run |
| `make demo-nova` | d771ac7a, with the next change of the gate | 9.0 | passed |
| the review's 14 original scripts | a605c45c | 9.0 | `snapshot_fails_after_a_move` passed. There was no time for the others |

## Each operation

`tests/nova/operations.py` gives 15 operations to 15 instances, in 15 cases. All runs had libvirt 9.0.

| cores | code | result |
|---|---|---|
| 7 | the driver and the test of 3f2dd746, with the programs of afc02fca | **all 15 passed**, in one run |
| 4 | afc02fca | 10 passed, in 32 minutes |

Two of those five failures were the test's. Its instances move in both directions, so a fault at the destinations had killed an instance's source, and with it a call.
In two, a port's attachment passed Nova's timeout of 60 s. It waited about 20 s each for the preparation, the rollback and its own work, while the lab's one Neutron worker served 15 instances on busy cores. The ports that came late then failed a fifth case.
On seven cores the slowest such attachment took 45 s. So this test needs more than four cores, and [that limit](../docs/nova.md#limits) is still there.

These are the earlier runs:

| cases | code | result |
|---|---|---|
| the five of `completing`, `preparing-None-None`, `preparing-nova-compute-source` | before d11deaae | passed |
| `preparing-nova-compute-dest` | the same | failed: [an instance went to ERROR](bugs/nova-move-overtakes-an-order.md) |
| the same | d11deaae | failed: a port's attachment timed out behind the lost preparation, and took effect later |
| the same | d11deaae, with a destination that reports its restart | passed |
| `preparing-gangwayd-source` | d11deaae | passed |
| `preparing-gangwayd-dest` | d11deaae | failed: an unshelving hung on a host where a rollback had left its port plugged |
| the five of `afterwards` | | none has run to its end |

`test_nova.py` passed on d11deaae. None of the review's 14 scripts has run on it.
A port that was deleted during a preparation left its running instance neither ACTIVE nor moved. That was seen once, and is not fixed.

In the first run of all, the orders waited in Nova's completion, and both sources' nova-compute was killed.
The new processes passed all 11 waiting orders on. Eleven operations ended as the test demanded. Four did not, and the test was changed for them.

| operation | what was seen | cause | change |
|---|---|---|---|
| suspend, rescue | the guest did not answer afterwards | Open vSwitch in user space ignores a new tap of the same name. Without any move they did not answer either | the test reopens the tap. That sufficed in the trial without a move |
| shelve | the port kept its active binding | Nova 26's offloading does not unbind ports (read in its source) | one binding may stay |
| cold migration | it stayed `pre-migrating` | its own destination was one of the killed processes, and had just claimed room. Stock Nova should end so too; that was not tried | the fault waits for its refusal |

An earlier run demanded the status 0 of `vm move`. But that reports a guest as "not moved" if its owner stops it between its move and the command's end. The test now demands that all were moved.

## With local disks

All runs had libvirt 9.0 and Nova 26, unless a row says otherwise.

| what | code | result |
|---|---|---|
| `faults.py` with `LOCAL_DISKS=1` | 7e3891e6 with its refusal lifted, before the review's fixes | 42 of 42 passed, in 28 minutes |
| `local_disks.py` | each case once, between that commit and f84eed61 | all nine passed. The case of the large disk first failed on a mistake of its own |
| `test_nova.py`, `make demo-nova` | 750a81f2 | passed |

These ran once each on 2cdc1b78:

| what | result |
|---|---|
| nova-compute as a user other than root, with its privileged helpers started beforehand: a move, a stop, a snapshot, a start, a move back and a deletion | passed. The script was not kept |
| the move there and back of `local_disks.py`, on Nova 31, on Nova 34, and on libvirt 11.3 | all three passed. A newer Nova together with libvirt 11.3 does not start in the lab: a mount of `/usr` fails |
| `test_nova.py` on Nova 31 and on Nova 34 | both passed |
| `scheduling.py` | both cases passed |
| `afterwards-None-None` of `operations.py` | passed |

Not run on this code: `faults.py` on shared storage, `faults.py` with local disks after the review's fixes, `operations.py` as a whole, `scheduling.py` on the newer Novas, and the scripts of `tests/defects/nova`.
Only unit tests cover a source that returns between `vm settle` and the evacuation, and the refusal of an evacuation while the host with the disks is silent.
