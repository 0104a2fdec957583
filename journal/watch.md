# The job of the last rounds

**The problem.** Two reviews found eight bugs in which the last rounds killed, paused or resumed a guest, or took its host's memory. QEMU's migration was left blocked, and a dozen flags guessed who had stopped the guest.
What follows was read in the sources of QEMU 7.2 and 10.0 and of libvirt 9.0 and 11.3, and then run on both pairs.

## How QEMU waits

QEMU writes pages inside an RCU read section, but ends each section of its stream outside it. So a blocked write does harm only if it has pages.

| option | outcome |
|---|---|
| begin the migration only at the pause | QEMU's pass over all memory would follow the last round, and not overlap it |
| read one section now and then | Each has 64 pages or more, so QEMU 7.2 comes to its end, and stops the guest |
| libvirt's lowest rate, 1 MiB/s | A zero page takes 9 bytes, so that is 450 MiB of them in a second |
| **a rate of 10 bytes a second**, through the monitor | Chosen for QEMU 7.2. A section's header uses up each tick's allowance, so no page follows. QEMU 10 counts only what it has flushed: it went through 17 MB in 0.1 s |
| **no downtime allowed**, and the first round read to its end | Chosen with `switchover-ack`. QEMU then neither stops the guest nor looks for written pages |

A QEMU for which neither works loses its job, and the move goes on by the first option. Parking begins after 0.1 s, so a quick move is as before.
The guest that took 550 MiB a second made its QEMU grow by 258 and 139 MiB in whole moves of 24 s.

**A wrong belief:** that Gangway knew when `switchover-ack` was on. It looked for `auto='yes'` in the cookies, which libvirt never writes for it. The code for that case had never run, and is gone.

**The cost.** A parked QEMU needs up to 0.25 s more to catch up, while the guest runs. If libvirtd hangs just before the parking, QEMU stays blocked for the 20 s of that call.

## Who has stopped the guest

QEMU keeps its main lock from its own stop until it announces `pre-switchover`. So a stop is its own only if that event comes next. `judge()` reads the events in their order, and is tested against a model of both programs over all orders.
It runs after the job has ended, when all events have come. libvirt's reason `migration canceled` tells its own resume from anybody else's.
libvirt still lets a suspended guest run for some milliseconds at the end of the job, until Gangway has suspended it again.

## A Perform that never returns

After `pre-switchover`, Perform waits for as long as libvirt calls the guest running. A suspend ends that, but not for a guest that has powered off to be restarted.

| option | outcome |
|---|---|
| turn `pause-before-switchover` off | libvirt always turns it on, and QEMU takes no change during a migration |
| stop the guest before QEMU can catch up | All that it wrote since the job began would go through QEMU's stream in the pause |
| **Confirm under Perform**, and a stop in a second job | Chosen. If somebody suspends the guest between those two jobs, or later if the daemon dies there, libvirtd would crash. The guest lives on even then |

## The quiet stop

| option | outcome |
|---|---|
| suspend and Confirm, in a migration's job | A `virsh suspend` in between succeeds, and is lost |
| QEMU's `dump-guest-memory` of one byte | libvirt gives up the domain's leases at each STOP, and does not take them again at a RESUME |
| **libvirt's dump, to a path that cannot exist** | Chosen. It stops and resumes the guest in one job, also if the daemon dies. QEMU's STOP is the proof. It costs a line in libvirtd's log |

Without a STOP, as for a guest that sleeps, the pause reads all memory.

## A gate in libvirtd: tried, and not shipped

libvirt checks a caller's rights before it takes a job. A preloaded library of 20 lines replaced `virAccessManagerCheckDomain`. It refused `suspend` and `stop` to all but `gangwayd`, for a domain that had a move file.
`suspend_in_the_pause_is_lost.py` and `destroy_of_the_spare_copy_is_lost.py` then passed on libvirt 9.0 and 11.3, once each. Both failed without it. Edits, restarts of libvirtd and Nova were not tried.

It is not shipped, for two reasons:

- It rests on five private functions, whose symbol version changes with each release, and on the place of the UUID in a private structure. A mistake there would strike every call of libvirtd.
- It keeps an administrator from stopping a guest for as long as the move file lasts. With `gangwayd` down, that has no limit.

libvirt's public way to the same check is its polkit access driver. That was not run: polkit's source authorizes root before it reads any rule, and the driver needs a restart of libvirtd.

## What stays

- **A destination's daemon dies around Finish.** libvirt lets no command reach an arriving QEMU, so the latch cannot be closed before Finish. From then on anybody may resume that copy, and nothing records whether somebody did.
  So a copy that then dies is not replaced by the source's, and one whose memory differs stays paused. The one failure of `test_the_second_hook_does_not_say_moved_of_a_domain_that_goes_back` fits the first case: that test kills both, with Finish waiting. Only the gate would end the doubt.
- **libvirtd 9.0 can crash** if a domain ends in Perform. Only Perform saves the devices in a job that Confirm can end, so a move cannot avoid it.
